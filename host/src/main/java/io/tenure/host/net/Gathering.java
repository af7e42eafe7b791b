package io.tenure.host.net;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * How long a host lets work gather. A wake-up or a sync costs the same for one change as for
 * hundreds, so fewer of them leave more time for calls.
 *
 * <p>Other threads' work gathers only while the core's thread is hardly ever idle, since it would
 * then have had to wait for that thread anyway. If the waits leave the thread idle, they shrink
 * again, so they do not become what limits the host. See journal/gathering.md.
 */
final class Gathering {
  /** The spacing grows from nothing to its most between two shares of the thread's time. */
  private record Ramp(double busy, double full, long mostNanos) {
    long nanosAt(double share) {
      return (long) (mostNanos * Math.clamp((share - busy) / (full - busy), 0, 1));
    }
  }

  private static final Ramp FEW_PEERS = new Ramp(0.8, 0.95, TimeUnit.MILLISECONDS.toNanos(3));

  /** Batches then never fill by themselves, and the machine pays for each packet besides. */
  private static final Ramp MANY_PEERS = new Ramp(0.6, 0.85, TimeUnit.MILLISECONDS.toNanos(4));

  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The weight of the last period in the share. A pause is one period, so it starts nothing. */
  private static final double WEIGHT = 0.5;

  private BooleanSupplier manyPeers = () -> false;
  private long periodBeganNanos;
  private long idleSinceNanos;
  private long idleNanos;
  private boolean idle = true;
  private double busyShare;
  private volatile long spacingNanos;

  Gathering(long nowNanos) {
    periodBeganNanos = nowNanos;
    idleSinceNanos = nowNanos;
  }

  /** The thread begins a task. */
  void work(long nowNanos) {
    if (idle) {
      idle = false;
      idleNanos += nowNanos - idleSinceNanos;
    }
    long period = nowNanos - periodBeganNanos;
    if (period >= PERIOD_NANOS) {
      busyShare += WEIGHT * (1 - (double) idleNanos / period - busyShare);
      spacingNanos = (manyPeers.getAsBoolean() ? MANY_PEERS : FEW_PEERS).nanosAt(busyShare);
      periodBeganNanos = nowNanos;
      idleNanos = 0;
    }
  }

  /** The thread has run out of tasks. */
  void idle(long nowNanos) {
    if (!idle) {
      idle = true;
      idleSinceNanos = nowNanos;
    }
  }

  void gatherSoonerWhile(BooleanSupplier hasManyPeers) {
    manyPeers = hasManyPeers;
  }

  /** How far apart the work of the host's other threads should start. From any thread. */
  long spacingNanos() {
    return spacingNanos;
  }
}
