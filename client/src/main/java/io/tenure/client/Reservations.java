package io.tenure.client;

import io.tenure.protocol.wire.Mint;
import io.tenure.protocol.wire.Request;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * A session's request numbers whose mints, in one class, a standby already knows of. Such a mint
 * waits for no other cluster. Each one used is replaced, and a mint that finds none adds a few, so
 * the stock grows to what the session mints in a round trip and then stays there.
 */
final class Reservations {
  private static final int GROWTH = 3;
  private static final int MAX_STOCK = 256;

  private final Session session;
  private final String className;
  private final Queue<Long> ready = new ArrayDeque<>();
  private int underWay;

  Reservations(Session session, String className) {
    this.session = session;
    this.className = className;
  }

  /** The request number for a mint: a reserved one, if there is any. */
  long take() {
    Long reserved = ready.poll();
    long request = reserved != null ? reserved : session.nextRequest();
    int more = Math.min(reserved != null ? 1 : GROWTH, MAX_STOCK - ready.size() - underWay);
    for (int i = 0; i < more; i++) {
      reserve(session.nextRequest());
    }
    return request;
  }

  private void reserve(long request) {
    underWay++;
    var mint =
        Mint.newBuilder().setClassName(className).setSession(session.id()).setRequest(request);
    new Hint(
            session,
            session.mintedName(className, request),
            Request.newBuilder().setReserve(mint),
            verdict -> {
              underWay--;
              if (!verdict.hasFailure()) {
                ready.add(request);
              }
            })
        .startUnobserved();
  }
}
