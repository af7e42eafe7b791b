package io.tenure.core.work;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.core.port.Scheduler;

/**
 * Runs a task at the next multiple of a period by the wall clock, which is about the same moment on
 * every host. So what they send each other then comes in a burst, and shares its wake-ups and its
 * flush, however many peers a host has. A wrong clock costs only that. See journal/pulse.md.
 */
public final class Pulse {
  public static final long PERIOD_NANOS = MILLISECONDS.toNanos(5);

  private final Scheduler scheduler;
  private final long periodNanos;
  private final Runnable task;

  /** The wall clock less the monotonic one. Each reading, in whole milliseconds, narrows it. */
  private long offsetNanos;

  private boolean due;

  public Pulse(Scheduler scheduler, long periodNanos, Runnable task) {
    this.scheduler = scheduler;
    this.periodNanos = periodNanos;
    this.task = task;
  }

  public void request() {
    if (!due) {
      due = true;
      long wall = MILLISECONDS.toNanos(scheduler.wallMillis());
      long now = scheduler.freshNanos();
      offsetNanos = Math.clamp(offsetNanos, wall - now, wall - now + MILLISECONDS.toNanos(1) - 1);
      scheduler.after(periodNanos - Math.floorMod(now + offsetNanos, periodNanos), this::run);
    }
  }

  private void run() {
    due = false;
    task.run();
  }
}
