package io.tenure.peers.ratis;

import io.tenure.peers.common.Ownership;
import io.tenure.peers.common.Servers;
import java.io.File;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.TimeDuration;

/** One member. Arguments: its folder, all ports, its own, how many objects, whether it is tuned. */
final class Server extends BaseStateMachine {
  private final Ownership ownership;

  private Server(int keys) {
    ownership = new Ownership(keys);
  }

  static RaftGroup group(String ports) {
    return RaftGroup.valueOf(
        RaftGroupId.valueOf(new UUID(0, 1)),
        Arrays.stream(ports.split(","))
            .map(
                port ->
                    RaftPeer.newBuilder().setId(port).setAddress(Servers.HOST + ":" + port).build())
            .toList());
  }

  static void main(String[] args) throws IOException, InterruptedException {
    var properties = new RaftProperties();
    RaftServerConfigKeys.setStorageDir(properties, List.of(new File(args[0], "raft")));
    GrpcConfigKeys.Server.setHost(properties, Servers.HOST);
    GrpcConfigKeys.Server.setPort(properties, Integer.parseInt(args[2]));
    // The shipped timeouts hold elections whenever the servers are this busy.
    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, TimeDuration.ONE_SECOND.multiply(2));
    RaftServerConfigKeys.Rpc.setTimeoutMax(properties, TimeDuration.ONE_SECOND.multiply(4));
    if (Boolean.parseBoolean(args[4])) {
      RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
      RaftServerConfigKeys.Log.Appender.setWaitTimeMin(
          properties, TimeDuration.ONE_MILLISECOND.multiply(5));
      RaftServerConfigKeys.Log.setForceSyncNum(properties, 4096);
      RaftServerConfigKeys.RetryCache.setExpiryTime(properties, TimeDuration.ONE_SECOND);
    }
    try (var server =
        RaftServer.newBuilder()
            .setGroup(group(args[1]))
            .setServerId(RaftPeerId.valueOf(args[2]))
            .setProperties(properties)
            .setOption(RaftStorage.StartupOption.FORMAT)
            .setStateMachine(new Server(Integer.parseInt(args[3])))
            .build()) {
      server.start();
      Thread.currentThread().join();
    }
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    var entry = transaction.getLogEntry();
    byte[] reply =
        ownership.apply(
            entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer(),
            entry.getIndex(),
            transaction.getServerRole() == RaftPeerRole.LEADER);
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return CompletableFuture.completedFuture(
        Message.valueOf(UnsafeByteOperations.unsafeWrap(reply)));
  }
}
