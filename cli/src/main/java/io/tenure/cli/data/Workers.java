package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;

/** Runs a bounded number of tasks side by side, and stops at the first that fails. */
public final class Workers {
  private final int limit;
  private final Semaphore free;
  private final AtomicReference<RuntimeException> failure = new AtomicReference<>();

  public Workers(int limit) {
    this.limit = limit;
    free = new Semaphore(limit);
  }

  /** Waits for a free worker. Throws an earlier task's {@link CommandFailure}, if there was one. */
  public void run(Runnable task) {
    if (failure.get() != null) {
      finish();
    }
    free.acquireUninterruptibly();
    Thread.startVirtualThread(
        () -> {
          try {
            task.run();
          } catch (RuntimeException failed) {
            failure.compareAndSet(null, failed);
          } finally {
            free.release();
          }
        });
  }

  public void finish() {
    free.acquireUninterruptibly(limit);
    free.release(limit);
    RuntimeException failed = failure.get();
    if (failed != null) {
      throw failed;
    }
  }
}
