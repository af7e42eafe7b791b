package io.tenure.host.monitor;

import io.tenure.core.wire.CallCounts;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * The buckets of every wait histogram: ten to a decade from 0.1 ms to 80 s, and one for anything
 * longer. They are the same on all hosts, so that histograms add up.
 */
final class Buckets {
  private static final long[] DECADE = {100, 125, 160, 200, 250, 320, 400, 500, 630, 800};
  private static final long[] UPPER_NANOS =
      LongStream.iterate(1_000, scale -> scale * 10)
          .limit(6)
          .flatMap(scale -> Arrays.stream(DECADE).map(step -> step * scale))
          .toArray();

  static final int COUNT = UPPER_NANOS.length + 1;

  private Buckets() {}

  static int of(long nanos) {
    int found = Arrays.binarySearch(UPPER_NANOS, nanos);
    return found >= 0 ? found : -found - 1;
  }

  /** Where a bucket of a kind of wait is, among those of all kinds. */
  @SuppressWarnings("EnumOrdinal") // Wait says that its order is fixed.
  static int slot(Wait wait, int bucket) {
    return wait.ordinal() * COUNT + bucket;
  }

  /** Whether it has all the rows that every release sends. */
  static boolean areIn(CallCounts counts) {
    return counts.getWaitsCount() >= slot(Wait.PROTECTED, 0);
  }

  static long waits(CallCounts counts, int slot) {
    return slot < counts.getWaitsCount() ? counts.getWaits(slot) : 0;
  }

  static double upperSeconds(int bucket) {
    return bucket < UPPER_NANOS.length ? UPPER_NANOS[bucket] / 1e9 : Double.POSITIVE_INFINITY;
  }

  /** Prometheus stores a series for each bound, so it gets only 1, 2 and 5 of each decade. */
  static boolean isCoarse(int bucket) {
    long step = DECADE[bucket % DECADE.length];
    return step == 100 || step == 200 || step == 500;
  }

  /** Interpolated within its bucket. The weights must not all be zero. */
  static double quantileMs(double[] weights, double quantile) {
    double left = quantile * Arrays.stream(weights).sum();
    for (int bucket = 0; bucket < UPPER_NANOS.length; bucket++) {
      if (weights[bucket] >= left) {
        long lower = bucket == 0 ? 0 : UPPER_NANOS[bucket - 1];
        return (lower + (UPPER_NANOS[bucket] - lower) * left / weights[bucket]) / 1e6;
      }
      left -= weights[bucket];
    }
    return UPPER_NANOS[UPPER_NANOS.length - 1] / 1e6;
  }
}
