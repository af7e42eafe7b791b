package io.tenure.host.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.concurrent.ThreadFactory;

/**
 * Threads that ask Linux for a short time slice. From Linux 6.12 such a thread, when woken on a
 * busy processor, takes it at once and not at a later clock tick. Its share of the processor is the
 * same, so this needs no privilege. Earlier kernels ignore the request.
 */
public record PromptThreads(ThreadFactory threads, long sliceNanos) implements ThreadFactory {
  /** The number of {@code sched_setattr}; that of {@code sched_getattr} is one more. */
  private static final Map<String, Long> SET_ATTRIBUTES =
      Map.of("Linux amd64", 314L, "Linux aarch64", 274L);

  private static final long ATTRIBUTES_BYTES = 48;
  private static final long SLICE_OFFSET = 24;

  @Override
  public Thread newThread(Runnable task) {
    return threads.newThread(
        () -> {
          ask();
          task.run();
        });
  }

  /** The attributes are read first, so that an operator's choice of policy or niceness stays. */
  @SuppressWarnings("restricted")
  private void ask() {
    Long set =
        SET_ATTRIBUTES.get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));
    if (set == null || !Processors.areAmple()) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    MethodHandle call =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("syscall"),
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    try (var arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      if ((long) call.invokeExact(set + 1, 0L, attributes, ATTRIBUTES_BYTES, 0L) == 0) {
        attributes.set(JAVA_LONG, SLICE_OFFSET, sliceNanos);
        // A refusal costs only promptness.
        long _ = (long) call.invokeExact((long) set, 0L, attributes, 0L, 0L);
      }
    } catch (Throwable impossible) {
      throw new AssertionError(impossible);
    }
  }
}
