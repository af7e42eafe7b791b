package io.tenure.peers.common;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Closed-loop load: each lane has its own keys, and starts a cycle when its last one ends. */
final class Load {
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  /** A prime, so that multiplying by it scatters the keys without a repeat. */
  private static final long SCATTER = 2_147_483_647;

  private final Cycles cycles;
  private final int keys;
  private final int batch;
  private final int lanes;
  private final Histogram activationMicros = new ConcurrentHistogram(PATIENCE.toNanos() / 1000, 3);

  Load(Cycles cycles, int keys, int batch, int lanes) {
    this.cycles = cycles;
    this.keys = keys;
    this.batch = batch;
    this.lanes = Math.min(lanes, batches());
  }

  /** One value for each call, whatever its batch. */
  Histogram activationMicros() {
    return activationMicros;
  }

  void runOnEveryKey() throws InterruptedException, ExecutionException, TimeoutException {
    run(turn -> turn < batches(), PATIENCE);
  }

  void runFor(Duration span) throws InterruptedException, ExecutionException, TimeoutException {
    long began = System.nanoTime();
    run(_ -> System.nanoTime() - began < span.toNanos(), span.plus(PATIENCE));
  }

  private void run(IntPredicate goesOn, Duration limit)
      throws InterruptedException, ExecutionException, TimeoutException {
    var ends = new CompletableFuture<?>[lanes];
    for (int lane = 0; lane < lanes; lane++) {
      ends[lane] = new CompletableFuture<>();
      take(lane, goesOn, ends[lane]);
    }
    CompletableFuture.allOf(ends).get(limit.toSeconds(), TimeUnit.SECONDS);
  }

  private void take(int turn, IntPredicate goesOn, CompletableFuture<?> end) {
    if (!goesOn.test(turn)) {
      end.complete(null);
      return;
    }
    int number = turn < batches() ? turn : turn % lanes;
    var _ =
        cycles
            .run(keysOf(number), nanos -> activationMicros.recordValue(nanos / 1000))
            .thenRun(() -> take(number + lanes, goesOn, end))
            .exceptionally(
                failure -> {
                  end.completeExceptionally(failure);
                  return null;
                });
  }

  private int batches() {
    return keys / batch;
  }

  private int[] keysOf(int number) {
    return IntStream.range(number * batch, (number + 1) * batch)
        .map(i -> (int) (i * SCATTER % keys))
        .toArray();
  }
}
