package io.tenure.core.store;

import io.tenure.core.port.Scheduler;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.TimeUnit;

/** Reads every record in turn, so that damage is found while the other copies are still good. */
final class Scrub {
  private static final long LEAST_ROUND_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final Scheduler scheduler;
  private final NavigableMap<Long, LogReplica> replicas;
  private long replicaId = Long.MIN_VALUE;
  private int rowsLeft = Integer.MAX_VALUE;
  private long roundBegins;

  Scrub(Scheduler scheduler, NavigableMap<Long, LogReplica> replicas) {
    this.scheduler = scheduler;
    this.replicas = replicas;
    roundBegins = scheduler.nowNanos();
  }

  void step() {
    var budget = new Budget(scheduler);
    while (budget.isLeft() && scheduler.nowNanos() - roundBegins >= 0) {
      Map.Entry<Long, LogReplica> next = replicas.ceilingEntry(replicaId);
      if (next == null) {
        endRound();
      } else if (check(next.getValue(), budget)) {
        Long after = replicas.higherKey(next.getKey());
        if (after == null) {
          endRound();
        } else {
          moveTo(after);
        }
      }
    }
  }

  /** Whether the replica is finished. */
  private boolean check(LogReplica replica, Budget budget) {
    if (replica.id() != replicaId) {
      moveTo(replica.id());
    }
    Index index = replica.state.index;
    rowsLeft = Math.min(rowsLeft, index.size());
    budget.spend(FrameCodec.HEADER_BYTES);
    while (rowsLeft > 0 && budget.isLeft()) {
      Row row = index.get(--rowsLeft);
      replica.records.whole(row);
      budget.spendOnRead(row.bodyBytes());
    }
    return rowsLeft == 0;
  }

  private void endRound() {
    moveTo(Long.MIN_VALUE);
    roundBegins = scheduler.nowNanos() + LEAST_ROUND_NANOS;
  }

  private void moveTo(long id) {
    replicaId = id;
    rowsLeft = Integer.MAX_VALUE;
  }
}
