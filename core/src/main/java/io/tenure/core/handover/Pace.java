package io.tenure.core.handover;

import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.work.Work;
import io.tenure.core.work.WorkScheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;

/**
 * Limits how many of a host's own background steps await their outcome; the {@link WorkScheduler}
 * says when each starts. It takes many to keep a distant cluster busy, but once they stand in a
 * queue, here or there, more would only lengthen it.
 */
public final class Pace {
  /** A step that moves more state than this counts as several. */
  static final int STEP_BYTES = 128 << 10;

  private static final int FEWEST = 2;
  private static final int AT_FIRST = 8;

  /** Half a second of a far region's round trip and two commits, at 32 MiB a second. */
  private static final int MOST = 128;

  /**
   * As in TCP, a narrow window gains most by each prompt step. So all senders come to the same
   * width, and steps that are late for other reasons do not close it (journal/cheaper-moves.md).
   */
  private static final double RISE_IN_A_ROUND = 10;

  private static final double MOST_RISE = 2;

  /** Two round trips to the farthest region take less, so a longer step has stood in a queue. */
  private static final long PROMPT_NANOS = Duration.ofSeconds(1).toNanos();

  private final Scheduler scheduler;
  private final WorkScheduler work;
  private final Queue<Runnable> waiting = new ArrayDeque<>(0);
  private Work kind;
  private double width = AT_FIRST;
  private long open;

  /** Of the steps since none was open. The next is likely to be as heavy. */
  private long heaviest;

  private long stepBytes;
  private long advances;
  private boolean starting;

  public Pace(Scheduler scheduler, WorkScheduler work, Work kind) {
    this.scheduler = scheduler;
    this.work = work;
    this.kind = kind;
  }

  /** The class of the steps that have yet to ask for the thread. */
  void setKind(Work kind) {
    this.kind = kind;
  }

  /** Runs a step in its turn. Each caller has a few waiting at most. */
  <T> Async<T> inTurn(Supplier<Async<T>> step) {
    var result = new Async<T>();
    waiting.add(() -> work.run(kind, () -> start(step)).forwardTo(result));
    startNext();
    return result;
  }

  /** Inside a step: pays for the state that it moves. Returns whether the step may go on. */
  boolean moved(long bytes) {
    stepBytes += bytes;
    return work.moved(bytes);
  }

  /** How much state a step should gather. */
  int lotBytes() {
    return work.stepBytes(kind);
  }

  /** Something that a step set out to do is done for good. A step may end with nothing done. */
  void advanced() {
    advances++;
  }

  long advances() {
    return advances;
  }

  private <T> Async<T> start(Supplier<Async<T>> step) {
    long beganNanos = scheduler.nowNanos();
    stepBytes = 0;
    Async<T> outcome = Async.attempt(step);
    // A step that waits for nobody shows nothing about the queues.
    if (!outcome.isDone()) {
      long weight = Math.max(1, stepBytes / STEP_BYTES);
      heaviest = open == 0 ? weight : Math.max(heaviest, weight);
      open += weight;
      outcome.always(() -> leave(weight, scheduler.nowNanos() - beganNanos));
    }
    starting = false;
    startNext();
    return outcome;
  }

  private void leave(long weight, long tookNanos) {
    open -= weight;
    double rise = Math.min(MOST_RISE, RISE_IN_A_ROUND / width);
    double change =
        tookNanos >= PROMPT_NANOS ? -weight : work.isQueuedAfar() ? -0.5 * weight : rise;
    width = Math.clamp(width + change, FEWEST, MOST);
    startNext();
  }

  /** One at a time, since a step's weight is known only once it has started. */
  private void startNext() {
    if (!starting && (open == 0 || open + heaviest <= width) && !waiting.isEmpty()) {
      starting = true;
      waiting.remove().run();
    }
  }
}
