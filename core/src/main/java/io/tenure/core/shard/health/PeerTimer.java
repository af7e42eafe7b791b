package io.tenure.core.shard.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.port.Scheduler;
import io.tenure.core.wire.ShardMember;

/**
 * Times one peer's answers to this host's batches. It times one batch at a time, and one in a tick
 * at most, so that the evidence is the same at any load and costs next to nothing.
 */
public final class PeerTimer {
  /** So many bytes under way may double the time that an answer takes. */
  private static final long BYTES_THAT_DOUBLE = 256 << 10;

  /** A peer that labours answers promptly whenever it has caught up, so that is remembered. */
  private static final long RECENT_NANOS = SECONDS.toNanos(5);

  final ShardMember peer;
  final Timings timings = new Timings();
  private final Scheduler scheduler;
  private final Runnable onBusy;
  private int underWay;
  private int quietTicks;
  private boolean timing;
  private long timedBatch;
  private long timedAtNanos;
  private long timedBytes;
  private long unreadNanos;
  private long laboursUntilNanos;
  private boolean closed;

  PeerTimer(ShardMember peer, Scheduler scheduler, Runnable onBusy) {
    this.peer = peer;
    this.scheduler = scheduler;
    this.onBusy = onBusy;
    laboursUntilNanos = scheduler.nowNanos();
    timedAtNanos = laboursUntilNanos - Lateness.TICK_NANOS;
  }

  /**
   * A batch is sent for the first time.
   *
   * @param bytes of all the batches that are now under way
   * @param patient whether it may be kept waiting on purpose, so that its time shows nothing
   */
  public void sent(long batch, long bytes, boolean patient) {
    underWay++;
    if (!patient && !timing && scheduler.nowNanos() - timedAtNanos >= Lateness.TICK_NANOS) {
      timing = true;
      timedBatch = batch;
      timedAtNanos = scheduler.nowNanos();
      timedBytes = bytes;
    }
    onBusy.run();
  }

  /**
   * A batch is acknowledged.
   *
   * @param oldest whether no earlier one is unanswered. A stuck disk still answers reads
   */
  public void answered(long batch, boolean oldest) {
    if (oldest) {
      quietTicks = 0;
    }
    if (timing && batch == timedBatch) {
      long now = scheduler.nowNanos();
      long took = now - timedAtNanos;
      unreadNanos = took / (1 + timedBytes / BYTES_THAT_DOUBLE);
      timings.add(unreadNanos);
      if (took >= Lateness.QUIET_NANOS) {
        laboursUntilNanos = now + RECENT_NANOS;
      }
    }
    dropped(batch);
  }

  /** Nobody waits for the batch's answer any more. */
  public void dropped(long batch) {
    timing &= batch != timedBatch;
    if (--underWay == 0) {
      quietTicks = 0;
    }
  }

  /** The link is not used any more. */
  public void close() {
    closed = true;
  }

  boolean closed() {
    return closed;
  }

  boolean busy() {
    return underWay > 0;
  }

  /** Returns what the answer that was timed since the last tick took; 0 if there was none. */
  long tick() {
    quietTicks += busy() ? 1 : 0;
    long took = unreadNanos;
    unreadNanos = 0;
    return took;
  }

  /** For how long at least it has owed an answer. One that works through a queue is not quiet. */
  long quietNanos() {
    return Math.max(0, quietTicks - 1) * Lateness.TICK_NANOS;
  }

  /** The longest that it has lately taken, or is taking. */
  long longestNanos() {
    return Math.max(timings.longest(1), quietNanos());
  }

  long timedAtNanos() {
    return timedAtNanos;
  }

  /** Whether it has lately answered, but only after a long time. */
  boolean labours(long nowNanos) {
    return nowNanos - laboursUntilNanos < 0;
  }
}
