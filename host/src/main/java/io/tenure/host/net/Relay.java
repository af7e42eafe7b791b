package io.tenure.host.net;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;

/** Passes work from one loop to another in order, a turn's worth with one wake-up. */
final class Relay {
  /** In place of a bound. Of two relays between the same loops, one must have it. */
  static final int NEVER_WAITS = 0;

  /** A task counts for this much beside the bytes that it carries. */
  private static final int TASK_BYTES = 4 << 10;

  private static final int BUNDLE_BYTES = 1 << 20;

  private final Loop from;
  private final Loop to;
  private final int maxBytes;
  private final Semaphore room;
  private List<Runnable> bundle = new ArrayList<>();
  private int bundleBytes;

  /**
   * The first loop stands still while the second is more than {@code maxBytes} or two turns behind
   * it. Further turns would start no work sooner, and each costs system calls.
   */
  Relay(Loop from, Loop to, int maxBytes) {
    this.from = from;
    this.to = to;
    this.maxBytes = maxBytes;
    room = new Semaphore(maxBytes);
  }

  void pass(int bytes, Runnable task) {
    if (from == to) {
      to.guard(task);
      return;
    }
    if (bundle.isEmpty()) {
      from.soon(() -> send(maxBytes / 2));
    }
    bundle.add(task);
    bundleBytes += TASK_BYTES + bytes;
    if (bundleBytes >= BUNDLE_BYTES) {
      send(0);
    }
  }

  private void send(int leastBytes) {
    if (bundle.isEmpty()) {
      return;
    }
    List<Runnable> tasks = bundle;
    int bytes = Math.clamp(bundleBytes, leastBytes, maxBytes);
    bundle = new ArrayList<>();
    bundleBytes = 0;
    room.acquireUninterruptibly(bytes);
    Runnable work =
        () -> {
          room.release(bytes);
          tasks.forEach(Runnable::run);
        };
    try {
      // A stream of tasks would keep the other loop from its sockets; a timer waits for their turn.
      to.execute(() -> to.after(0, work));
    } catch (RejectedExecutionException hostIsClosing) {
      room.release(bytes);
    }
  }
}
