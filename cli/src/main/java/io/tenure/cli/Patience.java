package io.tenure.cli;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One deadline for a series of things that can only be polled for. */
public final class Patience {
  private static final long FIRST_GAP_NANOS = 5_000_000;
  private static final long LONGEST_GAP_NANOS = 1_000_000_000;

  private final Duration limit;
  private volatile long startNanos = System.nanoTime();

  public Patience(Duration limit) {
    this.limit = limit;
  }

  /** Negative once the deadline has passed. */
  public Duration left() {
    return limit.minusNanos(System.nanoTime() - startNanos);
  }

  /** Gives the next step the whole limit. */
  public void restart() {
    startNanos = System.nanoTime();
  }

  /** Asks until there is no obstacle. The last one is the reason given for failing. */
  public void await(Supplier<@Nullable String> obstacle) {
    long gap = FIRST_GAP_NANOS;
    for (String found = obstacle.get(); found != null; found = obstacle.get()) {
      if (left().isNegative()) {
        throw CommandFailure.refused("gave up after " + limit.toSeconds() + " s: " + found);
      }
      LockSupport.parkNanos(gap);
      gap = Math.min(gap + gap / 8, LONGEST_GAP_NANOS);
    }
  }
}
