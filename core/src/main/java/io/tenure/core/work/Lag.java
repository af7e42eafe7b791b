package io.tenure.core.work;

import io.tenure.core.port.Scheduler;
import java.time.Duration;

/**
 * How long work has lately waited for the thread, which is how late its timers ran. That says more
 * than how busy the thread is: batches grow with the load, so a thread that is never idle may still
 * have much to spare. It also shows a machine that is short of processors.
 */
public final class Lag {
  /** The weight of one wait in the average. */
  private static final double WEIGHT = 1.0 / 8;

  /** A longer wait is a pause, and says nothing of the next one. */
  static final long MOST_NANOS = Duration.ofMillis(64).toNanos();

  /** With nothing waiting there are no readings, and the host is taken to be at ease again. */
  private static final double HALF_LIFE_NANOS = Duration.ofMillis(250).toNanos();

  private final Scheduler scheduler;
  private double averageNanos;
  private long asOfNanos;

  Lag(Scheduler scheduler) {
    this.scheduler = scheduler;
    asOfNanos = scheduler.nowNanos();
  }

  /** The recent average. */
  public long nanos() {
    long now = scheduler.nowNanos();
    averageNanos /= StrictMath.pow(2, (now - asOfNanos) / HALF_LIFE_NANOS);
    asOfNanos = now;
    return (long) averageNanos;
  }

  /** A timer whose lateness is a reading. One that is due at once waits for no rest. */
  Scheduler.Timer after(long delayNanos, Runnable task) {
    long due = scheduler.freshNanos() + delayNanos;
    return scheduler.after(
        delayNanos,
        () -> {
          long before = nanos();
          long late = asOfNanos - due - (delayNanos > 0 ? scheduler.restNanos() : 0);
          averageNanos += WEIGHT * (Math.clamp(late, 0, MOST_NANOS) - before);
          task.run();
        });
  }
}
