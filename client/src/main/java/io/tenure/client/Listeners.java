package io.tenure.client;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the application's listeners, which may block, on threads of their own. One event can concern
 * every object at once, so those for which no thread can be had wait in line.
 */
final class Listeners {
  private int maxThreads;
  private final Executor threads;
  private final Consumer<Runnable> later;
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private int working;
  private boolean retrying;

  /**
   * @param threads gives each task a thread at once
   * @param later runs a task after a short while
   */
  Listeners(int maxThreads, Executor threads, Consumer<Runnable> later) {
    this.maxThreads = maxThreads;
    this.threads = threads;
    this.later = later;
  }

  synchronized void run(Runnable listener) {
    waiting.add(listener);
    addWorker();
  }

  synchronized void allow(int count) {
    maxThreads = count;
    addWorkers();
  }

  private synchronized void addWorker() {
    if (working >= maxThreads || retrying) {
      return;
    }
    try {
      threads.execute(this::work);
      working++;
    } catch (OutOfMemoryError noThread) {
      retrying = true;
      later.accept(this::retry);
    }
  }

  private synchronized void retry() {
    retrying = false;
    addWorkers();
  }

  private void addWorkers() {
    for (int wanted = Math.min(waiting.size(), maxThreads); wanted > 0 && !retrying; wanted--) {
      addWorker();
    }
  }

  private void work() {
    for (Runnable listener = next(); listener != null; listener = next()) {
      try {
        listener.run();
      } catch (RuntimeException | Error thrown) {
        Thread own = Thread.currentThread();
        own.getUncaughtExceptionHandler().uncaughtException(own, thrown);
      }
    }
  }

  private synchronized @Nullable Runnable next() {
    Runnable listener = waiting.poll();
    if (listener == null) {
      working--;
    }
    return listener;
  }
}
