package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Repeats a step of a backup or restore while the group says what it is waiting for, or fails over.
 */
public final class Pending {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Duration PAUSE = Duration.ofMillis(500);

  /** Each try at a cluster that has just gone dark takes five seconds. */
  private static final Duration SILENCE = Duration.ofSeconds(8);

  private Pending() {}

  /** For a first step. Nothing is lost by giving up, so a silent cluster is soon named. */
  public static <T> T begin(Consumer<String> progress, Supplier<T> step) {
    return await(progress, SILENCE, step);
  }

  static <T> T await(Consumer<String> progress, Supplier<T> step) {
    return await(progress, PATIENCE, step);
  }

  private static <T> T await(Consumer<String> progress, Duration silence, Supplier<T> step) {
    long began = System.nanoTime();
    var ticker = new Ticker(progress);
    long heard = began;
    while (true) {
      try {
        return step.get();
      } catch (CommandFailure failure) {
        long now = System.nanoTime();
        if (failure.code() == ErrorCode.CHANGE_PENDING) {
          heard = now;
        } else if (!Backoff.isPassing(failure.code())) {
          throw failure;
        }
        if (now - began > PATIENCE.toNanos() || now - heard > silence.toNanos()) {
          throw failure;
        }
        ticker.accept(String.valueOf(failure.getMessage()));
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    }
  }
}
