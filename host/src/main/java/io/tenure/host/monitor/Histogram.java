package io.tenure.host.monitor;

import java.util.Arrays;

/** Waits, counted in the {@link Buckets}. For one thread. */
final class Histogram {
  private final long[] counts = new long[Buckets.COUNT];
  private double sumNanos;

  void add(long nanos) {
    counts[Buckets.of(nanos)]++;
    sumNanos += (double) nanos;
  }

  long count(int bucket) {
    return counts[bucket];
  }

  boolean isEmpty() {
    return Arrays.stream(counts).allMatch(count -> count == 0);
  }

  double sumSeconds() {
    return sumNanos / 1e9;
  }

  /** Adds the other's counts to this one. */
  Histogram plus(Histogram other) {
    Arrays.setAll(counts, bucket -> counts[bucket] + other.counts[bucket]);
    sumNanos += other.sumNanos;
    return this;
  }
}
