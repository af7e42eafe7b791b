package io.tenure.client;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * The mints under way. If the application gives one up, nobody learns the id, so only this client
 * can delete the object.
 */
final class Mints {
  private final Bridge bridge;
  private final Set<Mint> open = ConcurrentHashMap.newKeySet();

  /** The application's future, and the end of all work for it. */
  private record Mint(CompletableFuture<Owned> told, CompletableFuture<?> work) {}

  Mints(Bridge bridge) {
    this.bridge = bridge;
  }

  CompletableFuture<Owned> start(Function<Callback<Holding>, Runnable> mint) {
    var withdraw = new CompletableFuture<Runnable>();
    var told = new CompletableFuture<Owned>();
    CompletableFuture<?> work =
        bridge
            .<Holding, Owned>call(
                done -> withdraw.complete(mint.apply(done)), holding -> new Owned(bridge, holding))
            .whenComplete(
                (owned, failure) -> {
                  if (failure != null) {
                    told.completeExceptionally(failure);
                  }
                })
            .thenCompose(
                owned ->
                    told.complete(owned)
                        ? CompletableFuture.completedFuture(null)
                        : owned.deleteAsync());
    var started = new Mint(told, work);
    open.add(started);
    var unused = work.whenComplete((done, failure) -> open.remove(started));
    var unusedToo =
        told.whenComplete(
            (owned, failure) -> {
              if (owned == null) {
                bridge.tryRun(() -> withdraw.getNow(() -> {}).run());
              }
            });
    return told;
  }

  /** Runs once the mints that were given up have been undone, or have run out of time. */
  void afterDeletions(Runnable next) {
    var unused =
        CompletableFuture.allOf(
                open.stream()
                    .filter(mint -> mint.told().isDone())
                    .map(Mint::work)
                    .toArray(CompletableFuture[]::new))
            .whenComplete((done, failure) -> next.run());
  }
}
