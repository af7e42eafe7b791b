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
 * their time would run out with the outcome unknown. One that has arrived and then waits there, as
 * for a dark standby, gives its place up.
 */
final class Uploads {
  private static final int WINDOW_BYTES = 4 << 20;

  /** Smaller states go ahead of one this large, until as many bytes have as it has. */
  private static final int LARGE_BYTES = 64 << 10;

  /** A save that takes longer than this is waiting for something other than the host's disk. */
  private static final long STALLED_NANOS = 250_000_000L;

  /** A call that has not been sent. */
  record Held(Request.Builder call, long expiry, long timeoutNanos, Consumer<Response> answer) {}

  /** The uploads between two probes. */
  private static final class Stretch {
    int bytesInWindow;
    boolean read;
  }

  private final ClientPorts ports;
  private final Link link;
  private final Queue<Held> small = new ArrayDeque<>();
  private final Queue<Held> large = new ArrayDeque<>();

  /**
   * Those that the host is not yet known to have read, oldest first. The last takes new uploads.
   */
  private final ArrayDeque<Stretch> unread = new ArrayDeque<>(List.of(new Stretch()));

  private int sentBytes;
  private boolean probing;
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
      probeSoon();
    }
  }

  /** Takes out the calls that wait, if their answers' takers match. */
  List<Held> remove(Predicate<Consumer<Response>> which) {
    var removed = new ArrayList<Held>();
    small.removeIf(each -> which.test(each.answer()) && removed.add(each));
    large.removeIf(each -> which.test(each.answer()) && removed.add(each));
    return removed;
  }

  private void probeSoon() {
    if (!probing && !isEmpty()) {
      probing = true;
      ports.after(STALLED_NANOS, this::probe);
    }
  }

  /** A host that answers a ping has read all that was sent before it. */
  private void probe() {
    if (isEmpty()) {
      probing = false;
      return;
    }
    unread.removeIf(stretch -> stretch.bytesInWindow == 0);
    List<Stretch> ahead = List.copyOf(unread);
    unread.add(new Stretch());
    link.ping(
        answer -> {
          probing = false;
          if (!answer.hasFailure()) {
            for (Stretch stretch : ahead) {
              leaveWindow(stretch, stretch.bytesInWindow);
              stretch.read = true;
            }
          }
          probeSoon();
        });
  }

  private void leaveWindow(Stretch stretch, int bytes) {
    if (!stretch.read) {
      stretch.bytesInWindow -= bytes;
      sentBytes -= bytes;
      if (!isEmpty()) {
        ports.after(0, this::sendMore);
      }
    }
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
    link.transmit(held.call(), held.timeoutNanos(), new Upload(held));
  }

  /** A call that has been sent. */
  private final class Upload implements Link.Routed {
    private final Consumer<Response> answer;
    private final int bytes;
    private final Stretch stretch = unread.getLast();

    Upload(Held held) {
      answer = held.answer();
      bytes = Requests.stateBytes(held.call());
      sentBytes += bytes;
      stretch.bytesInWindow += bytes;
    }

    @Override
    public boolean overtaken() {
      return Link.isOvertaken(answer);
    }

    @Override
    public boolean listening() {
      return Link.isListening(answer);
    }

    @Override
    public void succeededLate(Response response) {
      ((Link.Patient) answer).succeededLate(response);
    }

    @Override
    public void accept(Response response) {
      leaveWindow(stretch, bytes);
      answer.accept(response);
    }
  }
}
