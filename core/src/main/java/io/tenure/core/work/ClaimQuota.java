package io.tenure.core.work;

import java.time.Duration;

/**
 * Holds claims to an even rate while a host is overloaded. A claim is cheap, and its writes come a
 * second or two later. So a host that went by its queues alone would take twice what it can carry
 * whenever they were empty, and then drown. This feels its way to the rate that just fills them. It
 * grants about 6% fewer in a burst, and has the host back to normal sooner
 * (journal/one-scheduler.md).
 */
final class ClaimQuota {
  private static final long TICK_NANOS = Duration.ofMillis(100).toNanos();

  /** The weight of one tick in the recent rate, which is so of about three seconds. */
  private static final double WEIGHT = 0.03;

  private static final double LATEST_WEIGHT = 0.2;

  /**
   * The quota begins only if claims have just risen by this factor, or the queues have been too
   * long for that share of the recent ticks. After a stall it would only keep the host from
   * catching up.
   */
  private static final double SURGE = 1.5;

  private static final double LASTING = 0.4;

  /** For each tick. Small, since the effect of a change is not felt until its writes come. */
  private static final double DOWN = 0.99;

  private static final double UP = 1.005;

  /** After so many ticks with no trouble, all the writes have come, and there is room to spare. */
  private static final int SURE_TICKS = 25;

  private static final double UP_WHEN_SURE = 1.01;

  /** So that a host which fell behind for some other reason, with few clients, refuses none. */
  private static final double LEAST_PER_TICK = 200;

  /** The quota is lifted once it has been neither reached nor needed for so many ticks. */
  private static final int QUIET_TICKS = 10;

  private long tickNanos;
  private long refilledNanos;
  private int admitted;
  private double recentPerTick;
  private double latestPerTick;
  private double troubledShare;
  private double perTick;

  /** The recent rate before any surge or trouble began. */
  private double carriedPerTick;

  /** The quota before it last went back to that rate, until the next trouble. */
  private double beforeReturnPerTick = Double.MAX_VALUE;

  private double tokens;
  private int ticksLeft;
  private int easyTicks;
  private boolean tooMuch;
  private boolean reached;

  ClaimQuota(long now) {
    tickNanos = now;
  }

  /** The queues have passed a limit. */
  void tooMuch(long now) {
    tick(now);
    tooMuch = true;
    if (ticksLeft == 0) {
      if (!isSurge() && troubledShare < LASTING) {
        return;
      }
      perTick = Math.max(LEAST_PER_TICK, recentPerTick);
      beforeReturnPerTick = Double.MAX_VALUE;
      tokens = perTick;
      refilledNanos = now;
    }
    ticksLeft = QUIET_TICKS;
  }

  boolean isOn() {
    return ticksLeft > 0;
  }

  /** {@code queueing} is the first sign that the rate is too high, well before any limit. */
  boolean admits(long now, boolean queueing) {
    tick(now);
    tooMuch |= queueing;
    if (ticksLeft > 0) {
      tokens = Math.min(perTick, tokens + perTick * (now - refilledNanos) / TICK_NANOS);
      refilledNanos = now;
      if (tokens < 1) {
        reached = true;
        return false;
      }
      tokens--;
    }
    admitted++;
    return true;
  }

  private boolean isSurge() {
    return latestPerTick >= SURGE * recentPerTick;
  }

  private void tick(long now) {
    long ticks = (now - tickNanos) / TICK_NANOS;
    if (ticks == 0) {
      return;
    }
    tickNanos += ticks * TICK_NANOS;
    recentPerTick = averaged(recentPerTick, WEIGHT, ticks, admitted);
    latestPerTick = averaged(latestPerTick, LATEST_WEIGHT, ticks, admitted);
    troubledShare = averaged(troubledShare, WEIGHT, ticks, tooMuch ? 1 : 0);
    if (!isOn() && !isSurge() && troubledShare < WEIGHT / 2) {
      carriedPerTick = recentPerTick;
    }
    if (tooMuch) {
      perTick = Math.max(LEAST_PER_TICK, Math.min(perTick, beforeReturnPerTick) * DOWN);
      beforeReturnPerTick = Double.MAX_VALUE;
      easyTicks = 0;
    } else if (reached) {
      raise();
    }
    ticksLeft =
        (int) Math.max(0, (isOn() && (tooMuch || reached) ? QUIET_TICKS : ticksLeft) - ticks);
    admitted = 0;
    tooMuch = false;
    reached = false;
  }

  /**
   * The host itself may have been slow, and have recovered. Feeling its way back would then take as
   * long as the way down did, so it tries the rate that it used to carry.
   */
  private void raise() {
    perTick *= ++easyTicks > SURE_TICKS ? UP_WHEN_SURE : UP;
    if (easyTicks == SURE_TICKS && perTick < carriedPerTick) {
      beforeReturnPerTick = perTick;
      perTick = carriedPerTick;
    }
  }

  private static double averaged(double average, double weight, long ticks, int sum) {
    return average * StrictMath.pow(1 - weight, (double) ticks) + weight * sum;
  }
}
