package io.tenure.core.gossip;

import io.tenure.core.port.Scheduler;

/** A task that runs once, a while after it is first asked for, however often that happens. */
final class Coalesced {
  private final Scheduler scheduler;
  private final long delayNanos;
  private final Runnable task;
  private boolean due;

  Coalesced(Scheduler scheduler, long delayNanos, Runnable task) {
    this.scheduler = scheduler;
    this.delayNanos = delayNanos;
    this.task = task;
  }

  void request() {
    if (!due) {
      due = true;
      scheduler.after(
          delayNanos,
          () -> {
            due = false;
            task.run();
          });
    }
  }
}
