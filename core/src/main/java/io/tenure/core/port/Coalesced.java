package io.tenure.core.port;

/** A task that runs once, a while after it is first asked for, however often that happens. */
public final class Coalesced {
  private final Scheduler scheduler;
  private final long delayNanos;
  private final Runnable task;
  private boolean due;

  public Coalesced(Scheduler scheduler, long delayNanos, Runnable task) {
    this.scheduler = scheduler;
    this.delayNanos = delayNanos;
    this.task = task;
  }

  public void request() {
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
