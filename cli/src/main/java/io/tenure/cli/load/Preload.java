package io.tenure.cli.load;

import io.tenure.cli.CommandFailure;
import io.tenure.client.Callback;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.Empty;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Brings one pool's objects into being and home, many at a time. It overwrites nothing. */
final class Preload {
  private static final int TRIES = 5;
  private static final long PAUSE_NANOS = 500_000_000L;

  /** Creating a name waits for other regions, so it takes many at once to fill a cluster. */
  private static final int MOST_AT_ONCE = 2_048;

  private static final int FEWEST_AT_ONCE = 32;

  /** So many at a time go by shard, so that their calls share packets and syncs. */
  private static final int SORTED_TOGETHER = 16 << 10;

  /** Longer than any round trip, so an object that takes longer has been standing in queues. */
  private static final long PROMPT_NANOS = 600_000_000L;

  private final Site site;
  private final Region.Pool pool;
  private final boolean creates;
  private final BiConsumer<Holding, Callback<Empty>> lastStep;
  private final LongAdder progress;
  private final CompletableFuture<Boolean> finished = new CompletableFuture<>();
  private final Queue<String> sorted = new ArrayDeque<>();
  private double window = FEWEST_AT_ONCE;
  private int next;
  private int loaded;

  private Preload(
      Site site,
      Region.Pool pool,
      int skipped,
      boolean creates,
      LongAdder progress,
      BiConsumer<Holding, Callback<Empty>> lastStep) {
    this.site = site;
    this.pool = pool;
    this.creates = creates;
    this.progress = progress;
    this.lastStep = lastStep;
    next = loaded = skipped;
    progress.add(skipped);
  }

  /** Leaves each object free. Those that a workload of {@code existing} objects has are skipped. */
  static CompletableFuture<Boolean> create(
      Site site, Region.Pool pool, long existing, LongAdder progress) {
    return new Preload(site, pool, site.count(pool, existing), true, progress, Holding::release)
        .start();
  }

  /** Fails unless each object is there already, with a state that a run wrote. */
  static CompletableFuture<Boolean> readBack(Site site, Region.Pool pool, LongAdder progress) {
    return new Preload(site, pool, 0, false, progress, Holding::release).start();
  }

  /** Leaves each resident held, until its client closes. */
  static CompletableFuture<Boolean> holdResidents(Site site, LongAdder progress) {
    BiConsumer<Holding, Callback<Empty>> keep =
        (holding, then) -> {
          site.keep(holding);
          then.done(Empty.getDefaultInstance());
        };
    return new Preload(site, Region.Pool.RESIDENT, 0, true, progress, keep).start();
  }

  private CompletableFuture<Boolean> start() {
    if (loaded == site.count(pool)) {
      finished.complete(true);
    }
    loadMore();
    return finished;
  }

  private void loadMore() {
    while (next - loaded < window && next < site.count(pool) && !finished.isDone()) {
      load(nextId(), site.loop.nowNanos(), TRIES);
    }
  }

  private String nextId() {
    if (sorted.isEmpty()) {
      // Or every thread would begin at the same shard.
      long turn = site.loop.random().nextLong(1L << Integer.SIZE);
      IntStream.range(next, site.count(pool))
          .limit(SORTED_TOGETHER)
          .mapToObj(position -> site.id(pool, position))
          .map(id -> Map.entry(Ids.hash(id) ^ turn, id))
          .sorted(Map.Entry.comparingByKey())
          .forEach(entry -> sorted.add(entry.getValue()));
    }
    next++;
    return sorted.remove();
  }

  private void load(String id, long began, int triesLeft) {
    int loadedBefore = loaded;
    Consumer<Failure> again =
        failure -> {
          if (triesLeft > 1 && failure.getCode() != ErrorCode.INVALID) {
            // A group that is loading others meanwhile is only busy, and is asked for less.
            int tries =
                loaded > loadedBefore && failure.getCode() == ErrorCode.OVERLOADED
                    ? triesLeft
                    : triesLeft - 1;
            window = Math.max(FEWEST_AT_ONCE, window - 1);
            site.loop.after(PAUSE_NANOS, () -> load(id, began, tries));
          } else {
            String what = creates ? "preloaded" : "read back";
            fail(
                id,
                "cannot be %s: %s: %s".formatted(what, failure.getCode(), failure.getMessage()));
          }
        };
    site.servers
        .any()
        .activate(
            site.workload.inventoryClass,
            id,
            creates ? Claim.WAIT.orCreate() : Claim.WAIT,
            Callback.of(holding -> fill(holding, began, again), again));
  }

  private void fill(Holding holding, long began, Consumer<Failure> again) {
    long version = holding.contents().getVersion();
    if (!States.genuine(holding.id(), version, holding.contents().getState())) {
      fail(
          holding.id(),
          "has a state that `load` did not write; give the workload classes of its own");
    } else if (version > 0) {
      settle(holding, began, again);
    } else if (!creates) {
      fail(holding.id(), "has no state");
    } else {
      holding.write(
          States.make(holding.id(), 1, site.draws.inventoryBytes(), site.draws.random()),
          Callback.of(
              written -> settle(holding, began, again),
              failure -> site.release(holding, released -> again.accept(failure))));
    }
  }

  private void fail(String id, String why) {
    finished.completeExceptionally(
        CommandFailure.refused(site.workload.inventoryClass + "/" + id + " " + why));
  }

  private void settle(Holding holding, long began, Consumer<Failure> again) {
    lastStep.accept(holding, Callback.of(done -> counted(began), again));
  }

  private void counted(long began) {
    progress.increment();
    if (++loaded == site.count(pool)) {
      finished.complete(true);
    }
    window += site.loop.nowNanos() - began < PROMPT_NANOS ? 0.25 : -0.5;
    window = Math.clamp(window, FEWEST_AT_ONCE, MOST_AT_ONCE);
    loadMore();
  }
}
