package io.tenure.peers.aeron;

import io.aeron.ExclusivePublication;
import io.aeron.Image;
import io.aeron.Publication;
import io.aeron.cluster.codecs.CloseReason;
import io.aeron.cluster.service.ClientSession;
import io.aeron.cluster.service.Cluster;
import io.aeron.cluster.service.ClusteredService;
import io.aeron.logbuffer.Header;
import io.tenure.peers.common.Ownership;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Feeds committed messages to the {@link Ownership} machine, and answers at the leader. */
@SuppressWarnings("NullAway.Init")
final class Service implements ClusteredService {
  private final Ownership ownership;
  private final byte[] request = new byte[1 << 20];
  private final UnsafeBuffer reply = new UnsafeBuffer();
  private Cluster cluster;

  Service(int keys) {
    ownership = new Ownership(keys);
  }

  @Override
  public void onStart(Cluster started, Image snapshot) {
    cluster = started;
  }

  @Override
  public void onSessionMessage(
      ClientSession client, long time, DirectBuffer in, int offset, int length, Header header) {
    in.getBytes(offset, request, 0, length);
    boolean leads = cluster.role() == Cluster.Role.LEADER;
    reply.wrap(ownership.apply(ByteBuffer.wrap(request, 0, length), header.position(), leads));
    while (leads && mustWait(client.offer(reply, 0, reply.capacity()))) {
      cluster.idleStrategy().idle();
    }
  }

  private static boolean mustWait(long offered) {
    return offered == Publication.BACK_PRESSURED || offered == Publication.ADMIN_ACTION;
  }

  @Override
  public void onSessionOpen(ClientSession session, long time) {}

  @Override
  public void onSessionClose(ClientSession session, long time, CloseReason reason) {}

  @Override
  public void onTimerEvent(long timer, long time) {}

  @Override
  public void onTakeSnapshot(ExclusivePublication snapshot) {}

  @Override
  public void onRoleChange(Cluster.Role role) {}

  @Override
  public void onTerminate(Cluster ended) {}
}
