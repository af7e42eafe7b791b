package io.tenure.placement;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Looks for any layout that meets the strict rules, by tabu search. It adds the host that the
 * fewest chosen ones must make way for, and does not take those back for a while. So unlike the
 * {@link Search} it undoes a bad first choice at once, but it cannot prove that there is no layout.
 */
final class Wander {
  private static final int BARRED_STEPS = 7;

  private final List<Candidate> pool;
  private final int[] strictRules;
  private final List<Candidate> chosen = new ArrayList<>();
  // By place in the pool: the first step at which the host may be added.
  private final long[] freeAt;
  // The same rules and hosts always give the same layout.
  private final SplittableRandom ties = new SplittableRandom(1);
  private long steps;

  /** Hosts come cheapest first. */
  Wander(List<SharedCap> shared, List<Candidate> pool) {
    this.pool = pool;
    strictRules = IntStream.range(0, shared.size()).filter(at -> shared.get(at).strict()).toArray();
    freeAt = new long[pool.size()];
  }

  long steps() {
    return steps;
  }

  @Nullable List<Candidate> find(int size, long stepLimit) {
    for (; chosen.size() < size && steps < stepLimit; steps++) {
      int next = leastInTheWay();
      if (next >= 0) {
        for (Candidate ousted : inTheWayOf(pool.get(next))) {
          chosen.remove(ousted);
          freeAt[pool.indexOf(ousted)] = steps + BARRED_STEPS + ties.nextInt(BARRED_STEPS);
        }
        chosen.add(pool.get(next));
        freeAt[next] = Long.MAX_VALUE;
      }
    }
    return chosen.size() == size ? chosen : null;
  }

  /**
   * The cheapest host that fits as it is, or else any that ousts the fewest; -1 if all are barred.
   */
  private int leastInTheWay() {
    int best = -1;
    int fewest = Integer.MAX_VALUE;
    int tied = 0;
    for (int at = 0; at < pool.size() && fewest > 0; at++) {
      if (freeAt[at] <= steps) {
        int ousted = inTheWayOf(pool.get(at)).size();
        tied = ousted < fewest ? 0 : tied;
        if (ousted <= fewest && ties.nextInt(++tied) == 0) {
          best = at;
          fewest = ousted;
        }
      }
    }
    return best;
  }

  /** For each of the host's groups that is full, the member that was chosen first. */
  private List<Candidate> inTheWayOf(Candidate host) {
    var staying = new ArrayList<>(chosen);
    var ousted = new ArrayList<Candidate>();
    for (int rule : strictRules) {
      for (int at = 0; !host.fits(rule, staying); ) {
        if (staying.get(at).groups[rule] == host.groups[rule]) {
          ousted.add(staying.remove(at));
        } else {
          at++;
        }
      }
    }
    return ousted;
  }
}
