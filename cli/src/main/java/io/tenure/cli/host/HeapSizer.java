package io.tenure.cli.host;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;
import java.util.Timer;
import java.util.TimerTask;
import java.util.stream.Stream;

/**
 * Keeps a busy host's collections seconds apart. G1 grows a heap only until pauses take a hundredth
 * of the time, and a call needs three hosts, so by itself it leaves them inside the p99. It also
 * shrinks the heap at each marking. No fixed option cures that and still lets an idle host be
 * small. See journal/java-options.md.
 */
final class HeapSizer extends TimerTask {
  private static final long PERIOD_MS = 1000;
  private static final String LEAST_FREE = "MinHeapFreeRatio";
  private static final String MOST_FREE = "MaxHeapFreeRatio";

  private final HotSpotDiagnosticMXBean java =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private final List<MemoryPoolMXBean> survivors =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && !pool.getName().contains("Eden"))
          .toList();
  private final VMOption leastFree = java.getVMOption(LEAST_FREE);
  private final VMOption mostFree = java.getVMOption(MOST_FREE);
  private final HeapNeed need;
  private long allocatedBytes = threads.getTotalThreadAllocatedBytes();

  private HeapSizer(int loops) {
    need = new HeapNeed(Runtime.getRuntime().maxMemory(), loops);
  }

  /** Does nothing if the operator has chosen another collector, or these ratios. */
  static void start(int loops) {
    var sizer = new HeapSizer(loops);
    if (sizer.isOn("UseG1GC")
        && sizer.isOn("ExplicitGCInvokesConcurrent")
        && Stream.of(sizer.leastFree, sizer.mostFree)
            .allMatch(option -> option.getOrigin() == VMOption.Origin.DEFAULT)) {
      new Timer("heap", true).schedule(sizer, PERIOD_MS, PERIOD_MS);
    }
  }

  @Override
  public void run() {
    long before = allocatedBytes;
    allocatedBytes = threads.getTotalThreadAllocatedBytes();
    need.noteSecond(allocatedBytes - before);
    java.setVMOption(MOST_FREE, need.isBusy() ? "100" : mostFree.getValue());
    long keptBytes = survivors.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum();
    need.freePercentToGrow(keptBytes, Runtime.getRuntime().totalMemory()).ifPresent(this::grow);
  }

  /** G1 applies the ratio at the end of a marking, which runs beside the host's own threads. */
  private void grow(int freePercent) {
    java.setVMOption(LEAST_FREE, Integer.toString(freePercent));
    System.gc();
    java.setVMOption(LEAST_FREE, leastFree.getValue());
  }

  private boolean isOn(String option) {
    return Boolean.parseBoolean(java.getVMOption(option).getValue());
  }
}
