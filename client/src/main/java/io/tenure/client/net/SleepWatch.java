package io.tenure.client.net;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.function.LongSupplier;

/**
 * Measures for how long the machine was suspended, which stops the monotonic clock but not the boot
 * clock. That one is slow to read, so it is read only when the wall clock has jumped, as it does at
 * every waking. A wall clock that is merely set changes nothing.
 */
final class SleepWatch {
  /** Far above the clocks' grain, and well within the tenth by which leases are outwaited. */
  private static final long TOLERANCE_NANOS = 50_000_000L;

  private static final File UPTIME = new File("/proc/uptime");

  private final LongSupplier monotonic;
  private final LongSupplier wall;
  private final LongSupplier boot;
  private final long firstBootLead;
  private volatile long wallLead;
  private volatile long sleptNanos;

  /** Each clock gives nanoseconds. */
  SleepWatch(LongSupplier monotonic, LongSupplier wall, LongSupplier boot) {
    this.monotonic = monotonic;
    this.wall = wall;
    this.boot = boot;
    wallLead = leadOf(wall);
    firstBootLead = leadOf(boot);
  }

  static SleepWatch ofThisMachine() {
    // Only Linux offers Java a boot clock. Elsewhere no sleep is seen.
    LongSupplier boot = UPTIME.canRead() ? SleepWatch::uptimeNanos : System::nanoTime;
    return new SleepWatch(System::nanoTime, () -> System.currentTimeMillis() * 1_000_000, boot);
  }

  /** All the sleep so far. From any thread. */
  long sleptNanos() {
    if (Math.abs(wall.getAsLong() - monotonic.getAsLong() - wallLead) > TOLERANCE_NANOS) {
      try {
        measure();
      } catch (UncheckedIOException outOfDescriptors) {
        // The jump is still there at the next call, which tries again.
      }
    }
    return sleptNanos;
  }

  private synchronized void measure() {
    long lead = leadOf(wall);
    long slept = leadOf(boot) - firstBootLead;
    if (slept - sleptNanos > TOLERANCE_NANOS / 2) {
      sleptNanos = slept;
    }
    // Last, so that a thread which sees no jump has seen its effect.
    wallLead = lead;
  }

  /** How far a clock is ahead. A thread that is held up between the two would misread it. */
  private long leadOf(LongSupplier clock) {
    while (true) {
      long before = monotonic.getAsLong();
      long reading = clock.getAsLong();
      if (monotonic.getAsLong() - before < TOLERANCE_NANOS / 5) {
        return reading - before;
      }
    }
  }

  private static long uptimeNanos() {
    try (var uptime = new FileInputStream(UPTIME)) {
      String text = new String(uptime.readAllBytes(), StandardCharsets.US_ASCII);
      return (long) (Double.parseDouble(text.substring(0, text.indexOf(' '))) * 1e9);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
