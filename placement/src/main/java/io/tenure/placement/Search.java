package io.tenure.placement;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cheapest layout, by branch and bound.
 *
 * <p>Under any one shared rule, taking the cheapest hosts first is exact. That gives a bound for
 * each rule, and usually the answer too: when one rule's layout suits the rest, nothing is cheaper.
 * Only when rules pull against each other does the search branch: first briefly over all hosts,
 * which mostly settles it, and otherwise to the end over a {@link Shortlist}.
 *
 * <p>Proving that no layout is a shade better balanced can cost far more than everything else, and
 * the {@link Balancer} mends balance anyway. So that proof alone is given up after a while.
 */
final class Search {
  /** Hosts and what they cost together. */
  record Found(List<Candidate> hosts, Cost cost) {}

  /** The best layout, or null if there is none, and how often the search had to branch. */
  record Outcome(@Nullable Found best, long steps) {}

  /**
   * The cheapest way to finish under one rule.
   *
   * @param forced the breaches of that rule that no way of finishing avoids
   */
  private record Relaxation(Found rest, int forced) {}

  private record Offer(Candidate host, Cost cost) {}

  private static final int FORBIDDEN = -1;
  private static final int BRIEF_STEPS = 60;
  // Enough to be exact on a few dozen hosts; with more hosts, one replica matters less.
  private static final int BALANCE_STEPS_TIMES_HOSTS = 100_000;

  private final List<Rule> shared;
  private final int size;
  private final List<Candidate> chosen = new ArrayList<>();
  private @Nullable Found best;
  private long steps;
  private long stepLimit = BRIEF_STEPS;
  private long balanceSteps = Long.MAX_VALUE;

  private Search(List<Rule> shared, int size) {
    this.shared = shared;
    this.size = size;
  }

  /** Chooses {@code size} of the candidates, which come cheapest first. */
  static Outcome cheapest(List<Rule> shared, Collection<Candidate> candidates, int size) {
    var search = new Search(shared, size);
    if (search.undecided(candidates, Cost.NONE)) {
      search.explore(new ArrayList<>(candidates));
    }
    return new Outcome(search.best, search.steps);
  }

  private void explore(List<Candidate> candidates) {
    balanceSteps = BALANCE_STEPS_TIMES_HOSTS / candidates.size();
    branch(candidates, Cost.NONE);
    if (steps >= stepLimit && undecided(candidates, Cost.NONE)) {
      stepLimit = Long.MAX_VALUE;
      branch(Shortlist.of(candidates, shared.size(), size), Cost.NONE);
    }
  }

  private void branch(List<Candidate> pool, Cost spent) {
    var tried = new ArrayList<Candidate>();
    for (int i = 0; i < pool.size() && steps < stepLimit; i++) {
      Candidate next = pool.get(i);
      int breaches = breachesAdded(next);
      if (breaches == FORBIDDEN || tried.stream().anyMatch(next::sameGroupsAs)) {
        continue;
      }
      if (!undecided(pool.subList(i, pool.size()), spent)) {
        return;
      }
      steps++;
      tried.add(next);
      chosen.add(next);
      Cost cost = spent.plus(next.cost).plusBreaches(breaches);
      if (chosen.size() == size) {
        consider(List.of(), cost);
      } else {
        branch(pool.subList(i + 1, pool.size()), cost);
      }
      chosen.removeLast();
    }
  }

  /** Tries each rule's own best ending, and says whether the pool might hold a better one still. */
  private boolean undecided(Iterable<Candidate> pool, Cost spent) {
    Cost bound = null;
    int forced = 0;
    for (int rule = 0; rule < Math.max(1, shared.size()); rule++) {
      Relaxation relaxation = relax(rule, pool);
      if (relaxation == null) {
        return false;
      }
      consider(relaxation.rest().hosts(), spent);
      // What each rule forces is owed whatever the others do, so those breaches add up.
      Cost beyondForced = relaxation.rest().cost().plusBreaches(-relaxation.forced());
      bound = bound == null || beyondForced.compareTo(bound) > 0 ? beyondForced : bound;
      forced += relaxation.forced();
      if (!worthFinding(spent.plus(bound).plusBreaches(forced))) {
        return false;
      }
    }
    return true;
  }

  private boolean worthFinding(Cost cost) {
    return best == null
        || cost.compareTo(steps < balanceSteps ? best.cost() : best.cost().withoutLoad()) < 0;
  }

  private @Nullable Relaxation relax(int rule, Iterable<Candidate> pool) {
    int start = chosen.size();
    int needed = size - start;
    var offers = new ArrayList<Offer>();
    int overCap = 0;
    for (Candidate host : pool) {
      if (forbidden(host, start)) {
        continue;
      }
      if (shared.isEmpty() || hasRoom(rule, host, chosen.size())) {
        offers.add(new Offer(host, host.cost));
        chosen.add(host);
        if (chosen.size() == size) {
          break;
        }
      } else if (overCap < needed && !shared.get(rule).strict()) {
        offers.add(new Offer(host, host.cost.plusBreaches(1)));
        overCap++;
      }
    }
    int forced = size - chosen.size();
    chosen.subList(start, chosen.size()).clear();
    if (offers.size() < needed) {
      return null;
    }
    offers.sort(Comparator.comparing(Offer::cost));
    var hosts = new ArrayList<Candidate>(needed);
    Cost cost = Cost.NONE;
    for (Offer offer : offers.subList(0, needed)) {
      hosts.add(offer.host());
      cost = cost.plus(offer.cost());
    }
    return new Relaxation(new Found(hosts, cost), forced);
  }

  /** Keeps the layout that ends with these hosts, if it is allowed and the cheapest so far. */
  private void consider(List<Candidate> rest, Cost spent) {
    int start = chosen.size();
    Cost cost = spent;
    for (Candidate host : rest) {
      int breaches = breachesAdded(host);
      if (breaches == FORBIDDEN) {
        break;
      }
      cost = cost.plus(host.cost).plusBreaches(breaches);
      chosen.add(host);
    }
    if (chosen.size() == size && (best == null || cost.compareTo(best.cost()) < 0)) {
      best = new Found(List.copyOf(chosen), cost);
    }
    chosen.subList(start, chosen.size()).clear();
  }

  private int breachesAdded(Candidate host) {
    int breaches = 0;
    for (int rule = 0; rule < shared.size(); rule++) {
      if (!hasRoom(rule, host, chosen.size())) {
        if (shared.get(rule).strict()) {
          return FORBIDDEN;
        }
        breaches++;
      }
    }
    return breaches;
  }

  /** Whether the first so many of the chosen hosts shut this one out. */
  private boolean forbidden(Candidate host, int settled) {
    for (int rule = 0; settled > 0 && rule < shared.size(); rule++) {
      if (shared.get(rule).strict() && !hasRoom(rule, host, settled)) {
        return true;
      }
    }
    return false;
  }

  private boolean hasRoom(int rule, Candidate host, int among) {
    int group = host.groups[rule];
    int held = 0;
    for (int i = 0; i < among; i++) {
      held += chosen.get(i).groups[rule] == group ? 1 : 0;
    }
    return group == Candidate.FREE || held < host.caps[rule];
  }
}
