package io.tenure.client;

import io.tenure.client.port.ClientPorts;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The states on their way to one host. Past a window they wait here and not in the socket, where
 * their time would run out with the outcome unknown.
 */
final class Uploads {
  private static final int WINDOW_BYTES = 4 << 20;

  /** Smaller states go ahead of one this large, until as many bytes have as it has. */
  private static final int LARGE_BYTES = 64 << 10;

  /** A call that has not been sent. */
  record Held(Request.Builder call, long expiry, long timeoutNanos, Consumer<Response> answer) {}

  private final ClientPorts ports;
  private final Link link;
  private final Queue<Held> small = new ArrayDeque<>();
  private final Queue<Held> large = new ArrayDeque<>();
  private int sentBytes;
  private long bytesLetAhead;

  Uploads(ClientPorts ports, Link link) {
    this.ports = ports;
    this.link = link;
  }

  boolean isEmpty() {
    return small.isEmpty() && large.isEmpty();
  }

  void add(Request.Builder call, long timeoutNanos, Consumer<Response> answer) {
    var held = new Held(call, ports.nowNanos() + timeoutNanos, timeoutNanos, answer);
    if (isEmpty() && sentBytes < WINDOW_BYTES) {
      send(held);
    } else {
      (Requests.stateBytes(call) < LARGE_BYTES ? small : large).add(held);
    }
  }

  /** Takes out the calls that wait, if their answers' takers match. */
  List<Held> remove(Predicate<Consumer<Response>> which) {
    var removed = new ArrayList<Held>();
    small.removeIf(each -> which.test(each.answer()) && removed.add(each));
    large.removeIf(each -> which.test(each.answer()) && removed.add(each));
    return removed;
  }

  private void sendMore() {
    while (!isEmpty() && sentBytes < WINDOW_BYTES) {
      Held next = takeNext();
      if (ports.nowNanos() - next.expiry() >= 0) {
        next.answer().accept(link.tooMuchWaits());
      } else {
        send(next);
      }
    }
  }

  /** While both kinds wait each gets half of the link, so that neither can starve the other. */
  private Held takeNext() {
    if (large.isEmpty()) {
      return small.remove();
    }
    if (small.isEmpty() || bytesLetAhead >= Requests.stateBytes(large.element().call())) {
      bytesLetAhead = 0;
      return large.remove();
    }
    bytesLetAhead += Requests.stateBytes(small.element().call());
    return small.remove();
  }

  /** Its time starts afresh, so that waiting here does not turn into an unknown outcome. */
  private void send(Held held) {
    int bytes = Requests.stateBytes(held.call());
    sentBytes += bytes;
    link.transmit(
        held.call(),
        held.timeoutNanos(),
        new Link.Routed() {
          @Override
          public boolean overtaken() {
            return Link.isOvertaken(held.answer());
          }

          @Override
          public void accept(Response response) {
            sentBytes -= bytes;
            if (!isEmpty()) {
              ports.after(0, Uploads.this::sendMore);
            }
            held.answer().accept(response);
          }
        });
  }
}
