package io.tenure.core.shard.replication;

import io.tenure.core.port.Payoff;
import io.tenure.core.port.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Lets changes that no player waits for share a sync. A sync costs the same for one change as for
 * dozens, and at a moderate load it is over before the next change comes, so each would have its
 * own. A patient change waits for the next hurried one, or for a short while, as long as most such
 * waits pay off.
 */
final class SharedSyncs {
  /** See journal/shared-syncs.md for shorter and longer waits. */
  static final long WAIT_NANOS = Duration.ofMillis(2).toNanos();

  private final Payoff payoff = new Payoff(1);
  private final Scheduler scheduler;
  private final Consumer<Runnable> disk;
  private List<Runnable> waiting = new ArrayList<>();
  private Scheduler.Timer deadline = () -> {};
  private long firstNanos;
  private long latestNanos;
  private boolean syncingThisTurn;

  /** {@code disk} syncs all that has been changed so far, and then calls back. */
  SharedSyncs(Scheduler scheduler, Consumer<Runnable> disk) {
    this.scheduler = scheduler;
    this.disk = disk;
  }

  /** Callbacks run in the order asked, patient or not. */
  void sync(boolean patient, Runnable synced) {
    if (patient && !syncingThisTurn && (!waiting.isEmpty() || payoff.worthWaiting())) {
      await(synced);
      return;
    }
    if (!waiting.isEmpty()) {
      deadline.cancel();
      endWait(true);
    }
    if (!syncingThisTurn) {
      syncingThisTurn = true;
      scheduler.soon(() -> syncingThisTurn = false);
    }
    disk.accept(synced);
  }

  private void await(Runnable synced) {
    latestNanos = scheduler.nowNanos();
    if (waiting.isEmpty()) {
      firstNanos = latestNanos;
      // Callers that were answered together come back together, early in the wait or not at all.
      deadline =
          scheduler.after(WAIT_NANOS, () -> endWait(latestNanos - firstNanos > WAIT_NANOS / 2));
    }
    waiting.add(synced);
  }

  private void endWait(boolean paidOff) {
    payoff.waited(paidOff);
    List<Runnable> due = waiting;
    waiting = new ArrayList<>();
    due.forEach(disk);
  }
}
