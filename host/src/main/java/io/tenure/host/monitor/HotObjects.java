package io.tenure.host.monitor;

import io.tenure.core.port.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The objects that a host has lately been asked about most. */
final class HotObjects {
  /** A prime, so that it keeps step with no caller's cycle. */
  static final int SAMPLED_ONE_IN = 17;

  private static final long WINDOW_NANOS = Duration.ofSeconds(30).toNanos();
  private static final int MOST_COUNTED = 512;

  private final Scheduler clock;
  private Map<String, Long> last = Map.of();
  private Map<String, Long> current = new HashMap<>();
  private long sinceNanos;

  HotObjects(Scheduler clock) {
    this.clock = clock;
    sinceNanos = clock.nowNanos();
  }

  /** Misra and Gries's count: when it is full, every object loses one. */
  void sample(String object) {
    Map<String, Long> samples = window();
    samples.merge(object, 1L, Long::sum);
    if (samples.size() > MOST_COUNTED) {
      samples.replaceAll((_, count) -> count - 1);
      samples.values().removeIf(count -> count == 0);
    }
  }

  List<Top.Hot> hottest() {
    var calls = new TreeMap<>(window());
    last.forEach((object, count) -> calls.merge(object, count, Long::sum));
    calls.values().removeIf(count -> count == 1);
    calls.replaceAll((_, count) -> count * SAMPLED_ONE_IN);
    return hottestOf(calls);
  }

  static List<Top.Hot> hottestOf(Map<String, Long> calls) {
    return calls.entrySet().stream()
        .map(each -> new Top.Hot(each.getKey(), each.getValue()))
        .sorted(Comparator.comparingLong(Top.Hot::calls).reversed())
        .limit(Top.SHOWN)
        .toList();
  }

  private Map<String, Long> window() {
    long age = clock.nowNanos() - sinceNanos;
    if (age > WINDOW_NANOS) {
      last = age > 2 * WINDOW_NANOS ? Map.of() : current;
      current = new HashMap<>();
      sinceNanos += age - age % WINDOW_NANOS;
    }
    return current;
  }
}
