package io.tenure.core.shard.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.core.port.Scheduler;
import java.util.function.LongSupplier;

/**
 * How slow this host's own disk has lately been. When all disks slow at once, the last word on most
 * peers is from before that. But this disk is given the same entries as the peer that seems late.
 */
final class OwnDisk {
  private static final long LABOURS_NANOS = MILLISECONDS.toNanos(500);

  private final Scheduler scheduler;
  private LongSupplier stuckNanos = () -> 0;
  private long lastStuckNanos;
  private int stuckTicks;
  private long longestNanos;
  private long longestAtNanos;
  private long slowAtNanos;
  private long laboursUntilNanos;

  OwnDisk(Scheduler scheduler) {
    this.scheduler = scheduler;
    laboursUntilNanos = scheduler.nowNanos();
  }

  void watch(LongSupplier reading) {
    stuckNanos = reading;
  }

  void tick() {
    long now = scheduler.nowNanos();
    long stuck = stuckNanos.getAsLong();
    stuckTicks = stuck > lastStuckNanos ? stuckTicks + 1 : 0;
    lastStuckNanos = stuck;
    if (stuck < Lateness.TICK_NANOS) {
      return;
    }
    slowAtNanos = now;
    if (stuck >= longestNanos()) {
      longestNanos = stuck;
      longestAtNanos = now;
    }
    if (stuck >= LABOURS_NANOS) {
      laboursUntilNanos = now + PeerTimer.REMEMBERED_NANOS;
    }
  }

  /** For how long it had been over one write at the last tick; 0 if it had none. */
  long writingNanos() {
    return lastStuckNanos;
  }

  /**
   * The same without this host's own pauses, after which a write that is done may seem not to be.
   */
  long stuckNanos() {
    return Math.min(lastStuckNanos, stuckTicks * Lateness.TICK_NANOS);
  }

  /** Its longest write of late; 0 if none outlasted a tick. */
  long longestNanos() {
    return scheduler.nowNanos() - longestAtNanos < PeerTimer.REMEMBERED_NANOS ? longestNanos : 0;
  }

  /** The same, but 0 unless it was slow during a wait that has lasted so long. */
  long longestNanosDuring(long waitNanos) {
    return scheduler.nowNanos() - slowAtNanos <= waitNanos ? longestNanos() : 0;
  }

  boolean labours() {
    return scheduler.nowNanos() - laboursUntilNanos < 0;
  }
}
