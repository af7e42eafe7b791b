package io.tenure.core.work;

import io.tenure.core.rpc.Async;
import java.util.function.Supplier;

/** A piece of work that waits for the thread. It is refused, untouched, once out of patience. */
record Job<T>(
    long sinceNanos, long patienceNanos, int bytes, Supplier<Async<T>> work, Async<T> result) {

  long waitNanos(long now) {
    return now - sinceNanos;
  }

  boolean isLate(long now) {
    return waitNanos(now) > patienceNanos;
  }

  void start() {
    Async.attempt(work).forwardTo(result);
  }
}
