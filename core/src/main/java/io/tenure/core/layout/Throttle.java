package io.tenure.core.layout;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.LayoutOrders;

/**
 * Holds a host's incoming copies to the operator's rate. A <i>refill</i>, for a shard that lacks a
 * copy, waits only for other refills.
 */
final class Throttle {
  private static final long BURST_NANOS = MILLISECONDS.toNanos(500);
  private static final long LOOK_NANOS = MILLISECONDS.toNanos(100);

  private final Scheduler scheduler;
  private LayoutOrders orders = LayoutOrders.getDefaultInstance();
  private volatile long allPaidNanos;
  private volatile long refillsPaidNanos;

  Throttle(Scheduler scheduler) {
    this.scheduler = scheduler;
    allPaidNanos = scheduler.nowNanos();
    refillsPaidNanos = allPaidNanos;
  }

  /** What is still owed is paid at the new rate. */
  void follow(LayoutOrders next) {
    long now = scheduler.nowNanos();
    double longer = (double) Orders.bytesPerSecond(orders) / Orders.bytesPerSecond(next);
    allPaidNanos = now + (long) (owedNanos(false, now) * longer);
    refillsPaidNanos = now + (long) (owedNanos(true, now) * longer);
    orders = next;
  }

  /** Completes once these bytes, and all that go before them, are paid for. */
  Async<Done> spend(long bytes, boolean refill) {
    long now = scheduler.nowNanos();
    long nanos = (long) (bytes * 1e9 / Orders.bytesPerSecond(orders));
    if (refill) {
      refillsPaidNanos = now + owedNanos(true, now) + nanos;
    }
    allPaidNanos = now + owedNanos(false, now) + nanos;
    var paid = new Async<Done>();
    awaitPayment(paid, refill);
    return paid;
  }

  /** From any loop: whether a new copy should wait. One of a single page waits for nothing else. */
  boolean behind(boolean refill, long nowNanos) {
    return owedNanos(refill, nowNanos) > BURST_NANOS;
  }

  private void awaitPayment(Async<Done> paid, boolean refill) {
    long owed = owedNanos(refill, scheduler.nowNanos());
    if (owed == 0) {
      paid.complete(Done.DONE);
    } else {
      scheduler.after(Math.min(owed, LOOK_NANOS), () -> awaitPayment(paid, refill));
    }
  }

  private long owedNanos(boolean refill, long nowNanos) {
    return Math.max(0, (refill ? refillsPaidNanos : allPaidNanos) - nowNanos);
  }
}
