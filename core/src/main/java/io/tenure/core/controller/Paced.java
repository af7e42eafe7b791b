package io.tenure.core.controller;

import io.tenure.core.port.Scheduler;

/** Runs a task once for any number of requests: at once, or when its last rest is over. */
public final class Paced {
  private final Scheduler scheduler;
  private final Runnable task;
  private long restUntilNanos;
  private boolean scheduled;

  public Paced(Scheduler scheduler, Runnable task) {
    this.scheduler = scheduler;
    this.task = task;
    restUntilNanos = scheduler.nowNanos();
  }

  public void request() {
    if (!scheduled) {
      scheduled = true;
      long left = restUntilNanos - scheduler.nowNanos();
      if (left > 0) {
        scheduler.after(left, this::run);
      } else {
        scheduler.soon(this::run);
      }
    }
  }

  public void rest(long nanos) {
    restUntilNanos = scheduler.nowNanos() + nanos;
  }

  private void run() {
    scheduled = false;
    task.run();
  }
}
