package io.tenure.client.net;

import java.util.function.LongSupplier;

/**
 * Notices that the machine was suspended, which stops the monotonic clock but not the wall clock. A
 * wall clock that is set forward looks the same, and can only end a lease early.
 */
final class SleepWatch {
  /** Far above the wall clock's grain, and well within the tenth by which leases are outwaited. */
  private static final long TOLERANCE_NANOS = 50_000_000L;

  private final LongSupplier monotonicNanos;
  private final LongSupplier wallMillis;
  private volatile long lead;
  private volatile long sleptNanos;

  SleepWatch(LongSupplier monotonicNanos, LongSupplier wallMillis) {
    this.monotonicNanos = monotonicNanos;
    this.wallMillis = wallMillis;
    lead = exactLead();
  }

  /** All the sleep so far. From any thread. */
  long sleptNanos() {
    if (Math.abs(wallNanos() - monotonicNanos.getAsLong() - lead) > TOLERANCE_NANOS) {
      noteJump();
    }
    return sleptNanos;
  }

  private synchronized void noteJump() {
    long now = exactLead();
    if (Math.abs(now - lead) > TOLERANCE_NANOS) {
      // In this order, so that a thread which sees no jump has seen its effect.
      sleptNanos = sleptNanos + Math.max(0, now - lead);
      lead = now;
    }
  }

  /** How far the wall clock is ahead. A thread that is held up between the two would misread it. */
  private long exactLead() {
    while (true) {
      long before = monotonicNanos.getAsLong();
      long wall = wallNanos();
      if (monotonicNanos.getAsLong() - before < TOLERANCE_NANOS / 10) {
        return wall - before;
      }
    }
  }

  private long wallNanos() {
    return wallMillis.getAsLong() * 1_000_000;
  }
}
