package io.tenure.core.controller;

import io.tenure.core.port.Scheduler;

/** Runs a task once for any number of requests: at once, or when its last rest is over. */
final class Paced {
  private final Scheduler scheduler;
  private final Runnable task;
  private long restUntilNanos;
  private boolean scheduled;

  Paced(Scheduler scheduler, Runnable task) {
    this.scheduler = scheduler;
    this.task = task;
    restUntilNanos = scheduler.nowNanos();
  }

  void request() {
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

  void rest(long nanos) {
    restUntilNanos = scheduler.nowNanos() + nanos;
  }

  private void run() {
    scheduled = false;
    task.run();
  }
}
