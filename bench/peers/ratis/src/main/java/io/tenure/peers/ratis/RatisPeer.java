package io.tenure.peers.ratis;

import io.tenure.peers.common.OwnershipPeer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.apache.ratis.client.RaftClient;
import org.apache.ratis.client.RaftClientConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.ReplicationLevel;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.retry.RetryPolicies;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.TimeDuration;

/**
 * Pipelines calls on several of the library's ordered streams, each of which is served in series.
 */
final class RatisPeer extends OwnershipPeer {
  private static final int STREAMS = 32;

  private final List<RaftClient> clients = new ArrayList<>();
  private int next;

  /** One thread sends, so that a stream is written in the order of its numbers. */
  private final Executor sender = Executors.newSingleThreadExecutor();

  RatisPeer(RaftGroup group, int inFlight) throws IOException {
    for (int i = 0; i < STREAMS; i++) {
      clients.add(connect(group, inFlight));
    }
  }

  private static RaftClient connect(RaftGroup group, int inFlight) throws IOException {
    var properties = new RaftProperties();
    RaftClientConfigKeys.Async.setOutstandingRequestsMax(properties, 2 * inFlight);
    RaftClientConfigKeys.Rpc.setRequestTimeout(properties, TimeDuration.ONE_MINUTE);
    RaftClient client =
        RaftClient.newBuilder()
            .setRaftGroup(group)
            .setProperties(properties)
            .setRetryPolicy(
                RetryPolicies.retryUpToMaximumCountWithFixedSleep(60, TimeDuration.ONE_SECOND))
            .build();
    // Waits for a leader.
    client.io().watch(0, ReplicationLevel.MAJORITY);
    return client;
  }

  @Override
  protected void send(byte[] request) {
    sender.execute(() -> sendNow(Message.valueOf(UnsafeByteOperations.unsafeWrap(request))));
  }

  private void sendNow(Message request) {
    var _ =
        clients
            .get(next++ % STREAMS)
            .async()
            .send(request)
            .thenAccept(reply -> answer(reply.getMessage().getContent().toByteArray()))
            .exceptionally(
                failure -> {
                  fail(failure);
                  return null;
                });
  }
}
