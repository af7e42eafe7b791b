package io.tenure.sim.run;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** The kinds of choice that a run makes. */
record Dice(RandomGenerator random) {
  boolean oneIn(int odds) {
    return random.nextInt(odds) == 0;
  }

  /** Both ends included. */
  int between(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  <T> T pick(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  /** Even on a log scale, since races hide at every order of magnitude. */
  Duration millis(double least, double most) {
    return Duration.ofNanos(
        (long) (1e6 * least * StrictMath.pow(most / least, random.nextDouble())));
  }
}
