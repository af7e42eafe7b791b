package io.tenure.core.config;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.core.work.Timings;

/**
 * How long this host's requests for its lease take. They pass through the leader and a quorum, so
 * they show a slow network or a queue at the voters, of which no thread's own lag tells.
 */
final class LeaseDelay {
  /** The usual waits have room for this. */
  private static final long USUAL_NANOS = MILLISECONDS.toNanos(150);

  private static final int FORGETTING = 32;

  private long longestNanos;
  private long lastNanos;
  private long earlierNanos;

  void add(long nanos) {
    earlierNanos = lastNanos;
    lastNanos = nanos;
    longestNanos = Math.max(nanos, longestNanos - longestNanos / FORGETTING);
  }

  /**
   * What any call may need on top of its timeout, as the longest have twice as many hops. One late
   * answer does not count.
   */
  long allowanceNanos() {
    long late = Math.min(lastNanos, earlierNanos) - USUAL_NANOS;
    return Math.clamp(2 * late, 0, Timings.MOST_GRACE_NANOS);
  }

  /** Of the last few. */
  long longestNanos() {
    return longestNanos;
  }
}
