package io.tenure.cli.load;

import io.tenure.protocol.Limits;
import java.util.random.RandomGenerator;

/** The workload's random choices. */
record Draws(Workload workload, RandomGenerator random) {
  private static final double NORMAL_P99 = 2.3263;

  boolean chance(double share) {
    return random.nextDouble() < share;
  }

  /** A rank below the count, 0 the most popular, by inverting the continuous form of Zipf's law. */
  int zipf(int count, double exponent) {
    double u = random.nextDouble();
    double rise = 1 - exponent;
    double low = 0.5;
    double high = count + 0.5;
    double rank =
        Math.abs(rise) < 1e-6
            ? low * Math.pow(high / low, u)
            : Math.pow(Math.pow(low, rise) * (1 - u) + Math.pow(high, rise) * u, 1 / rise);
    return Math.clamp((long) (rank - low), 0, count - 1);
  }

  int inventoryBytes() {
    if (workload.mode == Workload.Mode.CYCLES) {
      return workload.cycleState;
    }
    double sigma = Math.log((double) workload.stateP99 / workload.stateMedian) / NORMAL_P99;
    long bytes = Math.round(workload.stateMedian * Math.exp(sigma * random.nextGaussian()));
    return Math.clamp(bytes, States.HEADER_BYTES, Limits.STATE_BYTES);
  }

  int escrowBytes() {
    return random.nextInt(workload.escrowStateMin, workload.escrowStateMax + 1);
  }

  /** Even on a logarithmic scale, so that short holds are as common as long ones. */
  long holdNanos() {
    double least = (double) workload.holdMin.toNanos();
    return (long) (least * Math.pow(workload.holdMax.toNanos() / least, random.nextDouble()));
  }

  int writes() {
    return random.nextInt(workload.writesMin, workload.writesMax + 1);
  }

  /** Another position in a list: half the time the next or last, and rarely a far one. */
  int neighbour(int position, int count) {
    int distance = 1;
    while (distance < count - 1 && random.nextBoolean()) {
      distance++;
    }
    return Math.floorMod(position + (random.nextBoolean() ? distance : -distance), count);
  }
}
