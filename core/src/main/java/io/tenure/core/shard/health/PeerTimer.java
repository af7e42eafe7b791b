package io.tenure.core.shard.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.port.Scheduler;
import io.tenure.core.wire.ShardMember;

/** Times one peer's answers to this host's batches, for the {@link Lookout}. */
public final class PeerTimer {
  /** A peer that labours answers promptly whenever it has caught up, so that is remembered. */
  private static final long REMEMBERED_NANOS = SECONDS.toNanos(5);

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

  private final Timings timings = new Timings();
  private final Scheduler scheduler;
  private final Lookout lookout;
  private int underWay;
  private int quietTicks;
  private long nextTimedNanos;
  private long laboursUntilNanos;
  private boolean closed;

  PeerTimer(ShardMember peer, Scheduler scheduler, Lookout lookout) {
    this.peer = peer;
    this.scheduler = scheduler;
    this.lookout = lookout;
    laboursUntilNanos = scheduler.nowNanos();
    nextTimedNanos = laboursUntilNanos;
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
   */
  public void answered(Sent batch, boolean oldest) {
    if (oldest) {
      quietTicks = 0;
    }
    dropped();
    if (!batch.syncs()) {
      // Beside such answers, any peer that has to sync would seem slow.
      return;
    }
    long now = scheduler.nowNanos();
    long took = now - batch.atNanos();
    boolean evidence = batch.atNanos() - nextTimedNanos >= 0;
    if (evidence) {
      nextTimedNanos = batch.atNanos() + Math.max(took, Lateness.TICK_NANOS);
      timings.add(took);
    }
    if (took >= Lateness.QUIET_NANOS) {
      laboursUntilNanos = now + REMEMBERED_NANOS;
    }
    // A peer that is sent large states should not seem slow.
    lookout.answered(this, took / (1 + batch.bytes() / BYTES_THAT_DOUBLE), evidence);
  }

  /** Nobody waits for a batch's answer any more. */
  public void dropped() {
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

  void tick() {
    quietTicks += busy() ? 1 : 0;
  }

  /** For how long at least it has owed an answer. One that works through a queue is not quiet. */
  long quietNanos() {
    return Math.max(0, quietTicks - 1) * Lateness.TICK_NANOS;
  }

  /** The longest that it has lately taken over any batch, or is taking. */
  long longestNanos() {
    return Math.max(timings.longest(1), quietNanos());
  }

  long lastTimedNanos() {
    return nextTimedNanos;
  }

  /** Whether it has lately answered, but only after a long time. */
  boolean labours(long nowNanos) {
    return nowNanos - laboursUntilNanos < 0;
  }
}
