package io.tenure.core.shard.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.port.Scheduler;
import io.tenure.core.port.ThreadTimes;
import io.tenure.core.wire.LoopLoad;

/** The part of a {@link Lookout} that knows where its own loop's time has lately gone. */
final class LoadMeter {
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(100);

  /** Several times as long as a busy machine keeps a thread waiting. */
  private static final double MEMORY_NANOS = MILLISECONDS.toNanos(500);

  private static final long STALL_REMEMBERED_NANOS = SECONDS.toNanos(1);

  private final Scheduler scheduler;
  private ThreadTimes last;
  private long readAtNanos;
  private long updatedAtNanos;
  private long overdueNanos;
  private long stalledUntilNanos;
  private double ran;
  private double waited;

  LoadMeter(Scheduler scheduler) {
    this.scheduler = scheduler;
    last = ThreadTimes.NONE;
    readAtNanos = scheduler.nowNanos();
    updatedAtNanos = readAtNanos;
    stalledUntilNanos = readAtNanos;
  }

  /**
   * Reads the loop's times, if that is due. The system does not tell idle time from stolen time,
   * but a loop is not idle while one of its timers is overdue.
   */
  void update(long timerDueNanos) {
    long now = scheduler.nowNanos();
    long late = now - timerDueNanos - scheduler.restNanos();
    overdueNanos += Math.max(0, Math.min(late, now - updatedAtNanos));
    updatedAtNanos = now;
    long period = now - readAtNanos;
    if (period < PERIOD_NANOS && overdueNanos < Lateness.QUIET_NANOS) {
      return;
    }
    ThreadTimes times = scheduler.times();
    if (!last.equals(ThreadTimes.NONE) && !times.equals(ThreadTimes.NONE)) {
      long running = times.ranNanos() - last.ranNanos();
      long waiting = times.waitedNanos() - last.waitedNanos();
      long lost = Math.clamp(period - running - waiting, 0, overdueNanos);
      double weight = 1 - StrictMath.exp(-period / MEMORY_NANOS);
      ran += weight * ((double) running / period - ran);
      waited += weight * ((double) (waiting + lost) / period - waited);
      if (Math.min(late, lost) >= Lateness.QUIET_NANOS) {
        stalledUntilNanos = now + STALL_REMEMBERED_NANOS;
      }
    }
    last = times;
    readAtNanos = now;
    overdueNanos = 0;
  }

  /** The share of the time for which the loop had work. */
  static double busy(LoopLoad load) {
    return load.getRan() + load.getWaited();
  }

  /** The share of that in which it could run. */
  static double speed(LoopLoad load) {
    return busy(load) == 0 ? 1 : load.getRan() / busy(load);
  }

  LoopLoad load() {
    return LoopLoad.newBuilder()
        .setRan((float) ran)
        .setWaited((float) waited)
        .setStalled(scheduler.nowNanos() - stalledUntilNanos < 0)
        .build();
  }
}
