package io.tenure.core.rpc;

import io.tenure.core.port.Scheduler;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs costly work once at a time. All who ask meanwhile share the next run, so none is stale. */
public final class SharedRuns<T> {
  private final Scheduler scheduler;
  private final LongSupplier restNanos;
  private final Supplier<Async<T>> work;
  private @Nullable Async<T> next;
  private boolean busy;

  public SharedRuns(Scheduler scheduler, LongSupplier restNanos, Supplier<Async<T>> work) {
    this.scheduler = scheduler;
    this.restNanos = restNanos;
    this.work = work;
  }

  /** The outcome of a run that begins no earlier than this call. */
  public Async<T> join() {
    Async<T> joined = next == null ? new Async<>() : next;
    next = joined;
    runIfIdle();
    return joined;
  }

  private void runIfIdle() {
    Async<T> asked = next;
    if (busy || asked == null) {
      return;
    }
    busy = true;
    next = null;
    Async.attempt(work).forwardTo(asked);
    asked.always(this::rest);
  }

  private void rest() {
    long nanos = restNanos.getAsLong();
    if (nanos == 0) {
      rested();
    } else {
      scheduler.after(nanos, this::rested);
    }
  }

  private void rested() {
    busy = false;
    runIfIdle();
  }
}
