package io.tenure.core.record;

import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Ends the wait for a call that may rightly take long, once its receiver is known to be gone. */
final class Watch {
  // Often at first, since a failover takes little longer, and less so for a claim that waits long.
  private static final long FIRST_PERIOD_NANOS = Duration.ofMillis(20).toNanos();
  private static final long LAST_PERIOD_NANOS = Duration.ofMillis(100).toNanos();

  private final Scheduler scheduler;
  private final Async<?> call;
  private final BooleanSupplier gone;
  private long periodNanos = FIRST_PERIOD_NANOS;
  private Scheduler.Timer next;

  private Watch(Scheduler scheduler, Async<?> call, long firstNanos, BooleanSupplier gone) {
    this.scheduler = scheduler;
    this.call = call;
    this.gone = gone;
    next = scheduler.after(firstNanos, this::look);
  }

  static <T> Async<T> over(Scheduler scheduler, Async<T> call, BooleanSupplier gone) {
    return over(scheduler, call, FIRST_PERIOD_NANOS, gone);
  }

  /** For a receiver that cannot count as gone any sooner, so that most calls wake nothing. */
  static <T> Async<T> over(
      Scheduler scheduler, Async<T> call, long firstNanos, BooleanSupplier gone) {
    var watch = new Watch(scheduler, call, firstNanos, gone);
    call.always(() -> watch.next.cancel());
    return call;
  }

  static Refusal gone() {
    return new Refusal(ErrorCode.UNKNOWN, "the host that had the call is gone");
  }

  private void look() {
    if (gone.getAsBoolean()) {
      call.refuse(gone());
    } else {
      periodNanos = Math.min(periodNanos + periodNanos / 16, LAST_PERIOD_NANOS);
      next = scheduler.after(periodNanos, this::look);
    }
  }
}
