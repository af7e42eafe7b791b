package io.tenure.core.shard.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.port.Scheduler;
import io.tenure.core.wire.ShardMember;

/** Times one peer's answers to this host's batches, for the {@link Lookout}. */
public final class PeerTimer {
  /** A peer that labours answers promptly whenever it has caught up, so that is remembered. */
  static final long REMEMBERED_NANOS = SECONDS.toNanos(5);

  /** A peer that is syncing says so about three times in this. */
  private static final long WORD_LAPSE_NANOS = MILLISECONDS.toNanos(750);

  /** So many bytes under way may double the time that an answer takes. */
  private static final long BYTES_THAT_DOUBLE = 256 << 10;

  /**
   * When a batch was first sent, and the bytes of all that were under way with it.
   *
   * @param syncs whether its answer waits for the peer's disk
   */
  public record Sent(long atNanos, long bytes, boolean syncs) {}

  final ShardMember peer;
  final Suspicion suspicion = new Suspicion();

  private final AnswerTimes timings = new AnswerTimes();
  private final Scheduler scheduler;
  private final Lookout lookout;
  private int underWay;
  private int quietTicks;

  /** Those of the quiet ticks that came before the peer's disk began its present write. */
  private int workedTicks;

  private long nextTimedNanos;
  private long syncedAtNanos;
  private long syncTookNanos;
  private long laboursUntilNanos;
  private long syncingUntilNanos;
  private boolean closed;

  PeerTimer(ShardMember peer, Scheduler scheduler, Lookout lookout) {
    this.peer = peer;
    this.scheduler = scheduler;
    this.lookout = lookout;
    laboursUntilNanos = scheduler.nowNanos();
    nextTimedNanos = laboursUntilNanos;
    syncingUntilNanos = laboursUntilNanos;
  }

  public Sent sent(long bytesUnderWay, boolean syncs) {
    underWay++;
    lookout.tickSoon();
    return new Sent(scheduler.nowNanos(), bytesUnderWay, syncs);
  }

  /**
   * A batch is acknowledged. It is evidence only if it was sent after the last such one had come
   * back, and a tick after that had left. So a pause counts once, and any load gives the same
   * count.
   *
   * @param oldest whether no earlier one is unanswered. A stuck disk still answers reads
   * @param markingNanos how long the peer waited for its mark, once the batch was in its log
   */
  public void answered(Sent batch, boolean oldest, long markingNanos) {
    if (oldest) {
      endQuiet();
    }
    dropped();
    if (!batch.syncs()) {
      // Beside such answers, any peer that has to sync would seem slow.
      return;
    }
    long now = scheduler.nowNanos();
    long took = now - batch.atNanos();
    scheduler.noteAnswer(took);
    syncedAtNanos = now;
    syncTookNanos = took;
    boolean evidence = batch.atNanos() - nextTimedNanos >= 0;
    if (evidence) {
      nextTimedNanos = batch.atNanos() + Math.max(took, Lateness.TICK_NANOS);
      timings.add(took);
    }
    if (took >= Lateness.QUIET_NANOS) {
      laboursUntilNanos = now + REMEMBERED_NANOS;
    }
    // A peer should not seem slow for being sent large states, nor for writing twice in a row.
    long charged = Math.max(0, took - markingNanos) / (1 + batch.bytes() / BYTES_THAT_DOUBLE);
    lookout.answered(this, charged, took, evidence);
  }

  /** The peer has the oldest batch, and its disk has been over its present write for so long. */
  public void stillSyncing(long stuckNanos) {
    syncingUntilNanos = scheduler.nowNanos() + WORD_LAPSE_NANOS;
    int worked = quietTicks - (int) Math.min(quietTicks, stuckNanos / Lateness.TICK_NANOS);
    workedTicks = Math.max(workedTicks, worked);
    if (workedTicks * Lateness.TICK_NANOS >= Lateness.QUIET_NANOS) {
      laboursUntilNanos = scheduler.nowNanos() + REMEMBERED_NANOS;
    }
  }

  /** For how long at least it has owed an answer, and its disk has not finished a write either. */
  public long stuckNanos() {
    return Math.max(0, quietNanos() - workedTicks * Lateness.TICK_NANOS);
  }

  /** Nobody waits for a batch's answer any more. */
  public void dropped() {
    if (--underWay == 0) {
      endQuiet();
    }
  }

  /** The link is not used any more. */
  public void close() {
    closed = true;
  }

  private void endQuiet() {
    quietTicks = 0;
    workedTicks = 0;
  }

  boolean closed() {
    return closed;
  }

  boolean busy() {
    return underWay > 0;
  }

  /** Whether it has just said that it waits for its disk. */
  boolean syncing() {
    return scheduler.nowNanos() - syncingUntilNanos < 0;
  }

  void tick() {
    quietTicks += busy() ? 1 : 0;
  }

  /** For how long at least it has owed an answer. One that works through a queue is not quiet. */
  long quietNanos() {
    return Math.max(0, quietTicks - 1) * Lateness.TICK_NANOS;
  }

  boolean isQuiet() {
    return quietNanos() >= Lateness.QUIET_NANOS;
  }

  /** The longest that it has lately taken over any batch, or is taking. */
  long longestNanos() {
    return Math.max(timings.longest(1), quietNanos());
  }

  /**
   * How long it has taken over a batch since then; 0 if it has had none. One that has yet to sync
   * any is charged with all of that time, since a wait that has just begun shows no quick disk.
   */
  long latestNanos(long sinceNanos) {
    if (syncTookNanos > 0 && syncedAtNanos - sinceNanos >= 0) {
      return Math.max(quietNanos(), syncTookNanos);
    }
    return quietNanos() > 0 ? scheduler.nowNanos() - sinceNanos : 0;
  }

  long lastTimedNanos() {
    return nextTimedNanos;
  }

  /** Whether it has lately answered or synced, but only after a long time. */
  boolean labours(long nowNanos) {
    return nowNanos - laboursUntilNanos < 0;
  }
}
