package io.tenure.cli;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** For what real processes do in their own time. */
public final class Waiting {
  private static final Duration LIMIT = Duration.ofMinutes(1);

  private Waiting() {}

  /** Repeats the assertions until they hold, and throws their last failure if they never do. */
  public static void until(Runnable assertions) {
    long start = System.nanoTime();
    while (true) {
      try {
        assertions.run();
        return;
      } catch (AssertionError notYet) {
        if (System.nanoTime() - start > LIMIT.toNanos()) {
          throw notYet;
        }
        LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
      }
    }
  }
}
