package io.tenure.core.work;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import java.util.function.Supplier;

/** A piece of work that waits for the thread. It is either started, or shed untouched. */
public abstract class Job {
  private final int bytes;
  private final long patienceNanos;
  private long sinceNanos;

  /**
   * @param bytes how much state it handles on this thread, as far as that is known beforehand
   * @param patienceNanos how long it may wait to start
   */
  protected Job(int bytes, long patienceNanos) {
    this.bytes = bytes;
    this.patienceNanos = patienceNanos;
  }

  /** Must throw no refusal. */
  protected abstract void start();

  protected abstract void shed(Refusal overloaded);

  public final int bytes() {
    return bytes;
  }

  public final long patienceNanos() {
    return patienceNanos;
  }

  final void queued(long now) {
    sinceNanos = now;
  }

  final long waitNanos(long now) {
    return now - sinceNanos;
  }

  final boolean isLate(long now) {
    return waitNanos(now) > patienceNanos;
  }

  /** A step with a result. */
  static final class Step<T> extends Job {
    final Async<T> result = new Async<>();
    private final Supplier<Async<T>> step;

    Step(int bytes, long patienceNanos, Supplier<Async<T>> step) {
      super(bytes, patienceNanos);
      this.step = step;
    }

    @Override
    protected void start() {
      Async.attempt(step).forwardTo(result);
    }

    @Override
    protected void shed(Refusal overloaded) {
      result.refuse(overloaded);
    }
  }
}
