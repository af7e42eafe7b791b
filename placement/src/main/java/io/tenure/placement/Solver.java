package io.tenure.placement;

import io.tenure.placement.Search.Found;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link Search} in three stages, each only if the one before leaves the answer open:
 * without branching; briefly over all hosts; and to the end over a {@link Shortlist}.
 *
 * <p>Among many hosts, once the rules have shown that they need branching, a {@link Sample} comes
 * first. Its answer stands if nothing but balance could be better.
 *
 * <p>The last stage starts with no shared rule, and adds those that its answers break. Rules that
 * clash are thus weighed over a few kinds of host, without the thousands of kinds that some
 * innocent rule about machines tells apart. If that stage runs out of work with no layout, a {@link
 * Wander} looks for one.
 */
final class Solver {
  private static final int BRIEF_STEPS = 60;
  private static final int SAMPLE_STEPS = 16;
  private static final int MANY_HOSTS = 100;

  /** Steps times hosts. Rules can pose puzzles that take years, and the caller leads a cluster. */
  private static final long MOST_WORK = 2_000_000;

  private static final long WANDERING_WORK = MOST_WORK / 8;

  private final List<SharedCap> shared;
  private long effort;
  private boolean outOfWork;
  private boolean wanderedInVain;
  private boolean tangled;

  Solver(List<SharedCap> shared) {
    this.shared = shared;
  }

  /** Whether a search has ended with neither a layout nor a proof that there is none. */
  boolean gaveUp() {
    return wanderedInVain;
  }

  long effort() {
    return effort;
  }

  /**
   * The best {@code size} of the candidates, or null if none meet the strict rules.
   *
   * @param present the layout to beat, so that one is never exchanged for a worse
   */
  @Nullable Found cheapest(Collection<Candidate> cheapestFirst, int size, List<Candidate> present) {
    var search = new Search(shared, size, cheapestFirst.size());
    search.consider(present);
    effort++;
    if (tangled && cheapestFirst.size() > MANY_HOSTS) {
      List<Candidate> sample = Sample.of(cheapestFirst, shared.size(), size);
      var quick = new Search(shared, size, sample.size());
      quick.consider(present);
      if (quick.open(sample)) {
        run(quick, sample, SAMPLE_STEPS);
      }
      quick.settleForBalance();
      if (!quick.open(sample)) {
        return quick.best();
      }
    }
    if (search.open(cheapestFirst)) {
      tangled = true;
      var pool = new ArrayList<>(cheapestFirst);
      if (!run(search, pool, BRIEF_STEPS) && search.open(pool) && !outOfWork) {
        addRulesAsNeeded(search, pool, size);
      }
      if (search.best() == null && outOfWork && !wanderedInVain) {
        wander(search, pool, size);
      }
    }
    return search.best();
  }

  /** Null unless these hosts meet the strict rules. */
  @Nullable Found price(List<Candidate> layout) {
    var search = new Search(shared, layout.size(), layout.size());
    search.consider(layout);
    return search.best();
  }

  private void addRulesAsNeeded(Search whole, List<Candidate> pool, int size) {
    Map<String, Candidate> byName = new HashMap<>();
    pool.forEach(host -> byName.put(host.site.name(), host));
    var heeded = new ArrayList<Integer>();
    Cost floor = Cost.NONE;
    while (true) {
      var part = new Search(heeded.stream().map(shared::get).toList(), size, pool.size());
      part.expectNoLessThan(floor);
      List<Candidate> seen = pool.stream().map(host -> host.seenBy(heeded)).toList();
      effort += pool.size() / 16;
      boolean finished = true;
      if (part.open(seen)) {
        List<Candidate> shortlist = Shortlist.of(seen, heeded.size(), size);
        finished = run(part, shortlist, MOST_WORK / shortlist.size());
      }
      Found found = part.best();
      if (found == null) {
        outOfWork = !finished;
        return;
      }
      List<Candidate> layout = found.hosts().stream().map(h -> byName.get(h.site.name())).toList();
      whole.consider(layout);
      floor = found.cost();
      Integer broken = coarsestBroken(layout, heeded, pool);
      if (broken == null || !whole.worthFinding(floor)) {
        return;
      }
      heeded.add(broken);
    }
  }

  private void wander(Search search, List<Candidate> pool, int size) {
    var wander = new Wander(shared, pool);
    List<Candidate> layout = wander.find(size, WANDERING_WORK / pool.size());
    effort += wander.steps();
    wanderedInVain = layout == null;
    if (layout != null) {
      search.consider(layout);
    }
  }

  private boolean run(Search search, List<Candidate> pool, long stepLimit) {
    boolean finished = search.branch(pool, stepLimit);
    effort += search.steps();
    return finished;
  }

  /** Of the unheeded rules whose caps the layout exceeds, the one with the fewest groups. */
  private @Nullable Integer coarsestBroken(
      List<Candidate> layout, List<Integer> heeded, List<Candidate> pool) {
    return IntStream.range(0, shared.size())
        .boxed()
        .filter(rule -> !heeded.contains(rule))
        .filter(rule -> layout.stream().anyMatch(host -> !host.fits(rule, without(layout, host))))
        .min(
            Comparator.comparingLong(
                rule -> pool.stream().mapToInt(h -> h.groups[rule]).distinct().count()))
        .orElse(null);
  }

  private static List<Candidate> without(List<Candidate> layout, Candidate host) {
    return layout.stream().filter(other -> !other.equals(host)).toList();
  }
}
