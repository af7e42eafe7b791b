package io.tenure.core.handover;

import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import java.util.ArrayDeque;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Limits the state that one host's sweeps move, by bytes a second and by bytes under way. Counting
 * records is not enough: a few hundred large ones at once make healthy hosts look late.
 */
final class Throttle {
  private static final long BYTES_PER_SECOND = 8 << 20;
  private static final long BYTES_AT_ONCE = 1 << 20;

  private final Scheduler scheduler;

  /** Bounded by the sweeps, each of which waits for its batch. */
  private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();

  private long bytesUnderWay;
  private long nextNanos;
  private boolean timerSet;

  Throttle(Scheduler scheduler) {
    this.scheduler = scheduler;
    nextNanos = scheduler.nowNanos();
  }

  /**
   * The size is asked for only when the work's turn has come, since finding it reads the record.
   */
  <T> Async<T> run(IntSupplier size, Supplier<Async<T>> work) {
    var result = new Async<T>();
    waiting.add(() -> Async.attempt(() -> charged(size.getAsInt(), work)).forwardTo(result));
    admitSoon();
    return result;
  }

  private <T> Async<T> charged(int bytes, Supplier<Async<T>> work) {
    bytesUnderWay += bytes;
    nextNanos = scheduler.nowNanos() + bytes * 1_000_000_000L / BYTES_PER_SECOND;
    Async<T> outcome = Async.attempt(work);
    outcome.always(
        () -> {
          bytesUnderWay -= bytes;
          admitSoon();
        });
    return outcome;
  }

  private void admitSoon() {
    if (timerSet || waiting.isEmpty() || bytesUnderWay >= BYTES_AT_ONCE) {
      return;
    }
    timerSet = true;
    scheduler.after(
        Math.max(0, nextNanos - scheduler.nowNanos()),
        () -> {
          waiting.remove().run();
          timerSet = false;
          admitSoon();
        });
  }
}
