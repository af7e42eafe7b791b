package io.tenure.core.layout;

import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Holds all of a host's incoming copies to one rate, which may change while they wait. */
final class Pacer {
  private static final long BURST_NANOS = 500_000_000;

  private final Scheduler scheduler;
  // Bounded, as no copy starts while the pacer is behind.
  private final List<Async<Done>> waiting = new ArrayList<>();
  private Scheduler.@Nullable Timer timer;
  private double bytesPerNano;
  private double owedBytes;
  private long asOfNanos;
  private volatile long paidAtNanos;

  Pacer(Scheduler scheduler, long bytesPerSecond) {
    this.scheduler = scheduler;
    bytesPerNano = bytesPerSecond / 1e9;
    asOfNanos = scheduler.nowNanos();
    paidAtNanos = asOfNanos;
  }

  /** Completes once these bytes, and all before them, are paid for. */
  Async<Done> spend(long bytes) {
    var paid = new Async<Done>();
    pay();
    owedBytes += bytes;
    waiting.add(paid);
    release();
    return paid;
  }

  /**
   * From any loop: whether new copies should wait. A copy of one page never waits for {@link
   * #spend}.
   */
  boolean behind(long nowNanos) {
    return paidAtNanos - nowNanos > BURST_NANOS;
  }

  void setRate(long bytesPerSecond) {
    pay();
    bytesPerNano = bytesPerSecond / 1e9;
    release();
  }

  private void pay() {
    long now = scheduler.nowNanos();
    owedBytes = Math.max(0, owedBytes - (now - asOfNanos) * bytesPerNano);
    asOfNanos = now;
  }

  private void release() {
    if (timer != null) {
      timer.cancel();
    }
    pay();
    paidAtNanos = asOfNanos + (long) (owedBytes / bytesPerNano);
    if (owedBytes >= 1) {
      timer = scheduler.after((long) Math.ceil(owedBytes / bytesPerNano), this::release);
      return;
    }
    List<Async<Done>> released = List.copyOf(waiting);
    waiting.clear();
    released.forEach(paid -> paid.complete(Done.DONE));
  }
}
