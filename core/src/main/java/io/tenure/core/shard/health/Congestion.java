package io.tenure.core.shard.health;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Tells a busy cluster from a few slow hosts. In a busy one a substitute is as late as the host
 * that it replaces, and the change of terms adds to the load.
 */
final class Congestion {
  private static final long MEMORY_NANOS = Duration.ofSeconds(3).toNanos();

  private record Accusation(String reporter, long atNanos) {}

  private final Map<String, Accusation> latest = new HashMap<>();

  /**
   * When each host was last called late by two others, oldest first. One may be at fault itself.
   */
  private final SequencedMap<String, Long> confirmed = new LinkedHashMap<>();

  void add(String reporter, String accused, long nowNanos) {
    Accusation before = latest.put(accused, new Accusation(reporter, nowNanos));
    if (before != null
        && !before.reporter().equals(reporter)
        && nowNanos - before.atNanos() < MEMORY_NANOS) {
      confirmed.putLast(accused, nowNanos);
    }
  }

  /** Whether more hosts are late than could be replaced. */
  boolean widespread(int hosts, long nowNanos) {
    while (!confirmed.isEmpty() && nowNanos - confirmed.firstEntry().getValue() >= MEMORY_NANOS) {
      confirmed.pollFirstEntry();
    }
    return confirmed.size() > (hosts + 2) / 3;
  }
}
