package io.tenure.client;

import io.tenure.protocol.wire.Contents;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Updated;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/** Looks, changes and updates, and begins again at each conflict until its time is up. */
final class UpdateLoop {
  private static final long FIRST_BACKOFF_NANOS = 2_000_000L;
  private static final long MAX_BACKOFF_NANOS = 64_000_000L;

  private final Tenure tenure;
  private final ObjectName name;
  private final UnaryOperator<byte[]> change;
  private final Executor changes;
  private final long deadline;
  private final CompletableFuture<Updated> result = new CompletableFuture<>();
  private long backoffNanos = FIRST_BACKOFF_NANOS;

  /**
   * @param changes runs the application's function
   */
  UpdateLoop(
      Tenure tenure,
      ObjectName name,
      UnaryOperator<byte[]> change,
      Executor changes,
      Duration timeout) {
    this.tenure = tenure;
    this.name = name;
    this.change = change;
    this.changes = changes;
    deadline = System.nanoTime() + timeout.toNanos();
  }

  CompletableFuture<Updated> start() {
    round();
    return result;
  }

  private void round() {
    if (!result.isDone()) {
      var unused =
          tenure
              .lookAsync(name.className(), name.id())
              .thenComposeAsync(this::update, changes)
              .whenComplete(
                  (updated, thrown) -> {
                    if (thrown == null) {
                      result.complete(updated);
                    } else {
                      failed(thrown);
                    }
                  });
    }
  }

  private CompletableFuture<Updated> update(Contents seen) {
    byte[] next = change.apply(seen.getState().toByteArray());
    return result.isDone()
        ? result
        : tenure.updateAsync(name.className(), name.id(), seen.getTag(), next);
  }

  private void failed(Throwable thrown) {
    long delay = ThreadLocalRandom.current().nextLong(backoffNanos);
    backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
    if (thrown instanceof CompletionException
        && thrown.getCause() instanceof TenureException refused
        && refused.code() == ErrorCode.CONFLICT
        && deadline - System.nanoTime() > delay) {
      CompletableFuture.delayedExecutor(delay, TimeUnit.NANOSECONDS, Runnable::run)
          .execute(this::round);
    } else {
      result.completeExceptionally(thrown);
    }
  }
}
