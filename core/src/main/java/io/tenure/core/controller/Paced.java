package io.tenure.core.controller;

import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;

/** Runs a task once for any number of requests: at once, or when its last rest is over. */
public final class Paced {
  /** One round may be on its way back while the next goes out. */
  private static final int MOST_OPEN = 2;

  private final Scheduler scheduler;
  private final Runnable task;
  private long restUntilNanos;
  private boolean scheduled;
  private int open;
  private boolean putOff;

  public Paced(Scheduler scheduler, Runnable task) {
    this.scheduler = scheduler;
    this.task = task;
    restUntilNanos = scheduler.nowNanos();
  }

  public void request() {
    if (open >= MOST_OPEN) {
      putOff = true;
    } else if (!scheduled) {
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

  /**
   * The task waits while two such rounds are open. So whoever answers them has a short queue,
   * however slow it is.
   */
  public void countUntilOver(Async<?> round) {
    open++;
    round.always(
        () -> {
          open--;
          if (putOff) {
            putOff = false;
            request();
          }
        });
  }

  private void run() {
    scheduled = false;
    task.run();
  }
}
