package io.tenure.cli.load;

import java.util.SplittableRandom;

/** When one thread's activations are due: at random, at its share of the workload's rate. */
final class Arrivals {
  private final Workload workload;
  private final double share;
  private final Meter.Timing timing;
  private final SplittableRandom random;

  /** From the start of the measured window, so it is negative in the warm-up. */
  private double offsetNanos;

  /** Equal arguments give equal times. */
  Arrivals(Workload workload, double share, long startNanos, Meter.Timing timing, long seed) {
    this.workload = workload;
    this.share = share;
    this.timing = timing;
    random = new SplittableRandom(seed);
    offsetNanos = (double) (startNanos - timing.fromNanos());
    advance();
  }

  boolean ended() {
    return offsetNanos >= timing.toNanos() - timing.fromNanos();
  }

  long dueNanos() {
    return timing.fromNanos() + (long) offsetNanos;
  }

  boolean isDue(long nowNanos) {
    return !ended() && nowNanos - dueNanos() >= 0;
  }

  void advance() {
    offsetNanos += 1e9 / (share * workload.rateAt((long) offsetNanos)) * random.nextExponential();
  }
}
