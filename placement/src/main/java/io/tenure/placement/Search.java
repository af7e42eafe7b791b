package io.tenure.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cheapest layout, by branch and bound.
 *
 * <p>Under any one shared rule, taking the cheapest hosts first is exact. That gives a bound for
 * each rule, and usually the answer too: when one rule's layout suits the rest, nothing is cheaper.
 *
 * <p>Only the caller's limit ends the search for a first layout. That for a better one is given up:
 * soon if only balance is at stake, which the {@link Balancer} mends anyway, and otherwise only
 * when many rules are so tangled that the proof could take hours.
 */
final class Search {
  /** Hosts and what they cost together. */
  record Found(List<Candidate> hosts, Cost cost) {}

  /**
   * The cheapest way to finish under one rule.
   *
   * @param forced the breaches of that rule that no way of finishing avoids
   */
  private record Relaxation(Found rest, int forced) {}

  private record Offer(Candidate host, Cost cost) {}

  private static final int FORBIDDEN = -1;
  // Steps times hosts, as a step costs more with more hosts. Both are exact on a few dozen.
  private static final int BALANCE_WORK = 100_000;
  private static final int IMPROVING_WORK = 2_000_000;

  private final List<SharedCap> shared;
  private final int size;
  private final int hostCount;
  private final List<Candidate> chosen = new ArrayList<>();
  private Cost floor = Cost.NONE;
  private @Nullable Found best;
  private long steps;
  private long stepLimit;
  private boolean anyBalance;

  Search(List<SharedCap> shared, int size, int hostCount) {
    this.shared = shared;
    this.size = size;
    this.hostCount = hostCount;
  }

  @Nullable Found best() {
    return best;
  }

  long steps() {
    return steps;
  }

  /** Lets the search end as soon as it has a layout this cheap. */
  void expectNoLessThan(Cost least) {
    floor = least;
  }

  /** From now on a layout is not worth finding merely for being on lighter hosts. */
  void settleForBalance() {
    anyBalance = true;
  }

  void consider(List<Candidate> layout) {
    if (layout.size() == size) {
      finishWith(layout, Cost.NONE);
    }
  }

  /**
   * Does what can be done without branching; false if that settles it. Hosts come cheapest first.
   */
  boolean open(Iterable<Candidate> pool) {
    return undecided(pool, Cost.NONE);
  }

  /** Returns false if it stopped at the limit. */
  boolean branch(List<Candidate> pool, long limit) {
    stepLimit = limit;
    descend(pool, Cost.NONE);
    return steps < limit;
  }

  private void descend(List<Candidate> pool, Cost spent) {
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
        finishWith(List.of(), cost);
      } else {
        descend(pool.subList(i + 1, pool.size()), cost);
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
      finishWith(relaxation.rest().hosts(), spent);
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

  boolean worthFinding(Cost cost) {
    if (best == null) {
      return true;
    }
    long work = steps * hostCount;
    Cost target = work < BALANCE_WORK && !anyBalance ? best.cost() : best.cost().withoutLoad();
    return work < IMPROVING_WORK && cost.compareTo(target) < 0 && floor.compareTo(target) < 0;
  }

  private @Nullable Relaxation relax(int rule, Iterable<Candidate> pool) {
    int start = chosen.size();
    int needed = size - start;
    List<Candidate> settled = List.copyOf(chosen);
    var offers = new ArrayList<Offer>();
    int overCap = 0;
    for (Candidate host : pool) {
      if (forbidden(host, settled)) {
        continue;
      }
      if (shared.isEmpty() || host.fits(rule, chosen)) {
        offers.add(new Offer(host, host.cost));
        chosen.add(host);
        if (chosen.size() == size) {
          break;
        }
      } else if (overCap < needed && !shared.get(rule).strict()) {
        offers.add(new Offer(host, host.cost.plusBreaches(shared.get(rule).weight())));
        overCap++;
      }
    }
    int forced = shared.isEmpty() ? 0 : (size - chosen.size()) * shared.get(rule).weight();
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
  private void finishWith(List<Candidate> rest, Cost spent) {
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
      if (!host.fits(rule, chosen)) {
        if (shared.get(rule).strict()) {
          return FORBIDDEN;
        }
        breaches += shared.get(rule).weight();
      }
    }
    return breaches;
  }

  private boolean forbidden(Candidate host, List<Candidate> settled) {
    for (int rule = 0; !settled.isEmpty() && rule < shared.size(); rule++) {
      if (shared.get(rule).strict() && !host.fits(rule, settled)) {
        return true;
      }
    }
    return false;
  }
}
