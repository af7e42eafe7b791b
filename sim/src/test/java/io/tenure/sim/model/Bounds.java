package io.tenure.sim.model;

/**
 * How much may happen. Handovers, verdicts, salvage and {@code --keep-older} are not counted.
 *
 * @param standbys whether the class is {@code survive: cluster}
 * @param changes retirements, additions and any others
 * @param losses gatherings, rebuilds, put-backs, give-ups and abandonments
 * @param snapshots beyond those of the first moment
 * @param breaks moves that stop halfway, arrivals that no standby has, and late verdicts
 */
record Bounds(
    boolean standbys, int clusters, int moves, int changes, int losses, int snapshots, int breaks) {

  /** From {@code rack} or {@code cluster}, and then a digit for each number: "rack 421200". */
  static Bounds parse(String text) {
    if (!text.matches("(rack|cluster) [34]\\d{5}")) {
      throw new IllegalArgumentException("bounds look like 'rack 421200', and not " + text);
    }
    int[] n = text.chars().filter(Character::isDigit).map(Character::getNumericValue).toArray();
    return new Bounds(text.startsWith("cluster"), n[0], n[1], n[2], n[3], n[4], n[5]);
  }
}
