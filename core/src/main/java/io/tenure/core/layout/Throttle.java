package io.tenure.core.layout;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.Terms;
import io.tenure.core.wire.LayoutOrders;
import io.tenure.core.wire.ShardState;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Holds a host's incoming copies to the operator's rate. None waits for a less urgent one. */
final class Throttle {
  private static final long BURST_NANOS = MILLISECONDS.toNanos(500);
  private static final long LOOK_NANOS = MILLISECONDS.toNanos(100);

  /** What a copy is for, most urgent first. */
  enum Need {
    LAST_COPY,
    REFILL,
    MOVE;

    static Need of(@Nullable ShardState shard) {
      if (shard == null || !Terms.lacksACopy(shard)) {
        return MOVE;
      }
      return shard.getCompleteCount() <= 1 ? LAST_COPY : REFILL;
    }
  }

  private final Scheduler scheduler;
  private LayoutOrders orders = LayoutOrders.getDefaultInstance();

  /** When the bytes of each need, and of the more urgent ones, are paid for. Any loop reads it. */
  private final Map<Need, Long> paidNanos = new ConcurrentHashMap<>();

  Throttle(Scheduler scheduler) {
    this.scheduler = scheduler;
    for (Need need : Need.values()) {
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
  Async<Done> spend(long bytes, Need need) {
    long now = scheduler.nowNanos();
    long nanos = (long) (bytes * 1e9 / Orders.bytesPerSecond(orders));
    paidNanos.replaceAll(
        (each, at) -> each.compareTo(need) < 0 ? at : now + owedNanos(each, now) + nanos);
    var paid = new Async<Done>();
    awaitPayment(paid, need);
    return paid;
  }

  /** From any loop: whether a new copy should wait. One of a single page waits for nothing else. */
  boolean behind(Need need, long nowNanos) {
    return owedNanos(need, nowNanos) > BURST_NANOS;
  }

  private void awaitPayment(Async<Done> paid, Need need) {
    long owed = owedNanos(need, scheduler.nowNanos());
    if (owed == 0) {
      paid.complete(Done.DONE);
    } else {
      scheduler.after(Math.min(owed, LOOK_NANOS), () -> awaitPayment(paid, need));
    }
  }

  private long owedNanos(Need need, long nowNanos) {
    return Math.max(0, requireNonNull(paidNanos.get(need)) - nowNanos);
  }
}
