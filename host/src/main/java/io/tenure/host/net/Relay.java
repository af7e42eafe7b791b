package io.tenure.host.net;

import java.util.ArrayList;
import java.util.List;

/**
 * Passes work from one loop to another in order, with one wake-up for all that gathers meanwhile.
 * Neither loop ever waits for the other, since both carry renewals: a sender that must be bounded
 * asks how much is {@link #untakenBytes untaken}.
 */
public final class Relay {
  /** A task counts for this much beside the bytes that it carries. */
  private static final int TASK_BYTES = 512;

  private final Loop from;
  private final Loop to;
  private List<Runnable> bundle = new ArrayList<>();
  private long bundleBytes;

  /** Sent and not yet taken. Guarded by this relay's lock. */
  private List<Runnable> sent = new ArrayList<>();

  private volatile long sentBytes;

  public Relay(Loop from, Loop to) {
    this.from = from;
    this.to = to;
  }

  /** On the sending loop. */
  public long untakenBytes() {
    return bundleBytes + sentBytes;
  }

  public void pass(int bytes, Runnable task) {
    if (from == to) {
      to.noteCalls(1);
      to.guard(task);
      return;
    }
    if (bundle.isEmpty()) {
      from.soon(this::send);
    }
    bundle.add(task);
    bundleBytes += TASK_BYTES + bytes;
  }

  private void send() {
    boolean first;
    synchronized (this) {
      first = sent.isEmpty();
      sent.addAll(bundle);
      sentBytes = untakenBytes();
    }
    bundle = new ArrayList<>();
    bundleBytes = 0;
    if (first) {
      // A stream of tasks would keep the other loop from its sockets; a timer waits for their turn.
      to.execute(() -> to.after(0, this::take));
    }
  }

  private void take() {
    List<Runnable> tasks;
    synchronized (this) {
      tasks = sent;
      sent = new ArrayList<>();
      sentBytes = 0;
    }
    // Some may have come since this task read the clock, and must not be judged by that time or
    // view.
    to.beginAfresh();
    to.noteCalls(tasks.size());
    tasks.forEach(Runnable::run);
  }
}
