package io.tenure.core.work;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Spreads what a host hands over evenly, while game servers at either end could feel it. They feel
 * its fastest seconds, and gain nothing if it ends before a retired cluster's owners have had their
 * minute (journal/handover-timetable.md).
 */
public final class Timetable {
  /** Leaves time to tell the group within that minute. */
  private static final long SPAN_NANOS = Duration.ofSeconds(48).toNanos();

  /** Work that has been held up for so long goes as fast as the hosts' shares allow. */
  private static final long OVERDUE_NANOS = Duration.ofSeconds(70).toNanos();

  /** A first handover runs code that Java has yet to compile, at several times its later cost. */
  private static final double WARMING_NANOS = Duration.ofSeconds(8).toNanos();

  private static final double COLD_SHARE = 0.2;

  /** A whole cluster sends no less, so a small handover is soon over. One host can take that. */
  private static final double LEAST_BYTES_PER_NANO = 8e6 / 1e9;

  /** A step's messages and syncs are dear, and a client may wait behind its bytes. */
  private static final long STEP_NANOS = Duration.ofMillis(5).toNanos();

  private static final int LEAST_STEP_BYTES = 48 << 10;
  private static final int MOST_STEP_BYTES = 256 << 10;

  /** So much lateness is made up for. More would be a burst. */
  private static final long SLACK_NANOS = Duration.ofMillis(20).toNanos();

  private static final long HEARSAY_NANOS = Duration.ofSeconds(10).toNanos();

  private final LongSupplier clock;
  private final BooleanSupplier hasClients;
  private double bytesPerNano = LEAST_BYTES_PER_NANO;
  private long beganNanos;
  private long endNanos;
  private long nextNanos;
  private long feltAfarUntilNanos;
  private long keptAfarUntilNanos;

  Timetable(LongSupplier clock, BooleanSupplier hasClients) {
    this.clock = clock;
    this.hasClients = hasClients;
    endNanos = clock.getAsLong();
    beganNanos = endNanos;
    nextNanos = endNanos;
    feltAfarUntilNanos = endNanos;
    keptAfarUntilNanos = endNanos;
  }

  /** One that holds nothing back. */
  public static Timetable none() {
    return new Timetable(() -> 0, () -> false);
  }

  /**
   * Adds work, which slows none that is under way.
   *
   * @param bytes at most so many will be read and sent
   * @param share how much of its cluster's work that is
   */
  public void add(long bytes, double share) {
    long now = clock.getAsLong();
    double needed = Math.max((double) bytes / SPAN_NANOS, LEAST_BYTES_PER_NANO * share);
    if (endNanos - now <= 0) {
      beganNanos = now;
      bytesPerNano = 0;
    }
    bytesPerNano += needed;
    endNanos = now + OVERDUE_NANOS;
  }

  /** A receiver has said that it has clients. */
  public void noteClientsAfar() {
    feltAfarUntilNanos = clock.getAsLong() + HEARSAY_NANOS;
  }

  /** A sender has said that its own {@link #isKept}. */
  public void noteKeptAfar() {
    keptAfarUntilNanos = clock.getAsLong() + HEARSAY_NANOS;
  }

  /** Whether it holds this host's sending back. */
  public boolean isKept() {
    return isFelt() && endNanos - clock.getAsLong() > 0;
  }

  boolean isKeptAtEitherEnd() {
    return isKept() || keptAfarUntilNanos - clock.getAsLong() > 0;
  }

  /** How much one step should move. */
  public int stepBytes() {
    return isFelt()
        ? Math.clamp((long) (rate() * STEP_NANOS), LEAST_STEP_BYTES, MOST_STEP_BYTES)
        : MOST_STEP_BYTES;
  }

  /** Notes a step, and gives how long to wait before the next. */
  public long restAfter(long bytes) {
    long now = clock.getAsLong();
    long takesNanos = isKept() ? (long) (bytes / rate()) : 0;
    nextNanos = now + Math.clamp(nextNanos - now, -SLACK_NANOS, 0) + takesNanos;
    return Math.max(0, nextNanos - now);
  }

  private double rate() {
    return bytesPerNano
        * Math.min(1, COLD_SHARE + (clock.getAsLong() - beganNanos) / WARMING_NANOS);
  }

  private boolean isFelt() {
    return hasClients.getAsBoolean() || feltAfarUntilNanos - clock.getAsLong() > 0;
  }
}
