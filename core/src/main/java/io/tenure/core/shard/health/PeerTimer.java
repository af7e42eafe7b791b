package io.tenure.core.shard.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.port.Scheduler;
import io.tenure.core.wire.ShardMember;

/** Times one peer's answers to this host's batches, for the {@link Lookout}. */
public final class PeerTimer {
  /** A peer that labours answers promptly whenever it has caught up, so that is remembered. */
  private static final long REMEMBERED_NANOS = SECONDS.toNanos(5);

  final ShardMember peer;

  /** Patient batches are kept waiting on purpose, so they are compared only with their like. */
  private final Stopwatch patient;

  private final Stopwatch hurried;
  private final Timings plain = new Timings();
  private final Scheduler scheduler;
  private final Runnable onBusy;
  private int underWay;
  private int quietTicks;
  private long laboursUntilNanos;
  private boolean closed;

  PeerTimer(ShardMember peer, Scheduler scheduler, Runnable onBusy) {
    this.peer = peer;
    this.scheduler = scheduler;
    this.onBusy = onBusy;
    laboursUntilNanos = scheduler.nowNanos();
    patient = new Stopwatch(laboursUntilNanos);
    hurried = new Stopwatch(laboursUntilNanos);
  }

  /**
   * A batch is sent for the first time.
   *
   * @param bytes of all the batches that are now under way
   */
  public void sent(long batch, long bytes, boolean isPatient) {
    underWay++;
    stopwatch(isPatient).sent(batch, bytes, scheduler.nowNanos());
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
    long now = scheduler.nowNanos();
    long took = hurried.answered(batch, now) + patient.answered(batch, now);
    if (took > 0) {
      plain.add(took);
    }
    if (took >= Lateness.QUIET_NANOS) {
      laboursUntilNanos = now + REMEMBERED_NANOS;
    }
    dropped(batch);
  }

  /** Nobody waits for the batch's answer any more. */
  public void dropped(long batch) {
    hurried.dropped(batch);
    patient.dropped(batch);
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

  Stopwatch stopwatch(boolean isPatient) {
    return isPatient ? patient : hurried;
  }

  void tick() {
    quietTicks += busy() ? 1 : 0;
  }

  /** For how long at least it has owed an answer. One that works through a queue is not quiet. */
  long quietNanos() {
    return Math.max(0, quietTicks - 1) * Lateness.TICK_NANOS;
  }

  /** The longest that it has lately taken over any batch, or is taking. */
  long longestNanos() {
    return Math.max(plain.longest(1), quietNanos());
  }

  long lastTimedNanos() {
    return Math.max(hurried.startedNanos(), patient.startedNanos());
  }

  /** Whether it has lately answered, but only after a long time. */
  boolean labours(long nowNanos) {
    return nowNanos - laboursUntilNanos < 0;
  }
}
