package io.tenure.core.controller.raft;

import io.microraft.RaftNodeStatus;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.CandidateState;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.impl.task.PreVoteTimeoutTask;
import io.microraft.impl.task.RaftNodeStatusAwareTask;
import io.tenure.core.port.Ports;
import io.tenure.core.work.Timings;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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
  private final LongSupplier graceNanos;
  private BooleanSupplier nodeRuns = () -> false;
  private Supplier<@Nullable CandidateState> preVote = () -> null;
  private Supplier<@Nullable CandidateState> vote = () -> null;
  private @Nullable CandidateState timedPreVote;
  private @Nullable CandidateState timedVote;

  /** The library takes time zero for "long ago". */
  private long clockNanos = Duration.ofHours(1).toNanos();

  private long readAtNanos;
  private boolean running;

  RaftLoop(Ports ports, VoterLog log, LongSupplier graceNanos) {
    this.ports = ports;
    this.log = log;
    this.graceNanos = graceNanos;
    readAtNanos = ports.scheduler().nowNanos();
  }

  /** Must come before the node's first task. */
  void serve(RaftNodeImpl node) {
    preVote = () -> node.state().preCandidateState();
    vote = () -> node.state().candidateState();
    nodeRuns =
        () ->
            node.getStatus() != RaftNodeStatus.INITIAL
                && !RaftNodeStatus.isTerminal(node.getStatus());
  }

  Clock clock() {
    InstantSource source = () -> Instant.EPOCH.plusNanos(readClock() * SPEED);
    return source.withZone(ZoneOffset.UTC);
  }

  /** Moves the library's clock on, without its timers. */
  void skipLeaderTimeout() {
    clockNanos += Timings.LEADER_TIMEOUT_NANOS;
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
      int term = log.ballot().getTerm();
      // The candidate's requests leave only then.
      emitAfterSync(() -> timeElection(term, nanos, task));
      timedVote = vote.get();
    } else {
      ports.scheduler().after(nanos, () -> execute(task));
      timedPreVote = task instanceof PreVoteTimeoutTask ? preVote.get() : timedPreVote;
    }
  }

  /** The library's timer would end whichever election it found under way. */
  private void timeElection(int term, long usualNanos, Runnable standAgain) {
    // An answer waits for the sync under way at its voter, and for the next, however slow those
    // are.
    long nanos = usualNanos + 3 * log.usualSyncNanos() + grace() / 2;
    ports
        .scheduler()
        .after(
            nanos + ports.random().nextLong(nanos),
            () -> {
              if (log.ballot().getTerm() == term) {
                execute(standAgain);
              }
            });
  }

  /** The library's timeout is fixed, so grace slows its clock. Nothing safe depends on that. */
  private long readClock() {
    long now = ports.scheduler().nowNanos();
    double rate = (double) Timings.LEADER_TIMEOUT_NANOS / (Timings.LEADER_TIMEOUT_NANOS + grace());
    clockNanos += (long) ((now - readAtNanos) * rate);
    readAtNanos = now;
    return clockNanos;
  }

  long grace() {
    return graceNanos.getAsLong();
  }

  /**
   * The library begins a pre-vote or a vote inside a catch of its own. Each first notes the round
   * and last sets its timer, so a round with no timer is one that failed.
   */
  private static void requireTimed(@Nullable CandidateState round, @Nullable CandidateState timed) {
    if (round != null && !round.equals(timed)) {
      throw new IllegalStateException("Raft failed as it began an election, and has logged why");
    }
  }

  private void run() {
    if (!running) {
      running = true;
      while (!tasks.isEmpty() || !effects.isEmpty()) {
        Runnable next = (tasks.isEmpty() ? effects : tasks).remove();
        if (next instanceof RaftNodeStatusAwareTask task && nodeRuns.getAsBoolean()) {
          Internals.runUncaught(task);
        } else {
          next.run();
        }
        requireTimed(preVote.get(), timedPreVote);
        requireTimed(vote.get(), timedVote);
      }
      running = false;
    }
  }
}
