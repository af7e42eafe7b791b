package io.tenure.core.shard.health;

/**
 * One host's evidence that one peer is slow. Late answers add to it and prompt ones wear it away.
 * On noisy machines every host is a little late now and then, and moving its shards would do more
 * harm than that does. So an answer weighs the cube of its severity: three will do at two and a
 * half times the limit, six at twice the limit, and it takes dozens that are just over it.
 *
 * <p>The figures come from replaying real machines' answers; see journal/judging-hosts.md.
 */
final class Suspicion {
  private static final double ENOUGH = 48;

  /** One long pause makes one late answer, and says nothing of the next. */
  private static final int FEWEST_ANSWERS = 3;

  /** Three answers so many times the limit will do, so other witnesses may add to the first. */
  static final double MARKED = 2.5;

  /** Two answers so many times the limit will do, but only one straight after the other. */
  private static final double GROSS = 4;

  /** The share of the evidence that outlasts one answer. */
  private static final double KEPT = 0.75;

  private double weight;
  private double worst;

  /** The severity is how many times the limit the answer took. */
  void late(double severity) {
    double cube = severity * severity * severity;
    weight += severity >= GROSS ? ENOUGH / 2 : Math.min(ENOUGH / FEWEST_ANSWERS, cube);
    weight = Math.min(weight, 2 * ENOUGH);
    worst = Math.max(severity, worst * KEPT);
  }

  void prompt() {
    weight *= KEPT;
    worst *= KEPT;
  }

  /** The greatest of late. */
  double severity() {
    return worst;
  }

  /** More than a passing hiccup causes. */
  boolean raised() {
    return weight > ENOUGH / FEWEST_ANSWERS;
  }

  boolean enough() {
    return weight >= ENOUGH;
  }
}
