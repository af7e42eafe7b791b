package io.tenure.core.rpc;

import io.tenure.core.port.Scheduler;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Waits as steps of an {@link Async} chain. */
public final class Delays {
  private static final long POLL_NANOS = 50_000_000;

  private Delays() {}

  public static Async<Done> after(Scheduler scheduler, long nanos) {
    var over = new Async<Done>();
    scheduler.after(nanos, () -> over.complete(Done.DONE));
    return over;
  }

  /** Runs a computation {@link Scheduler#elsewhere elsewhere}. It may throw a refusal. */
  public static <T> Async<T> elsewhere(Scheduler scheduler, Supplier<T> computation) {
    return compute(scheduler::elsewhere, computation);
  }

  /** The same for one that calls are waiting for. */
  public static <T> Async<T> elsewhereFirst(Scheduler scheduler, Supplier<T> computation) {
    return compute(scheduler::elsewhereFirst, computation);
  }

  private static <T> Async<T> compute(
      BiConsumer<Supplier<Async<T>>, Consumer<Async<T>>> thread, Supplier<T> computation) {
    var result = new Async<T>();
    thread.accept(
        () -> Async.attempt(() -> Async.of(computation.get())),
        outcome -> outcome.forwardTo(result));
    return result;
  }

  /** Whether the condition came to hold in about so long. It polls, so it is for rare work. */
  public static Async<Boolean> until(Scheduler scheduler, long nanos, BooleanSupplier condition) {
    boolean holds = condition.getAsBoolean();
    return holds || nanos <= 0
        ? Async.of(holds)
        : after(scheduler, POLL_NANOS).then(_ -> until(scheduler, nanos - POLL_NANOS, condition));
  }
}
