package io.tenure.core.shard.replication;

import io.tenure.core.port.Scheduler;
import java.time.Duration;

/**
 * The changes that one host has yet to sync for this host's primaries, and how long it will take
 * over them. Only a host that answers slowly has a wait. One that has fallen silent will be
 * replaced, and its changes then commit all at once.
 */
final class Arrears {
  /** An entry costs about as much as so many bytes of it do. */
  private static final int ENTRY_BYTES = 2 << 10;

  /** So much is always allowed, or a host that is slow to sync anything would be sent nothing. */
  private static final long TRIFLE = 32 * ENTRY_BYTES;

  /** So much goes in one batch and one sync, however long the host was kept from running. */
  private static final long ONE_SYNC = 1 << 20;

  /** A host is slow once its answers have been this late for this long. A lone pause is not. */
  private static final long LATE_NANOS = Duration.ofMillis(100).toNanos();

  /** A slow host answers promptly whenever it has caught up, and must not then be flooded. */
  private static final long MEMORY_NANOS = Duration.ofSeconds(5).toNanos();

  /**
   * Work that the host was asked to sync in one go, and what it had cleared by its last answer.
   *
   * @param alone whether there was no queue for it to wait in
   */
  record Lot(long work, long sinceNanos, long cleared, long clearedAtNanos, boolean alone) {}

  private final Scheduler scheduler;
  private final Clearings clearings = new Clearings();
  private long owed;
  private long cleared;
  private long clearedAtNanos;

  /** The best pace since {@link #periodNanos}, and in the period before. */
  private double best = Double.MAX_VALUE;

  private double bestBefore = Double.MAX_VALUE;
  private long periodNanos;

  /** How much work the last pace was taken from. */
  private long sampleWork;

  /** The most work in one change since nothing was owed. */
  private long largest;

  /** How long the last lot took that met no queue. Refusing work would not shorten that. */
  private long latencyNanos;

  private boolean late;
  private long lateSinceNanos;
  private long slowUntilNanos;

  Arrears(Scheduler scheduler) {
    this.scheduler = scheduler;
    slowUntilNanos = scheduler.nowNanos();
    periodNanos = slowUntilNanos;
  }

  static long workOf(int changeBytes) {
    return (long) ENTRY_BYTES + changeBytes;
  }

  void owe(long work) {
    if (owed == 0) {
      clearedAtNanos = scheduler.nowNanos();
      largest = 0;
    }
    largest = Math.max(largest, work);
    owed += work;
  }

  /** Nobody waits for this work any more. */
  void forgive(long work) {
    owed -= work;
  }

  Lot begin(long work) {
    return new Lot(work, scheduler.nowNanos(), cleared, clearedAtNanos, owed <= TRIFLE);
  }

  /** The pace is taken from answer to answer, since one sync may clear many lots. */
  void clear(Lot lot) {
    if (lot.work() == 0) {
      return;
    }
    long now = scheduler.nowNanos();
    // Less than a trifle takes as long as a trifle does: its time is all latency.
    clearings.add(Math.max(TRIFLE, lot.work()), now - clearedAtNanos);
    cleared += lot.work();
    clearedAtNanos = now;
    sampleWork = cleared - lot.cleared();
    double nanosPerWork = (double) (now - lot.clearedAtNanos()) / Math.max(TRIFLE, sampleWork);
    if (now - periodNanos >= MEMORY_NANOS) {
      bestBefore = best;
      best = Double.MAX_VALUE;
      periodNanos = now;
    }
    best = Math.min(best, nanosPerWork);
    if (lot.alone()) {
      latencyNanos = now - lot.sinceNanos();
    }
    if (!late) {
      lateSinceNanos = now;
    }
    late = now - lot.sinceNanos() >= LATE_NANOS;
    if (staysLate(now) && owed > TRIFLE) {
      slowUntilNanos = now + MEMORY_NANOS;
    }
    owed -= lot.work();
  }

  /** Whether the host has lately had more work than it could keep up with. */
  boolean slow() {
    long now = scheduler.nowNanos();
    return (owed > TRIFLE && staysLate(now)) || now - slowUntilNanos < 0;
  }

  /** How long a further change would wait behind others; zero unless the host is slow. */
  long waitNanos() {
    // The pace of small changes says nothing about one large state, which is no queue either.
    long queued = largest > sampleWork ? owed - largest : owed;
    if (queued <= TRIFLE || !slow()) {
      return 0;
    }
    // A host that only stands still now and then has quick answers too. Refusing spares it nothing.
    long nanos =
        queued <= ONE_SYNC
            ? (long) (queued * Math.min(best, bestBefore))
            : clearings.nanosFor(queued);
    // With no queue at all, a change may wait for one batch to land and then for its own.
    return Math.max(0, nanos - 2 * latencyNanos);
  }

  private boolean staysLate(long now) {
    return late && now - lateSinceNanos >= LATE_NANOS;
  }
}
