package io.tenure.core.shard.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * What counts as late. Each limit is relative to the <em>usual</em> time: what a healthy host takes
 * to answer just now. In a busy cluster that is long, and so are the limits.
 */
final class Lateness {
  /** Waits are counted in ticks, so that a host's own pause does not make another seem silent. */
  static final long TICK_NANOS = MILLISECONDS.toNanos(25);

  /** Less than this is not worth a change of terms, however quick the other hosts are. */
  private static final long SLOW_NANOS = MILLISECONDS.toNanos(6);

  private static final long QUEUEING_NANOS = MILLISECONDS.toNanos(10);

  /** Longer than a collection, or a sync that met a journal commit. */
  static final long QUIET_NANOS = MILLISECONDS.toNanos(80);

  private Lateness() {}

  /**
   * A host that keeps taking longer is slow. A long usual time is mostly queueing, which differs by
   * several times between healthy machines, so the limit grows faster than that does.
   */
  static long slowNanos(long usualNanos) {
    return SLOW_NANOS + (long) (usualNanos * (1 + (double) usualNanos / QUEUEING_NANOS));
  }

  /** A host that takes longer even once has stood still, or may be gone. */
  static long quietNanos(long usualNanos) {
    return QUIET_NANOS + 2 * usualNanos;
  }

  static String text(long nanos) {
    return Math.ceilDiv(nanos, MILLISECONDS.toNanos(1)) + " ms";
  }
}
