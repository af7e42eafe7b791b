package io.tenure.archive;

import java.time.Duration;
import java.util.function.LongSupplier;

/** However often gaps come or cuts fail, bases take the hosts' time only a tenth of the time. */
final class Rest {
  private static final int FACTOR = 10;

  /** The remainder of a longer step was spent waiting, which costs the hosts nothing. */
  private static final long LONGEST_STEP_NANOS = Duration.ofSeconds(1).toNanos();

  private final LongSupplier clockNanos;
  private long beganNanos;
  private long steppedNanos;
  private long workedNanos;

  Rest(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
    beginWork();
  }

  synchronized void beginWork() {
    beganNanos = clockNanos.getAsLong();
    steppedNanos = beganNanos;
    workedNanos = 0;
  }

  synchronized void noteStep() {
    long now = clockNanos.getAsLong();
    workedNanos += Math.min(now - steppedNanos, LONGEST_STEP_NANOS);
    steppedNanos = now;
  }

  synchronized boolean isOver() {
    return clockNanos.getAsLong() - beganNanos >= FACTOR * workedNanos;
  }
}
