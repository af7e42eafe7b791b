package io.tenure.core.record;

import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;

/**
 * Limits how many of a host's own background steps are under way. It takes many to keep a distant
 * cluster busy, but once they stand in a queue, here or there, more would only lengthen it.
 */
final class Window {
  private static final int FEWEST = 8;
  private static final int MOST = 64;

  /** Two round trips to the farthest region take less, so a longer step has stood in a queue. */
  private static final long PROMPT_NANOS = Duration.ofSeconds(1).toNanos();

  private final Scheduler scheduler;
  private final Queue<Runnable> waiting = new ArrayDeque<>(0);
  private double width = FEWEST;
  private int open;

  Window(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** The step must throw no refusal, and must not end at once. */
  <T> Async<T> enter(Supplier<Async<T>> step) {
    var result = new Async<T>();
    waiting.add(
        () -> {
          long beganNanos = scheduler.nowNanos();
          Async<T> outcome = step.get();
          outcome.always(() -> leave(scheduler.nowNanos() - beganNanos));
          outcome.forwardTo(result);
        });
    startMore();
    return result;
  }

  private void leave(long tookNanos) {
    open--;
    width = Math.clamp(width + (tookNanos < PROMPT_NANOS ? 0.25 : -1), FEWEST, MOST);
    startMore();
  }

  private void startMore() {
    while (open < width && !waiting.isEmpty()) {
      open++;
      waiting.remove().run();
    }
  }
}
