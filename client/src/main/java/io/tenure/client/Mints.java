package io.tenure.client;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * The mints under way. If the application gives one up, nobody learns the id, so only this client
 * can delete the object.
 */
final class Mints {
  private final Bridge bridge;

  /** From the application's future to the end of all work for it. */
  private final Map<CompletableFuture<Owned>, CompletableFuture<?>> open =
      new ConcurrentHashMap<>();

  Mints(Bridge bridge) {
    this.bridge = bridge;
  }

  CompletableFuture<Owned> start(Consumer<Callback<Holding>> mint) {
    var told = new CompletableFuture<Owned>();
    CompletableFuture<?> work =
        bridge
            .call(mint, holding -> new Owned(bridge, holding))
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
    open.put(told, work);
    var unused = work.whenComplete((done, failure) -> open.remove(told));
    return told;
  }

  /** Runs once the mints that were given up have been undone, or have run out of time. */
  void afterDeletions(Runnable next) {
    var unused =
        CompletableFuture.allOf(
                open.entrySet().stream()
                    .filter(mint -> mint.getKey().isDone())
                    .map(Map.Entry::getValue)
                    .toArray(CompletableFuture[]::new))
            .whenComplete((done, failure) -> next.run());
  }
}
