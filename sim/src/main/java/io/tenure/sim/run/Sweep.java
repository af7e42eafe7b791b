package io.tenure.sim.run;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Runs a range of seeds on several threads, and adds up what they found. */
public final class Sweep {
  private static final int SEEDS_LISTED = 12;

  /**
   * What a sweep found.
   *
   * @param failures by kind
   * @param probes by rare path
   */
  public record Summary(
      long seeds,
      long failed,
      long events,
      long calls,
      long simulatedSeconds,
      SortedMap<String, Kind> failures,
      SortedMap<String, Reach> probes) {

    public String describe() {
      var text = new StringBuilder("%-44s %9s %12s\n".formatted("PATH", "SEEDS", "TIMES"));
      probes.forEach(
          (name, reach) ->
              text.append("%-44s %9d %12d\n".formatted(name, reach.seeds(), reach.times())));
      failures.forEach(
          (name, kind) ->
              text.append(
                  "\nFAILED %s, %d times; seeds %s\n  %s\n"
                      .formatted(name, kind.count(), kind.seeds(), kind.example())));
      return text
          + "\n%d seeds, %d failed; %d events and %d calls in %d simulated seconds"
              .formatted(seeds, failed, events, calls, simulatedSeconds);
    }
  }

  /**
   * One kind of failure.
   *
   * @param seeds the lowest few
   * @param example the first line of the lowest seed's evidence
   */
  public record Kind(long count, List<Long> seeds, String example) {}

  /** In how many seeds a path was reached, and how often in all. */
  public record Reach(long seeds, long times) {}

  private final SortedMap<String, TreeMap<Long, String>> failures = new TreeMap<>();
  private final SortedMap<String, Reach> probes = new TreeMap<>();
  private long seeds;
  private long events;
  private long calls;
  private long simulatedMs;

  private Sweep() {}

  /**
   * Runs the seeds from {@code first} to {@code last}, both included.
   *
   * @param required seeds that do not choose all of these are skipped
   * @param progress told of each outcome, one at a time
   */
  public static Summary run(
      long first,
      long last,
      Set<Trouble> allowed,
      Set<Trouble> required,
      int threads,
      Consumer<Outcome> progress)
      throws InterruptedException {
    var sweep = new Sweep();
    var next = new AtomicLong(first);
    Callable<Long> worker =
        () -> {
          long seed = next.getAndIncrement();
          for (; seed <= last; seed = next.getAndIncrement()) {
            var run = new SeededRun(seed, allowed);
            if (run.plan().troubles().containsAll(required)) {
              sweep.add(run.run(), progress);
            }
          }
          return seed;
        };
    try (var pool = Executors.newFixedThreadPool(threads)) {
      for (Future<Long> finished : pool.invokeAll(Collections.nCopies(threads, worker))) {
        if (finished.state() == Future.State.FAILED) {
          throw new IllegalStateException("a run could not finish", finished.exceptionNow());
        }
      }
    }
    return sweep.summary();
  }

  private synchronized void add(Outcome outcome, Consumer<Outcome> progress) {
    seeds++;
    events += outcome.events();
    calls += outcome.calls();
    simulatedMs += outcome.simulatedMs();
    for (Map.Entry<String, Long> probe : outcome.probes().entrySet()) {
      probes.merge(
          probe.getKey(),
          new Reach(1, probe.getValue()),
          (sum, one) -> new Reach(sum.seeds() + 1, sum.times() + one.times()));
    }
    Outcome.Failure failure = outcome.failure();
    if (failure != null) {
      failures
          .computeIfAbsent(failure.kind(), first -> new TreeMap<>())
          .put(outcome.seed(), failure.headline());
    }
    progress.accept(outcome);
  }

  private synchronized Summary summary() {
    var kinds = new TreeMap<String, Kind>();
    failures.forEach(
        (name, bySeed) ->
            kinds.put(
                name,
                new Kind(
                    bySeed.size(),
                    bySeed.keySet().stream().limit(SEEDS_LISTED).toList(),
                    bySeed.firstEntry().getValue())));
    long failed = kinds.values().stream().mapToLong(Kind::count).sum();
    return new Summary(seeds, failed, events, calls, simulatedMs / 1000, kinds, probes);
  }
}
