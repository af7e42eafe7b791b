package io.tenure.core.port;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One thread: its time, and the work that waits for it. */
public interface Scheduler {
  /**
   * Monotonic. Only differences mean anything, and only within one process. It may stand still
   * while a task runs, at a moment after all of that task's input had come: to everyone else, the
   * task took no time and its output was late.
   */
  long nowNanos();

  /** Reads the clock again, which is dear. For timing work within one task. */
  default long freshNanos() {
    return nowNanos();
  }

  /** For people, and for work that is cheaper if all hosts do it at once. It may be wrong. */
  long wallMillis();

  Timer after(long delayNanos, Runnable task);

  /** Runs once the input at hand is handled, which is how work gathers into batches. */
  void soon(Runnable task);

  /** From another thread of the process. One thread's tasks run in the order given. */
  default void post(Runnable task) {
    soon(task);
  }

  /** Has the step run whenever a task begins, once all of that task's input has come. */
  default void beforeEachTask(Runnable step) {
    throw new UnsupportedOperationException("this thread serves no shards");
  }

  /**
   * From another thread: reads this one's state while it is between tasks, and so spares both a
   * wake-up. The question may use no port. Null at once if this thread is at work.
   */
  default <T> @Nullable T ifIdle(Supplier<T> question) {
    return null;
  }

  /**
   * How far apart to start work whose cost is mostly fixed, such as syncs. It is zero unless the
   * thread is so far behind that what waits for that work would wait anyway.
   */
  default long spacingNanos() {
    return 0;
  }

  /**
   * How far apart this thread's turns begin because it or its machine is short of CPU. Whatever
   * comes to it, a timer too, may wait so long. It is zero on a host with room. From any thread.
   */
  default long restNanos() {
    return 0;
  }

  /** On this thread. It takes some tens of microseconds. */
  default ThreadTimes times() {
    return ThreadTimes.NONE;
  }

  /** A change has met another that is under way, so the two could have shared a turn. */
  default void noteCrowd() {}

  /** Another replica took so long to sync a batch and answer. Beside that a rest is little felt. */
  default void noteAnswer(long nanos) {}

  /**
   * Runs a long computation where it holds nothing up, and then hands over its result. It may read
   * only what nothing changes meanwhile, and use no port.
   */
  default <T> void elsewhere(Supplier<T> computation, Consumer<T> then) {
    soon(() -> then.accept(computation.get()));
  }

  /** The same for one that calls are waiting for, which goes ahead of the host's other work. */
  default <T> void elsewhereFirst(Supplier<T> computation, Consumer<T> then) {
    elsewhere(computation, then);
  }

  /** Repeats for as long as the process lives, first after one period. */
  default void every(long periodNanos, Runnable task) {
    after(
        periodNanos,
        () -> {
          task.run();
          every(periodNanos, task);
        });
  }

  /** A task that has yet to run. */
  interface Timer {
    void cancel();
  }
}
