package io.tenure.core.store;

import io.tenure.core.port.Scheduler;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/** Reads every record in turn, so that damage is found while the other copies are still good. */
final class Scrub {
  private static final long LEAST_ROUND_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final Scheduler scheduler;
  private final Collection<LogReplica> replicas;
  private final Deque<LogReplica> round = new ArrayDeque<>(0);
  private int rowsLeft = Integer.MAX_VALUE;
  private long nextRound;

  Scrub(Scheduler scheduler, Collection<LogReplica> replicas) {
    this.scheduler = scheduler;
    this.replicas = replicas;
    nextRound = scheduler.nowNanos();
  }

  void step() {
    if (round.isEmpty() && scheduler.nowNanos() - nextRound >= 0) {
      replicas.stream().filter(replica -> replica.state.index.size() > 0).forEach(round::add);
      nextRound = scheduler.nowNanos() + LEAST_ROUND_NANOS;
    }
    var budget = new Budget(scheduler, Budget.MOST_BYTES);
    while (!round.isEmpty() && budget.isLeft()) {
      LogReplica replica = round.getFirst();
      rowsLeft = Math.min(rowsLeft, replica.state.index.size());
      if (rowsLeft == 0) {
        round.removeFirst();
        rowsLeft = Integer.MAX_VALUE;
      } else {
        Row row = replica.state.index.get(--rowsLeft);
        replica.records.whole(row);
        budget.spendOnRead(row.bodyBytes());
      }
    }
  }
}
