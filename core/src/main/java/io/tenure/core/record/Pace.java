package io.tenure.core.record;

import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.work.Work;
import io.tenure.core.work.WorkScheduler;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.function.Supplier;

/**
 * A host's work for handover, whoever asks for it. The {@link WorkScheduler} gives it its share of
 * the thread. This spaces the steps out besides, since each makes work for other hosts.
 */
public final class Pace {
  /** How long another host's step may wait for its turn. */
  static final int PATIENCE_MS = 10_000;

  /** The least rest. It stands for the commits and messages that follow from a step. */
  private static final long STEP_NANOS = Duration.ofMillis(1).toNanos();

  /** The rests after a quiet spell are so many times longer, since every host starts together. */
  private static final int SLOW_START = 200;

  /** The pace doubles in so much time spent resting, and halves in so much with nothing to do. */
  private static final double DOUBLING_NANOS = Duration.ofSeconds(4).toNanos();

  private static final double HALVING_NANOS = Duration.ofSeconds(12).toNanos();

  /** Most of what a step costs comes later, as its commits are sent, written and answered. */
  private static final int UNSEEN_PER_WORK = 2;

  /** What moving state counts as. It comes to about 60 MiB a second at ease. */
  private static final int WORK_NANOS_PER_BYTE = 5;

  /** So that one pause of the process, or one rush, does not stop the work for minutes. */
  private static final long MAX_DEBT_NANOS = Duration.ofSeconds(3).toNanos();

  private static final int MAX_WAITING = 1024;

  private final Scheduler scheduler;
  private final WorkScheduler work;
  private final Window window;
  private final int slowStart;
  private final LinkedHashSet<Runnable> waiting = new LinkedHashSet<>();
  private double slowness;
  private long paidUpNanos;
  private long heldUntilNanos;
  private boolean timerSet;

  private Pace(Scheduler scheduler, WorkScheduler work, int slowStart) {
    this.scheduler = scheduler;
    this.work = work;
    window = new Window(scheduler);
    this.slowStart = slowStart;
    slowness = slowStart;
    paidUpNanos = scheduler.nowNanos();
    heldUntilNanos = paidUpNanos;
  }

  public static Pace gentle(Scheduler scheduler, WorkScheduler work) {
    return new Pace(scheduler, work, SLOW_START);
  }

  /** For work that has a deadline, and involves no other host. */
  public static Pace brisk(Scheduler scheduler, WorkScheduler work) {
    return new Pace(scheduler, work, 1);
  }

  /** Runs a step of this host's own in its turn. Each caller has one waiting at most. */
  public <T> Async<T> inTurn(Supplier<Async<T>> step) {
    return window.enter(
        () -> {
          var result = new Async<T>();
          enqueue(() -> Async.attempt(step).forwardTo(result));
          return result;
        });
  }

  /** Pays for the state that a step moves. */
  public void chargeBytes(long bytes) {
    chargeWork(bytes * WORK_NANOS_PER_BYTE);
  }

  /** Runs another host's step in its turn, unless that is too long in coming. */
  <T> Async<T> admit(Supplier<Async<T>> step) {
    if (waiting.size() >= MAX_WAITING) {
      return Async.refused(busy());
    }
    var result = new Async<T>();
    Runnable turn = () -> Async.attempt(step).forwardTo(result);
    Scheduler.Timer deadline =
        scheduler.after(
            Duration.ofMillis(PATIENCE_MS).toNanos(),
            () -> {
              if (waiting.remove(turn)) {
                result.refuse(busy());
              }
            });
    result.always(deadline::cancel);
    enqueue(turn);
    return result;
  }

  /** Runs a step now, whether or not it is its turn. Later steps pay for it. */
  void atOnce(Runnable step) {
    chargeStep();
    finish(step);
  }

  /** Runs the end of a step that is paid for already, and charges only the time that it takes. */
  void finish(Runnable step) {
    long start = scheduler.nowNanos();
    step.run();
    chargeWork(scheduler.nowNanos() - start);
  }

  /** Pays the least for a step, which may be one that this host gives to another. */
  void chargeStep() {
    long idleNanos = Math.max(0, scheduler.nowNanos() - paidUpNanos);
    slowness = Math.min(slowStart, slowness * StrictMath.pow(2, idleNanos / HALVING_NANOS));
    long restNanos = (long) (STEP_NANOS * slowness);
    owe(restNanos);
    slowness = Math.max(1, slowness / StrictMath.pow(2, restNanos / DOUBLING_NANOS));
  }

  /** How long until the steps so far are paid for. */
  long debtNanos() {
    return Math.max(0, paidUpNanos - scheduler.nowNanos());
  }

  /** Waits out the debt of a host that this one's steps give work to. */
  void holdOff(long nanos) {
    long now = scheduler.nowNanos();
    heldUntilNanos = now + Math.max(heldUntilNanos - now, nanos);
  }

  private void enqueue(Runnable turn) {
    waiting.add(turn);
    setTimer();
  }

  /** Once set it stands, so that steps which do not wait cannot starve those that do. */
  private void setTimer() {
    if (timerSet || waiting.isEmpty()) {
      return;
    }
    timerSet = true;
    scheduler.after(
        Math.max(debtNanos(), heldUntilNanos - scheduler.nowNanos()),
        () -> work.run(Work.BULK, this::takeTurn));
  }

  private Async<Done> takeTurn() {
    if (!waiting.isEmpty()) {
      atOnce(waiting.removeFirst());
    }
    timerSet = false;
    setTimer();
    return Async.DONE;
  }

  private void chargeWork(long nanos) {
    work.charge(Work.BULK, nanos * (1 + UNSEEN_PER_WORK));
  }

  private void owe(long nanos) {
    paidUpNanos = scheduler.nowNanos() + Math.min(MAX_DEBT_NANOS, debtNanos() + nanos);
  }

  private static Refusal busy() {
    return new Refusal(ErrorCode.OVERLOADED, "this host has enough background work");
  }
}
