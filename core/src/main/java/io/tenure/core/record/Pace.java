package io.tenure.core.record;

import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.function.Supplier;

/**
 * Keeps all of one host's background work, whoever asks for it, to a small share of its time. Work
 * comes in short steps, and each is paid for by a rest. The rest grows with the time that the step
 * took and with how late it began, so cold code, a slow disk and busy cores all slow the work down.
 */
public final class Pace {
  /** How long another host's step may wait for its turn. */
  static final int PATIENCE_MS = 10_000;

  /** The least rest. It stands for the commits and messages that follow from a step. */
  private static final long STEP_NANOS = Duration.ofMillis(5).toNanos();

  /** The rests after a quiet spell are so many times longer, since every host starts together. */
  private static final int SLOW_START = 40;

  /** The pace doubles in so much time spent resting, and halves in so much with nothing to do. */
  private static final double DOUBLING_NANOS = Duration.ofSeconds(6).toNanos();

  private static final double HALVING_NANOS = Duration.ofSeconds(12).toNanos();
  private static final int REST_PER_WORK = 30;
  private static final int REST_PER_LATENESS = 4;
  private static final long BYTES_PER_SECOND = 8 << 20;

  /** So that one pause of the process, or one rush, does not stop the work for minutes. */
  private static final long MAX_DEBT_NANOS = Duration.ofSeconds(3).toNanos();

  private static final int MAX_WAITING = 1024;

  private final Scheduler scheduler;
  private final int slowStart;
  private final LinkedHashSet<Runnable> waiting = new LinkedHashSet<>();
  private double slowness;
  private long paidUpNanos;
  private long heldUntilNanos;
  private boolean timerSet;

  private Pace(Scheduler scheduler, int slowStart) {
    this.scheduler = scheduler;
    this.slowStart = slowStart;
    slowness = slowStart;
    paidUpNanos = scheduler.nowNanos();
    heldUntilNanos = paidUpNanos;
  }

  public static Pace gentle(Scheduler scheduler) {
    return new Pace(scheduler, SLOW_START);
  }

  /** For work that has a deadline, and involves no other host. */
  public static Pace brisk(Scheduler scheduler) {
    return new Pace(scheduler, 1);
  }

  /** Runs a step of this host's own in its turn. Each caller has one waiting at most. */
  public <T> Async<T> inTurn(Supplier<Async<T>> step) {
    var result = new Async<T>();
    enqueue(() -> Async.attempt(step).forwardTo(result));
    return result;
  }

  /** Pays for the state that a step moves. */
  public void chargeBytes(long bytes) {
    owe(bytes * 1_000_000_000L / BYTES_PER_SECOND);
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

  /** Runs a step that may not wait, as a client could be behind it. Later steps pay for it. */
  void atOnce(Runnable step) {
    run(step, 0);
  }

  /** Runs the end of a step that is paid for already, and charges only the time that it takes. */
  void finish(Runnable work) {
    long start = scheduler.nowNanos();
    work.run();
    owe((scheduler.nowNanos() - start) * REST_PER_WORK);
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
    long now = scheduler.nowNanos();
    long due = now + Math.max(debtNanos(), heldUntilNanos - now);
    scheduler.after(
        due - now,
        () -> {
          if (!waiting.isEmpty()) {
            run(waiting.removeFirst(), scheduler.nowNanos() - due);
          }
          timerSet = false;
          setTimer();
        });
  }

  private void run(Runnable step, long lateNanos) {
    chargeStep();
    finish(step);
    owe(lateNanos * REST_PER_LATENESS);
  }

  private void owe(long nanos) {
    paidUpNanos = scheduler.nowNanos() + Math.min(MAX_DEBT_NANOS, debtNanos() + nanos);
  }

  private static Refusal busy() {
    return new Refusal(ErrorCode.OVERLOADED, "this host has enough background work");
  }
}
