package io.tenure.host.monitor;

import io.tenure.core.port.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * When a thread stood still, as its own timer shows. All that it waited for meanwhile seems late,
 * and must not be blamed. The timer stops in a host that is idle.
 */
final class Pauses {
  private static final long BEAT_NANOS = Duration.ofMillis(25).toNanos();
  private static final long LEAST_NANOS = Duration.ofMillis(30).toNanos();
  private static final int IDLE_BEATS = 40;
  private static final int KEPT = 64;

  private record Pause(long fromNanos, long toNanos) {}

  private final Scheduler scheduler;
  private final BooleanSupplier busy;
  private final LongConsumer onPause;
  private final ArrayDeque<Pause> pauses = new ArrayDeque<>();
  private long dueNanos;
  private int beatsLeft;

  Pauses(Scheduler scheduler, BooleanSupplier busy, LongConsumer onPause) {
    this.scheduler = scheduler;
    this.busy = busy;
    this.onPause = onPause;
  }

  /** Keeps the timer going for a second. */
  void watch() {
    if (beatsLeft == 0) {
      schedule();
    }
    beatsLeft = IDLE_BEATS;
  }

  long nanosWithin(long fromNanos, long toNanos) {
    // After a pause, sockets may be read before the timer runs.
    look();
    long sum = 0;
    for (Pause pause : pauses) {
      long from = Math.max(0, pause.fromNanos - fromNanos);
      sum += Math.max(0, Math.min(pause.toNanos - fromNanos, toNanos - fromNanos) - from);
    }
    return sum;
  }

  private void schedule() {
    dueNanos = scheduler.nowNanos() + BEAT_NANOS;
    scheduler.after(BEAT_NANOS, this::beat);
  }

  private void beat() {
    look();
    beatsLeft = busy.getAsBoolean() ? IDLE_BEATS : beatsLeft - 1;
    if (beatsLeft > 0) {
      schedule();
    }
  }

  private void look() {
    long now = scheduler.nowNanos();
    if (beatsLeft > 0 && now - dueNanos >= LEAST_NANOS) {
      if (pauses.size() == KEPT) {
        pauses.remove();
      }
      pauses.add(new Pause(dueNanos, now));
      onPause.accept(now - dueNanos);
      dueNanos = now;
    }
  }
}
