package io.tenure.core.controller.raft;

import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.tenure.core.port.Ports;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * MicroRaft's executor and clock, on the host's one thread. What the library's tasks cause runs
 * after them, not inside: the library swallows exceptions, and believes that a flush has finished.
 */
final class RaftLoop implements RaftNodeExecutor {
  /** The library's heartbeats are set in whole seconds, so its clock runs fast. */
  static final int SPEED = 4;

  private final Ports ports;
  private final VoterLog log;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Queue<Runnable> effects = new ArrayDeque<>();
  private long originNanos;
  private boolean running;

  RaftLoop(Ports ports, VoterLog log) {
    this.ports = ports;
    this.log = log;
    // The library takes time zero for "long ago".
    originNanos = ports.scheduler().nowNanos() - Duration.ofHours(1).toNanos();
  }

  Clock clock() {
    InstantSource source =
        () -> Instant.EPOCH.plusNanos((ports.scheduler().nowNanos() - originNanos) * SPEED);
    return source.withZone(ZoneOffset.UTC);
  }

  /** Moves the library's clock on, without its timers. */
  void skip(long nanos) {
    originNanos -= nanos;
  }

  /**
   * Every call into the library goes through here. It catches whatever {@link #execute} throws, so
   * the queues must never be run from inside it.
   */
  void enter(Runnable call) {
    if (running) {
      call.run();
    } else {
      execute(call);
    }
  }

  void emit(Runnable effect) {
    effects.add(effect);
    run();
  }

  void emitAfterSync(Runnable effect) {
    log.afterSync(() -> emit(effect));
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    run();
  }

  @Override
  public void submit(Runnable task) {
    execute(task);
  }

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    long nanos = unit.toNanos(delay) / SPEED;
    if (task instanceof LeaderElectionTimeoutTask) {
      // An election takes a sync at the candidate and one at each voter, however slow those are.
      nanos += 3 * log.lastSyncNanos();
      nanos += ports.random().nextLong(nanos);
    }
    ports.scheduler().after(nanos, () -> execute(task));
  }

  private void run() {
    if (!running) {
      running = true;
      while (!tasks.isEmpty() || !effects.isEmpty()) {
        (tasks.isEmpty() ? effects : tasks).remove().run();
      }
      running = false;
    }
  }
}
