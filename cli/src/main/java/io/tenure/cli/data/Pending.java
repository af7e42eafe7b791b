package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Repeats a step of a backup or restore while the group says what it is waiting for. */
final class Pending {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Duration PAUSE = Duration.ofMillis(500);

  private Pending() {}

  static <T> T await(Consumer<String> progress, Supplier<T> step) {
    long began = System.nanoTime();
    var ticker = new Ticker(progress);
    while (true) {
      try {
        return Backoff.retrying(step);
      } catch (CommandFailure failure) {
        if (failure.code() != ErrorCode.CHANGE_PENDING
            || System.nanoTime() - began > PATIENCE.toNanos()) {
          throw failure;
        }
        ticker.accept(String.valueOf(failure.getMessage()));
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    }
  }
}
