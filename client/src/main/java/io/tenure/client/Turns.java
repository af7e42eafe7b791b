package io.tenure.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs asynchronous work one piece at a time, in the order given, off the client's own thread. */
final class Turns {
  private final Executor steps;
  private CompletableFuture<?> last = CompletableFuture.completedFuture(null);

  Turns(Executor steps) {
    this.steps = steps;
  }

  <R extends @Nullable Object> CompletableFuture<R> take(Supplier<CompletableFuture<R>> work) {
    var result = new CompletableFuture<R>();
    run(standBehind(result), steps, work, result);
    return result.copy();
  }

  /** A turn in several at once. Such turns are in one order everywhere, so none awaits another. */
  static <R extends @Nullable Object> CompletableFuture<R> takeAll(
      List<Turns> all, Executor steps, Supplier<CompletableFuture<R>> work) {
    var result = new CompletableFuture<R>();
    CompletableFuture<?>[] ahead;
    synchronized (Turns.class) {
      ahead =
          all.stream().map(turns -> turns.standBehind(result)).toArray(CompletableFuture[]::new);
    }
    run(CompletableFuture.allOf(ahead), steps, work, result);
    return result.copy();
  }

  private synchronized CompletableFuture<?> standBehind(CompletableFuture<?> next) {
    CompletableFuture<?> ahead = last;
    last = next;
    return ahead;
  }

  private static <R extends @Nullable Object> void run(
      CompletableFuture<?> ahead,
      Executor steps,
      Supplier<CompletableFuture<R>> work,
      CompletableFuture<R> result) {
    var unused =
        ahead
            .handle((value, failure) -> work)
            .thenComposeAsync(Supplier::get, steps)
            .whenComplete(
                (value, failure) -> {
                  if (failure == null) {
                    result.complete(value);
                  } else {
                    result.completeExceptionally(failure);
                  }
                });
  }
}
