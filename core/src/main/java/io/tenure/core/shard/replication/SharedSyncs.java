package io.tenure.core.shard.replication;

import io.tenure.core.port.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Lets changes that no player waits for share a sync. A sync costs the same for one change as for
 * dozens, and at a moderate load it is over before the next change comes, so each would have its
 * own. A patient change waits for the next hurried one, or for a short while.
 *
 * <p>That is wasted if nothing else comes, as with a few callers that each wait for their answer.
 * So changes wait only while most waits pay off, and otherwise just now and then, to find out.
 */
final class SharedSyncs {
  /** See journal/shared-syncs.md for shorter and longer waits. */
  static final long WAIT_NANOS = Duration.ofMillis(2).toNanos();

  private static final int MOST_CREDIT = 8;
  private static final int TRIAL_EVERY = 32;

  private final Scheduler scheduler;
  private final Consumer<Runnable> disk;
  private List<Runnable> waiting = new ArrayList<>();
  private Scheduler.Timer deadline = () -> {};
  private long firstNanos;
  private long latestNanos;
  private boolean syncingThisTurn;

  /** Recent waits that paid off, less those that did not. */
  private int credit;

  private int sinceTrial;

  /** {@code disk} syncs all that has been changed so far, and then calls back. */
  SharedSyncs(Scheduler scheduler, Consumer<Runnable> disk) {
    this.scheduler = scheduler;
    this.disk = disk;
  }

  /** Callbacks run in the order asked, patient or not. */
  void sync(boolean patient, Runnable synced) {
    if (patient && !syncingThisTurn && (!waiting.isEmpty() || worthWaiting())) {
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

  private boolean worthWaiting() {
    return credit > 0 || ++sinceTrial % TRIAL_EVERY == 0;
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
    credit = Math.clamp(credit + (paidOff ? 1 : -1), 0, MOST_CREDIT);
    List<Runnable> due = waiting;
    waiting = new ArrayList<>();
    due.forEach(disk);
  }
}
