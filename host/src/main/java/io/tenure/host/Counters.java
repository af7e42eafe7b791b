package io.tenure.host;

import io.tenure.core.port.Probe;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** How often each notable event has happened in this process. Any thread may count. */
final class Counters implements Probe {
  private final Map<String, LongAdder> counts = new ConcurrentHashMap<>();

  @Override
  public void count(String event) {
    counts.computeIfAbsent(event, _ -> new LongAdder()).increment();
  }

  SortedMap<String, Long> snapshot() {
    var sorted = new TreeMap<String, Long>();
    counts.forEach((event, count) -> sorted.put(event, count.sum()));
    return sorted;
  }
}
