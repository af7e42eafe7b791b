package io.tenure.host.net;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Linux's time since boot, which runs on while the machine is suspended and which nobody can set.
 * {@code /proc/uptime} is no substitute: some sandboxes work it out from the wall clock.
 */
final class BootClock {
  private static final int CLOCK_BOOTTIME = 7;

  @SuppressWarnings("restricted")
  private static final MethodHandle CLOCK_GETTIME =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
              Linker.Option.critical(true));

  private BootClock() {}

  static long nanos() {
    var timespec = new long[2];
    int status;
    try {
      status = (int) CLOCK_GETTIME.invokeExact(CLOCK_BOOTTIME, MemorySegment.ofArray(timespec));
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
    if (status != 0) {
      throw new IllegalStateException("A host needs a kernel that offers CLOCK_BOOTTIME.");
    }
    return timespec[0] * 1_000_000_000L + timespec[1];
  }
}
