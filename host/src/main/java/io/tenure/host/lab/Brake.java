package io.tenure.host.lab;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.core.port.Scheduler;
import java.lang.management.ManagementFactory;
import java.util.concurrent.locks.LockSupport;

/** Stalls or slows one of a host's loops by putting its thread to sleep. Used on that thread. */
final class Brake {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(1);

  private final Scheduler loop;
  private Scheduler.Timer nextStall = () -> {};
  private Scheduler.Timer nextDrag = () -> {};

  Brake(Scheduler loop) {
    this.loop = loop;
  }

  void set(Slowness slowness) {
    nextStall.cancel();
    nextDrag.cancel();
    if (slowness.stallMs() > 0) {
      stall(
          loop.freshNanos(),
          MILLISECONDS.toNanos(slowness.stallMs()),
          MILLISECONDS.toNanos(slowness.everyMs()));
    }
    if (slowness.speed() < 1) {
      drag(usedNanos(), slowness.speed());
    }
  }

  /** Counts from when each stall was due, so that a host's loops stand still together. */
  private void stall(long dueNanos, long stallNanos, long everyNanos) {
    nextStall =
        loop.after(
            dueNanos - loop.freshNanos(),
            () -> {
              sleep(dueNanos + stallNanos - loop.freshNanos());
              stall(dueNanos + everyNanos, stallNanos, everyNanos);
            });
  }

  /** At half speed, it sleeps for as long as it has just computed. */
  private void drag(long usedBeforeNanos, double speed) {
    nextDrag =
        loop.after(
            TICK_NANOS,
            () -> {
              sleep((long) ((usedNanos() - usedBeforeNanos) * (1 / speed - 1)));
              drag(usedNanos(), speed);
            });
  }

  private static long usedNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private void sleep(long nanos) {
    long end = loop.freshNanos() + nanos;
    while (end - loop.freshNanos() > 0) {
      LockSupport.parkNanos(end - loop.freshNanos());
    }
  }
}
