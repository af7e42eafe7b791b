package io.tenure.core.layout;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.CopyNeed;
import io.tenure.core.wire.LayoutOrders;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Holds a host's incoming copies to the operator's rate. None waits for a less urgent one. */
final class Throttle {
  private static final long BURST_NANOS = MILLISECONDS.toNanos(500);
  private static final long LOOK_NANOS = MILLISECONDS.toNanos(100);

  private final Scheduler scheduler;
  private LayoutOrders orders = LayoutOrders.getDefaultInstance();

  /** When the bytes of each need, and of the more urgent ones, are paid for. Any loop reads it. */
  private final Map<CopyNeed, Long> paidNanos = new ConcurrentHashMap<>();

  Throttle(Scheduler scheduler) {
    this.scheduler = scheduler;
    for (CopyNeed need : CopyNeed.values()) {
      paidNanos.put(need, scheduler.nowNanos());
    }
  }

  /** What is still owed is paid at the new rate. */
  void follow(LayoutOrders next) {
    long now = scheduler.nowNanos();
    double longer = (double) Orders.bytesPerSecond(orders) / Orders.bytesPerSecond(next);
    paidNanos.replaceAll((need, _) -> now + (long) (owedNanos(need, now) * longer));
    orders = next;
  }

  /** Completes once these bytes, and all that go before them, are paid for. */
  Async<Done> spend(long bytes, CopyNeed need) {
    long now = scheduler.nowNanos();
    long nanos = (long) (bytes * 1e9 / Orders.bytesPerSecond(orders));
    paidNanos.replaceAll(
        (each, at) -> each.compareTo(need) < 0 ? at : now + owedNanos(each, now) + nanos);
    var paid = new Async<Done>();
    awaitPayment(paid, need);
    return paid;
  }

  /** From any loop: whether a new copy should wait. One of a single page waits for nothing else. */
  boolean behind(CopyNeed need, long nowNanos) {
    return owedNanos(need, nowNanos) > BURST_NANOS;
  }

  private void awaitPayment(Async<Done> paid, CopyNeed need) {
    long owed = owedNanos(need, scheduler.nowNanos());
    if (owed == 0) {
      paid.complete(Done.DONE);
    } else {
      scheduler.after(Math.min(owed, LOOK_NANOS), () -> awaitPayment(paid, need));
    }
  }

  private long owedNanos(CopyNeed need, long nowNanos) {
    return Math.max(0, requireNonNull(paidNanos.get(need)) - nowNanos);
  }
}
