package io.tenure.host.monitor;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Work whose result serves everyone who asks while it is under way or fresh, however many do. */
final class Shared<T> {
  /** Each is answered on the core's thread in the turn that ends the work. */
  private static final int MAX_WAITING = 100;

  private final LongSupplier nowNanos;
  private final long freshNanos;
  private final Supplier<Async<T>> work;
  private @Nullable Async<T> latest;
  private long beganNanos;
  private int waiting;

  Shared(LongSupplier nowNanos, Duration fresh, Supplier<Async<T>> work) {
    this.nowNanos = nowNanos;
    this.work = work;
    freshNanos = fresh.toNanos();
  }

  Async<T> get() {
    if (latest == null || (latest.isDone() && nowNanos.getAsLong() - beganNanos >= freshNanos)) {
      beganNanos = nowNanos.getAsLong();
      waiting = 0;
      latest = Async.attempt(work);
    }
    if (!latest.isDone() && ++waiting > MAX_WAITING) {
      return Async.refused(new Refusal(ErrorCode.OVERLOADED, "too many are asking at once", 1_000));
    }
    return latest;
  }
}
