package io.tenure.experiments.rocksdb;

import io.tenure.core.port.Scheduler;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.HdrHistogram.Histogram;

/** A core thread for the race. It times the tasks of timers, which is where compaction runs. */
final class Loop implements Scheduler, Executor {
  private record Due(long nanos, Runnable task) {}

  final Histogram timerMicros = new Histogram(3);
  private final BlockingQueue<Runnable> input = new LinkedBlockingQueue<>();
  private final Queue<Runnable> soon = new ArrayDeque<>();
  private final Queue<Due> timers = new PriorityQueue<>(Comparator.comparingLong(Due::nanos));

  void runUntil(BooleanSupplier finished) throws InterruptedException {
    while (!finished.getAsBoolean()) {
      for (Runnable task = soon.poll(); task != null; task = soon.poll()) {
        task.run();
      }
      long wait = timers.isEmpty() ? 1_000_000 : timers.element().nanos() - nowNanos();
      Runnable task = input.poll(wait, TimeUnit.NANOSECONDS);
      if (task != null) {
        task.run();
      }
      long began = nowNanos();
      if (!timers.isEmpty() && timers.element().nanos() <= began) {
        timers.remove().task().run();
        timerMicros.recordValue((nowNanos() - began) / 1000);
      }
    }
  }

  @Override
  public void execute(Runnable task) {
    input.add(task);
  }

  @Override
  public long nowNanos() {
    return System.nanoTime();
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public Timer after(long delayNanos, Runnable task) {
    var due = new Due(nowNanos() + delayNanos, task);
    timers.add(due);
    return () -> timers.remove(due);
  }

  @Override
  public void soon(Runnable task) {
    soon.add(task);
  }
}
