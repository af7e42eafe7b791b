package io.tenure.core.controller;

import io.tenure.core.port.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * On the leader: the silences of hosts that it marked down, and that were only short of CPU.
 * Replacing a host makes work for all the others, so in a starved cluster each such mistake causes
 * more. Once they are made in several racks, every host is waited for as long as those took.
 */
final class Mistakes {
  /** Fewer may be one machine or switch. */
  private static final int RACKS = 3;

  private static final long REMEMBERED_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long MOST_PATIENCE_NANOS = Duration.ofSeconds(20).toNanos();

  private record Mistake(long silenceNanos, long atNanos) {}

  private final Scheduler scheduler;
  private final Map<String, Mistake> worstByRack = new HashMap<>();

  Mistakes(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void add(String rack, long silenceNanos) {
    worstByRack.merge(
        rack,
        new Mistake(silenceNanos, scheduler.nowNanos()),
        (old, next) -> new Mistake(Math.max(old.silenceNanos(), silenceNanos), next.atNanos()));
  }

  long patienceNanos() {
    worstByRack.values().removeIf(old -> scheduler.nowNanos() - old.atNanos() > REMEMBERED_NANOS);
    return worstByRack.size() < RACKS
        ? 0
        : worstByRack.values().stream()
            .mapToLong(each -> Math.min(each.silenceNanos(), MOST_PATIENCE_NANOS))
            .max()
            .orElseThrow();
  }
}
