package io.tenure.protocol;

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
public final class SleepWatch {
  /** Far above the clocks' grain, and well within the tenth by which leases are outwaited. */
  private static final long TOLERANCE_NANOS = 50_000_000L;

  private static final File UPTIME = new File("/proc/uptime");

  private final LongSupplier monotonic;
  private final LongSupplier wall;
  private final LongSupplier boot;
  private long bootLead;
  private volatile long wallLead;
  private volatile long sleptNanos;

  /** Each clock gives nanoseconds. */
  public SleepWatch(LongSupplier monotonic, LongSupplier wall, LongSupplier boot) {
    this.monotonic = monotonic;
    this.wall = wall;
    this.boot = boot;
    wallLead = leadOf(wall);
    bootLead = leadOf(boot);
  }

  /**
   * Only Linux offers Java 17 a boot clock. Elsewhere, and in a sandbox whose uptime follows the
   * wall clock, a wall clock that is set ahead counts as sleep. That is safe only for one who holds
   * leases and waits none out.
   */
  public static SleepWatch forOwner() {
    LongSupplier boot = UPTIME.canRead() ? SleepWatch::uptimeNanos : SleepWatch::wallNanos;
    return new SleepWatch(System::nanoTime, SleepWatch::wallNanos, boot);
  }

  /** The monotonic clock, with the sleep added. From any thread. */
  public long nowNanos() {
    long now = monotonic.getAsLong();
    return now + sleptBy(now);
  }

  /** All the sleep so far. From any thread. */
  public long sleptNanos() {
    return sleptBy(monotonic.getAsLong());
  }

  private long sleptBy(long now) {
    if (Math.abs(wall.getAsLong() - now - wallLead) > TOLERANCE_NANOS) {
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
    long gained = leadOf(boot) - bootLead;
    if (Math.abs(gained) > TOLERANCE_NANOS / 2) {
      bootLead += gained;
      sleptNanos = sleptNanos + Math.max(gained, 0);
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

  private static long wallNanos() {
    return System.currentTimeMillis() * 1_000_000;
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
