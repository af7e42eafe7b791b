package io.tenure.core.work;

import io.tenure.core.port.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.PriorityQueue;

/** Each turn is other work of a given length, and then the timers that were due by its end. */
public final class Turns implements Scheduler {
  private record Task(long due, Runnable work) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::due));
  long now;

  public void run(long nanos, long turnNanos) {
    for (long end = now + nanos; now < end; ) {
      now += turnNanos;
      var due = new ArrayList<Task>();
      while (!tasks.isEmpty() && tasks.element().due() <= now) {
        due.add(tasks.remove());
      }
      due.forEach(task -> task.work().run());
    }
  }

  @Override
  public long nowNanos() {
    return now;
  }

  @Override
  public long wallMillis() {
    return now / 1_000_000;
  }

  @Override
  public Timer after(long delayNanos, Runnable work) {
    var task = new Task(now + delayNanos, work);
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  @Override
  public void soon(Runnable work) {
    after(0, work);
  }
}
