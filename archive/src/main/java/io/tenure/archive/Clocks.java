package io.tenure.archive;

import io.tenure.core.wire.FeedPages;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Compares the hosts' wall clocks with this process's monotonic one, and so with each other. A host
 * read its clock between the question and the answer, which bounds its offset on both sides. Only
 * what those bounds prove counts, so a slow answer never shows as a wrong clock.
 */
final class Clocks {
  /** Each span takes in so much of the one before it, so that a step between them shows. */
  private static final long OVERLAP_NANOS = Duration.ofSeconds(5).toNanos();

  /** Longer than an archiver ever waits between two pulls. */
  private static final int LONGEST_PAUSE_SECONDS = 12;

  private static final int SECONDS_KEPT = 3_600;

  private final NavigableMap<Long, Offsets> bySecond = new TreeMap<>();
  private final Map<String, Long> heardNanos = new HashMap<>();

  /** Some clock was at least this far ahead of the monotonic one, and some clock at most that. */
  private record Offsets(long atLeastMs, long atMostMs) {
    Offsets and(Offsets other) {
      return new Offsets(Math.max(atLeastMs, other.atLeastMs), Math.min(atMostMs, other.atMostMs));
    }
  }

  /** The hosts of a cluster that is not joined date no change. */
  synchronized void noteAnswer(String cluster, FeedPages answer, long askedNanos, long nowNanos) {
    if (answer.getJoinedList().contains(cluster)) {
      long hostMs = answer.getNowMs();
      note(new Offsets(offsetMs(hostMs, nowNanos), offsetMs(hostMs, askedNanos)), nowNanos);
      heardNanos.put(cluster, nowNanos);
    }
  }

  /** For a time that some host's clock showed earlier, perhaps while no archiver was looking. */
  synchronized void noteStamp(long timeMs, long nowNanos) {
    note(new Offsets(offsetMs(timeMs, nowNanos), Long.MAX_VALUE), nowNanos);
  }

  private static long offsetMs(long wallMs, long nanos) {
    return wallMs - TimeUnit.NANOSECONDS.toMillis(nanos);
  }

  private void note(Offsets offsets, long nowNanos) {
    bySecond.merge(TimeUnit.NANOSECONDS.toSeconds(nowNanos), offsets, Offsets::and);
    if (bySecond.size() > SECONDS_KEPT) {
      bySecond.pollFirstEntry();
    }
  }

  synchronized long skewMsSince(long nanos) {
    return bySecond.tailMap(TimeUnit.NANOSECONDS.toSeconds(nanos - OVERLAP_NANOS)).values().stream()
        .reduce(Offsets::and)
        .filter(all -> all.atLeastMs() > all.atMostMs())
        .map(all -> all.atLeastMs() - all.atMostMs())
        .orElse(0L);
  }

  /** Whether it has read clocks all the while, and some of each of these clusters. */
  synchronized boolean hasWatchedSince(long nanos, Collection<String> clusters) {
    long last = TimeUnit.NANOSECONDS.toSeconds(nanos);
    for (long second : bySecond.tailMap(last).keySet()) {
      if (second - last > LONGEST_PAUSE_SECONDS) {
        return false;
      }
      last = second;
    }
    return clusters.stream()
        .map(heardNanos::get)
        .allMatch(heard -> heard != null && heard - nanos >= -OVERLAP_NANOS);
  }
}
