package io.tenure.core.work;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.core.port.Scheduler;

/**
 * The shares of the thread that background work may have beside clients, found by trial. Each rises
 * while nothing speaks against it, and falls as soon as something does. See journal/headroom.md.
 *
 * <p>The <b>spare</b> share is what gets no call refused. The <b>unfelt</b> one does not even
 * lengthen the claims' waits. Those vary too much for any target, so all hosts pause gentle work at
 * the same moments of the wall clock, and each compares its waits with those of the pause.
 */
final class Headroom {
  /** Work always advances. */
  static final double LEAST = 0.01;

  static final double MOST_SPARE = 0.25;
  private static final double MOST_UNFELT = 0.5;

  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(200);

  /** What was found out so long ago says nothing of new work. */
  private static final long FORGOTTEN_NANOS = MILLISECONDS.toNanos(3_000);

  /** For each window. A slow start also spreads the compiling of code that has yet to run. */
  private static final double UNFELT_RISE = 1.08;

  private static final double UNFELT_FALL = 0.8;
  private static final double SPARE_RISE = 1.25;
  private static final double STRAINED_FALL = 0.5;

  private static final long CYCLE_MS = 4_000;
  private static final long PAUSE_MS = 400;

  /** Of a pause, for the queues to empty. */
  private static final long SETTLE_MS = 150;

  /** The mark is the wait that so many exceed without gentle work. A mean would hide the tail. */
  private static final double TAIL = 0.1;

  /** Gentle work is felt if it raises that percentile by this factor. */
  private static final double FELT = 1.15;

  /** How far one quiet wait moves the mark. */
  private static final double STRIDE = 0.03;

  private static final int FEWEST_WAITS = 50;

  private final Scheduler scheduler;
  private double spare = MOST_SPARE;
  private double unfelt = LEAST;
  private double markNanos;
  private long windowBeganNanos;
  private long gentleNanos;
  private int waits;
  private int longWaits;
  private boolean atWork;
  private boolean strained;
  private boolean feltAfar;

  Headroom(Scheduler scheduler) {
    this.scheduler = scheduler;
    windowBeganNanos = scheduler.nowNanos();
  }

  double spare() {
    return spare;
  }

  double unfelt() {
    return unfelt;
  }

  /** The least share needs no pause. */
  long pauseLeftNanos() {
    return unfelt > LEAST ? MILLISECONDS.toNanos(Math.max(0, PAUSE_MS - phaseMs())) : 0;
  }

  /** A claim that needed no other cluster has been granted. */
  void noteWait(long nanos) {
    review();
    long phaseMs = atWork ? phaseMs() : SETTLE_MS;
    if (phaseMs >= PAUSE_MS) {
      waits++;
      longWaits += nanos > FELT * markNanos ? 1 : 0;
    } else if (phaseMs >= SETTLE_MS) {
      double step = STRIDE * ((nanos > markNanos ? 1 : 0) - TAIL);
      markNanos = markNanos == 0 ? nanos : markNanos * (1 + step);
    }
  }

  /** Another host has had to keep this one's gentle work waiting. */
  void noteFeltAfar() {
    feltAfar = true;
  }

  /**
   * Background work has run.
   *
   * @param gentleNanos what it cost, if it was gentle
   * @param strained whether the calls' queues are well on their way to the limits
   */
  void noteWork(long gentleNanos, boolean strained) {
    review();
    this.gentleNanos += gentleNanos;
    this.strained |= strained;
  }

  private long phaseMs() {
    return Math.floorMod(scheduler.wallMillis(), CYCLE_MS);
  }

  private void review() {
    long lastedNanos = scheduler.nowNanos() - windowBeganNanos;
    if (lastedNanos < WINDOW_NANOS) {
      return;
    }
    if (lastedNanos > FORGOTTEN_NANOS) {
      spare = MOST_SPARE;
      unfelt = LEAST;
    }
    spare = Math.clamp(spare * (strained ? STRAINED_FALL : SPARE_RISE), LEAST, MOST_SPARE);
    if (pauseLeftNanos() == 0) {
      double used = (double) gentleNanos / lastedNanos;
      atWork = used > LEAST / 2;
      unfelt = Math.clamp(unfelt * unfeltFactor(used), LEAST, MOST_UNFELT);
    }
    windowBeganNanos += lastedNanos;
    gentleNanos = 0;
    strained = false;
    feltAfar = false;
  }

  private double unfeltFactor(double used) {
    boolean felt = feltAfar;
    if (waits >= FEWEST_WAITS) {
      felt |= longWaits > TAIL * waits;
      waits = 0;
      longWaits = 0;
    }
    if (strained || felt) {
      return strained ? STRAINED_FALL : UNFELT_FALL;
    }
    // A share that goes unused has not been tried.
    return used > unfelt / 2 ? UNFELT_RISE : used > unfelt / 4 ? 1 : UNFELT_FALL;
  }
}
