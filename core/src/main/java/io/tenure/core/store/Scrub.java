package io.tenure.core.store;

import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.work.Work;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/** Reads every record in turn, so that damage is found while the other copies are still good. */
final class Scrub {
  private static final long LEAST_ROUND_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** Handing a read to another thread costs about as much as so many bytes do. */
  private static final int FETCH_BYTES = 4 << 10;

  private final Parts parts;
  private final Scheduler scheduler;
  private final Deque<LogReplica> round = new ArrayDeque<>(0);
  private int rowsLeft = Integer.MAX_VALUE;
  private long nextRound;
  private boolean requested;

  Scrub(Parts parts) {
    this.parts = parts;
    scheduler = parts.ports().scheduler();
    nextRound = scheduler.nowNanos();
  }

  /** Reads a little more, when the host has time. */
  void request() {
    if (round.isEmpty() && scheduler.nowNanos() - nextRound >= 0) {
      parts.replicas().stream()
          .filter(replica -> replica.state.index().size() > 0)
          .forEach(round::add);
      nextRound = scheduler.nowNanos() + LEAST_ROUND_NANOS;
    }
    if (!requested && !round.isEmpty()) {
      requested = true;
      parts.work().run(Work.TIDY, this::step);
    }
  }

  private Async<Done> step() {
    requested = false;
    var budget = new Budget(scheduler, Budget.MOST_BYTES);
    while (!round.isEmpty() && budget.isLeft()) {
      LogReplica replica = round.getFirst();
      rowsLeft = Math.min(rowsLeft, replica.state.index().size());
      if (rowsLeft == 0) {
        round.removeFirst();
        rowsLeft = Integer.MAX_VALUE;
      } else {
        Row row = replica.state.index().get(--rowsLeft);
        Async<Done> fetched = replica.log.readsAreCold() ? replica.fetch(row) : Async.DONE;
        fetched.always(() -> check(replica, row));
        budget.spendOnRead(row.bodyBytes() + (fetched.isDone() ? 0 : FETCH_BYTES));
      }
    }
    return Async.DONE;
  }

  private static void check(LogReplica replica, Row row) {
    if (row.equals(replica.state.index().find(row.key()))) {
      replica.whole(row);
    }
  }
}
