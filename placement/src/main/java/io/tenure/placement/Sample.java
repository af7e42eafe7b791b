package io.tenure.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A few dozen cheap hosts out of thousands, with some from each group that a rule may need.
 *
 * <p>Unlike a {@link Shortlist} it may lose the best layout. But it holds each single rule's own
 * best layout, so the bounds that {@link Search} finds in it are true of all the hosts.
 */
final class Sample {
  // So many times what one rule could use, so that the other rules have a choice.
  private static final int SPARE = 3;

  private Sample() {}

  static List<Candidate> of(Iterable<Candidate> cheapestFirst, int rules, int size) {
    var quotas = new Quota[rules];
    for (int rule = 0; rule < rules; rule++) {
      quotas[rule] = new Quota(rule, size);
    }
    var kept = new ArrayList<Candidate>();
    for (Candidate host : cheapestFirst) {
      boolean wanted = kept.size() < 2 * size;
      for (Quota quota : quotas) {
        wanted |= quota.take(host);
      }
      if (wanted) {
        kept.add(host);
      }
    }
    return kept;
  }

  /** What one rule wants: the first hosts of each of the first groups. */
  private static final class Quota {
    private final int rule;
    private final int size;
    // By group, from FREE up.
    private int[] taken = new int[128];
    private int groups;

    Quota(int rule, int size) {
      this.rule = rule;
      this.size = size;
    }

    boolean take(Candidate host) {
      if (groups >= SPARE * size) {
        return false;
      }
      int group = host.groups[rule] - Candidate.FREE;
      if (group >= taken.length) {
        taken = Arrays.copyOf(taken, 2 * group);
      }
      groups += taken[group] == 0 ? 1 : 0;
      return taken[group]++ < SPARE * host.cap(rule, size);
    }
  }
}
