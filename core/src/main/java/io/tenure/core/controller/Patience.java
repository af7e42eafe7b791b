package io.tenure.core.controller;

import java.util.concurrent.TimeUnit;

/**
 * How long to wait for an answer before asking somebody else too: twice what answers have taken.
 */
final class Patience {
  private static final int SMOOTHING = 8;
  private static final long MOST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final long leastNanos;
  private long usualNanos;

  Patience(long leastNanos) {
    this.leastNanos = leastNanos;
    usualNanos = leastNanos / 2;
  }

  long nanos() {
    return Math.min(leastNanos + 2 * usualNanos, MOST_NANOS);
  }

  long usualNanos() {
    return usualNanos;
  }

  /** One late answer moves it little, so that a stalled host does not come to look usual. */
  void answeredIn(long nanos) {
    usualNanos += (Math.min(nanos, 2 * nanos()) - usualNanos) / SMOOTHING;
  }
}
