package io.tenure.host;

import io.tenure.core.port.Probe;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** How often each notable event has happened in this process. For the core's thread only. */
final class Counters implements Probe {
  private final Map<String, long[]> counts = new HashMap<>();

  @Override
  public void count(String event) {
    counts.computeIfAbsent(event, _ -> new long[1])[0]++;
  }

  SortedMap<String, Long> snapshot() {
    var sorted = new TreeMap<String, Long>();
    counts.forEach((event, count) -> sorted.put(event, count[0]));
    return sorted;
  }
}
