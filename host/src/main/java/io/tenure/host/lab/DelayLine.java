package io.tenure.host.lab;

import io.tenure.core.port.Scheduler;
import java.util.ArrayDeque;

/** Runs tasks some time after they are added, in order, on one timer. */
final class DelayLine {
  private record Delayed(long dueNanos, Runnable task) {}

  private final Scheduler scheduler;
  private final ArrayDeque<Delayed> queue = new ArrayDeque<>();
  private long delayNanos;

  DelayLine(Scheduler scheduler, long delayNanos) {
    this.scheduler = scheduler;
    this.delayNanos = delayNanos;
  }

  /** For tasks added from now on. */
  void delay(long nanos) {
    delayNanos = nanos;
  }

  boolean passesAtOnce() {
    return delayNanos == 0 && queue.isEmpty();
  }

  void add(Runnable task) {
    if (passesAtOnce()) {
      task.run();
      return;
    }
    if (queue.isEmpty()) {
      scheduler.after(delayNanos, this::runDue);
    }
    queue.add(new Delayed(scheduler.nowNanos() + delayNanos, task));
  }

  private void runDue() {
    long now = scheduler.nowNanos();
    while (!queue.isEmpty() && queue.element().dueNanos() - now <= 0) {
      queue.remove().task().run();
    }
    if (!queue.isEmpty()) {
      scheduler.after(queue.element().dueNanos() - scheduler.nowNanos(), this::runDue);
    }
  }
}
