package io.tenure.core.store;

import io.tenure.core.port.Scheduler;

/**
 * Whether a log is written so fast that bytes are dearer than waits. A light one writes some twice,
 * to make a sync quicker: in a mark, and as zeros ahead of its end. See journal/writing-less.md.
 */
final class Inflow {
  /** About 8 MB a second. Twice that is little for any disk. */
  private static final int NANOS_PER_LIGHT_BYTE = 125;

  /** A burst is heavy once it is this far ahead of that rate. */
  private static final long BURST_NANOS = 1_000_000_000;

  /** So small a batch does not count, as any other way to sync it takes as many pages. */
  static final int FREE_BYTES = 16 << 10;

  private final Scheduler scheduler;

  /** When a log of the light rate would have written as much. */
  private long drainedAtNanos;

  Inflow(Scheduler scheduler) {
    this.scheduler = scheduler;
    drainedAtNanos = scheduler.nowNanos();
  }

  void add(int bytes) {
    if (bytes <= FREE_BYTES) {
      return;
    }
    long now = scheduler.nowNanos();
    long ahead = Math.max(0, drainedAtNanos - now) + (long) bytes * NANOS_PER_LIGHT_BYTE;
    drainedAtNanos = now + Math.min(ahead, 2 * BURST_NANOS);
  }

  boolean isHeavy() {
    return drainedAtNanos - scheduler.nowNanos() > BURST_NANOS;
  }
}
