package io.tenure.host.disk;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Runs file work off the core thread: in order for one name, side by side for different names, so
 * that a vote never waits behind a bulk write. A name has a thread only while it has work.
 */
final class Lanes implements AutoCloseable {
  /** Work on one file. */
  interface Job {
    void run() throws IOException;
  }

  private final Executor core;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("disk-", 0).daemon().factory());
  private final Map<String, Queue<Job>> busy = new HashMap<>();
  private volatile boolean stopped;

  Lanes(Executor core) {
    this.core = core;
  }

  void run(String name, Job job) {
    if (enqueue(name, job)) {
      threads.execute(() -> drain(name));
    }
  }

  /** From another lane's job. It takes that lane's thread, unless this one has its own already. */
  void runHere(String name, Job job) {
    if (enqueue(name, job)) {
      drain(name);
    }
  }

  void run(String name, Job job, Runnable done) {
    run(
        name,
        () -> {
          job.run();
          reply(done);
        });
  }

  /** Hands a callback to the core thread. */
  void reply(Runnable done) {
    if (!stopped) {
      core.execute(done);
    }
  }

  @Override
  public void close() {
    stopped = true;
    threads.close();
  }

  /** Whether the lane was idle. */
  private synchronized boolean enqueue(String name, Job job) {
    boolean idle = !busy.containsKey(name);
    busy.computeIfAbsent(name, _ -> new ArrayDeque<>()).add(job);
    return idle;
  }

  private synchronized @Nullable Job next(String name) {
    Queue<Job> jobs = busy.get(name);
    Job job = jobs == null ? null : jobs.poll();
    if (job == null) {
      busy.remove(name);
    }
    return job;
  }

  private void drain(String name) {
    try {
      for (Job job = next(name); job != null; job = next(name)) {
        job.run();
      }
    } catch (IOException | RuntimeException | Error failed) {
      // The lane stays busy for good: after a failed sync, a later one could succeed and lie.
      reply(
          () -> {
            throw new IllegalStateException(
                "The disk failed on %s (%s). Free some space or replace the disk, then start the host again."
                    .formatted(name, failed),
                failed);
          });
    }
  }
}
