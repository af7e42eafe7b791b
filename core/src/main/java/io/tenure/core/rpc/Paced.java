package io.tenure.core.rpc;

import io.tenure.core.port.Scheduler;
import java.util.concurrent.TimeUnit;

/** Runs a task once for any number of requests: at once, or when its last rest is over. */
public final class Paced {
  /** With fewer, calls on noisy machines often wait for a whole round before their own begins. */
  private static final int MOST_OPEN = 6;

  /** A round that took so long has met a queue, which more than two would keep from ending. */
  private static final long QUEUED_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  private static final int MOST_OPEN_IF_QUEUED = 2;

  private final Scheduler scheduler;
  private final Runnable task;
  private long restUntilNanos;
  private boolean scheduled;
  private int open;
  private int mostOpen = MOST_OPEN;
  private boolean putOff;

  public Paced(Scheduler scheduler, Runnable task) {
    this.scheduler = scheduler;
    this.task = task;
    restUntilNanos = scheduler.nowNanos();
  }

  public void request() {
    if (open >= mostOpen) {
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
   * The task waits while too many such rounds are open. So whoever answers them has a short queue,
   * however slow it is. See journal/bounded-signatures.md.
   */
  public void countUntilOver(Async<?> round) {
    open++;
    long beganNanos = scheduler.nowNanos();
    round.always(
        () -> {
          open--;
          mostOpen =
              scheduler.nowNanos() - beganNanos < QUEUED_NANOS ? MOST_OPEN : MOST_OPEN_IF_QUEUED;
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
