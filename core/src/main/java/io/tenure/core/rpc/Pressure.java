package io.tenure.core.rpc;

import io.tenure.core.port.Scheduler;
import java.time.Duration;

/**
 * How hard this host is pressed, for work that should give way to clients. It is judged by how long
 * work waits for the thread, and not by how busy the thread is: batches grow with the load, so a
 * thread with little idle time may still have much to spare.
 */
public final class Pressure {
  /** Waits that are this short on average are those of a host at ease. */
  private static final double EASY_NANOS = Duration.ofMillis(1).toNanos();

  private static final double FULL_NANOS = Duration.ofMillis(16).toNanos();

  /** The weight of one wait in the average, so that a lone collection counts for little. */
  private static final double WEIGHT = 1.0 / 8;

  private static final double HALF_LIFE_NANOS = Duration.ofMillis(250).toNanos();

  /** Rests for each unit of work: a third of the thread at ease, and never under a 25th. */
  private static final int LEAST_REST = 2;

  private static final int MOST_REST = 24;

  private final Scheduler scheduler;
  private double waitNanos;
  private long asOfNanos;

  public Pressure(Scheduler scheduler) {
    this.scheduler = scheduler;
    asOfNanos = scheduler.nowNanos();
  }

  /** Some work waited so long before it was started. */
  public void waited(long nanos) {
    fade();
    waitNanos += WEIGHT * (Math.min((double) nanos, 4 * FULL_NANOS) - waitNanos);
  }

  /** Work was turned away, which is the most pressure that there is. */
  public void shed() {
    waitNanos = 2 * FULL_NANOS;
    asOfNanos = scheduler.nowNanos();
  }

  /** From 0, at ease, to 1. */
  public double level() {
    fade();
    return Math.clamp((waitNanos - EASY_NANOS) / (FULL_NANOS - EASY_NANOS), 0, 1);
  }

  /** How long a background job should leave the thread alone after a step that took so long. */
  public long restNanos(long workNanos) {
    return (long) (workNanos * (LEAST_REST + level() * (MOST_REST - LEAST_REST)));
  }

  /** A timer for a background step. Its lateness shows a want of CPU that no queue here would. */
  public Scheduler.Timer after(long delayNanos, Runnable step) {
    long due = scheduler.nowNanos() + delayNanos;
    return scheduler.after(
        delayNanos,
        () -> {
          waited(scheduler.nowNanos() - due);
          step.run();
        });
  }

  private void fade() {
    long now = scheduler.nowNanos();
    waitNanos /= StrictMath.pow(2, (now - asOfNanos) / HALF_LIFE_NANOS);
    asOfNanos = now;
  }
}
