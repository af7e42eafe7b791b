package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Waits out a failover or a busy spell: about fifteen seconds in all, in growing steps. */
public final class Backoff {
  private static final int TRIES = 9;

  private int failures;

  public static boolean isPassing(@Nullable ErrorCode code) {
    return code == ErrorCode.UNAVAILABLE
        || code == ErrorCode.OVERLOADED
        || code == ErrorCode.UNKNOWN;
  }

  static <T> T retrying(Supplier<T> call) {
    var backoff = new Backoff();
    while (true) {
      try {
        return call.get();
      } catch (CommandFailure failure) {
        if (!isPassing(failure.code()) || !backoff.pause()) {
          throw failure;
        }
      }
    }
  }

  /** False, at once, when it is time to give up. */
  boolean pause() {
    if (++failures >= TRIES) {
      return false;
    }
    long ms = 40L << failures;
    LockSupport.parkNanos(
        Duration.ofMillis(ThreadLocalRandom.current().nextLong(ms / 2, ms)).toNanos());
    return true;
  }
}
