package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.core.backup.Restores;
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

  /** Time for a host to restart. A cluster that cannot save for longer needs an operator. */
  private static final Duration UNABLE = Duration.ofSeconds(30);

  private Pending() {}

  /** For a first step. Nothing is lost by giving up, so a silent cluster is soon named. */
  public static <T> T begin(Consumer<String> progress, Supplier<T> step) {
    return await(progress, SILENCE, UNABLE, step);
  }

  static <T> T await(Consumer<String> progress, Supplier<T> step) {
    return await(progress, PATIENCE, PATIENCE, step);
  }

  private static <T> T await(
      Consumer<String> progress, Duration silence, Duration unable, Supplier<T> step) {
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
        String why = String.valueOf(failure.getMessage());
        Duration patience = why.contains(Restores.CANNOT_SAVE) ? unable : PATIENCE;
        if (now - began > patience.toNanos() || now - heard > silence.toNanos()) {
          throw failure;
        }
        ticker.accept(why);
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    }
  }
}
