package io.tenure.peers.aeron;

import io.aeron.cluster.client.AeronCluster;
import io.aeron.logbuffer.Header;
import io.tenure.peers.common.OwnershipPeer;
import io.tenure.peers.common.Servers;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.BackoffIdleStrategy;
import org.agrona.concurrent.UnsafeBuffer;

/** One session with the cluster, which one thread drives, as the library asks. */
final class AeronPeer extends OwnershipPeer {
  private final Queue<byte[]> outbox = new ConcurrentLinkedQueue<>();
  private final AeronCluster session;

  AeronPeer(String driverFolder, String endpoints) {
    session =
        AeronCluster.connect(
            new AeronCluster.Context()
                .aeronDirectoryName(driverFolder)
                .egressListener(this::receive)
                .egressChannel("aeron:udp?term-length=16m|endpoint=" + Servers.HOST + ":0")
                .ingressChannel("aeron:udp?term-length=16m")
                .ingressEndpoints(endpoints));
    Thread.ofPlatform().daemon().uncaughtExceptionHandler((_, e) -> fail(e)).start(this::drive);
  }

  @Override
  protected void send(byte[] request) {
    outbox.add(request);
  }

  private void drive() {
    var idle = new BackoffIdleStrategy();
    var buffer = new UnsafeBuffer();
    while (!session.isClosed()) {
      int work = session.pollEgress();
      for (byte[] request; (request = outbox.peek()) != null; outbox.remove(), work++) {
        buffer.wrap(request);
        if (session.offer(buffer, 0, request.length) < 0) {
          break;
        }
      }
      idle.idle(work);
    }
    throw new IllegalStateException("The cluster closed the session");
  }

  @SuppressWarnings("UnusedVariable") // The library's listener has these parameters.
  private void receive(long id, long time, DirectBuffer in, int offset, int length, Header header) {
    var reply = new byte[length];
    in.getBytes(offset, reply);
    answer(reply);
  }
}
