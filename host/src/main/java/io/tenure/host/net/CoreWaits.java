package io.tenure.host.net;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * What Linux has counted of one thread's waits for a core. Elsewhere a thread seems never to wait.
 *
 * @param ranNanos all the time for which it has run
 * @param waitedNanos all the time for which it could have run, and had no core
 * @param runs how often it has been given one
 * @param processNanos the time that its process has run for, divided by its processors
 */
record CoreWaits(long ranNanos, long waitedNanos, long runs, long processNanos) {
  static final CoreWaits NONE = new CoreWaits(0, 0, 0, 0);

  private static final Path SCHEDSTAT = Path.of("/proc/thread-self/schedstat");
  private static final boolean COUNTED = Files.isReadable(SCHEDSTAT);
  private static final int PROCESSORS = Runtime.getRuntime().availableProcessors();
  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  long busyNanos() {
    return ranNanos + waitedNanos;
  }

  static CoreWaits ofThisThread() {
    try {
      String[] fields = COUNTED ? Files.readString(SCHEDSTAT).strip().split(" ", -1) : null;
      return fields == null
          ? NONE
          : new CoreWaits(
              Long.parseLong(fields[0]),
              Long.parseLong(fields[1]),
              Long.parseLong(fields[2]),
              SYSTEM.getProcessCpuTime() / PROCESSORS);
    } catch (IOException outOfDescriptors) {
      return NONE;
    }
  }
}
