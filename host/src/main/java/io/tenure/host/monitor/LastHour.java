package io.tenure.host.monitor;

import io.tenure.core.port.Scheduler;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.Stream;

/** A host's slowest calls, syncs and pauses, minute by minute. */
final class LastHour {
  static final int MINUTES = 60;
  static final long MINUTE_MS = 60_000;

  private static final Comparator<Top.Slow> MILDEST =
      Comparator.comparingDouble(Top.Slow::excessMs);

  private static final class Minute {
    final long beganMs;
    final PriorityQueue<Top.Slow> slowest = new PriorityQueue<>(1, MILDEST);
    long syncs;
    long syncingNanos;
    long longestSyncNanos;
    long longestPauseNanos;

    Minute(long beganMs) {
      this.beganMs = beganMs;
    }
  }

  private final String host;
  private final Scheduler clock;
  private final ArrayDeque<Minute> minutes = new ArrayDeque<>();

  LastHour(String host, Scheduler clock) {
    this.host = host;
    this.clock = clock;
  }

  void add(Top.Slow call) {
    PriorityQueue<Top.Slow> slowest = now().slowest;
    slowest.add(call);
    if (slowest.size() > Top.SHOWN) {
      slowest.remove();
    }
  }

  void synced(long nanos) {
    Minute minute = now();
    minute.syncs++;
    minute.syncingNanos += nanos;
    syncing(nanos);
  }

  /** A sync has taken so long, and may not be over. */
  void syncing(long nanos) {
    Minute minute = now();
    minute.longestSyncNanos = Math.max(minute.longestSyncNanos, nanos);
  }

  void paused(long nanos) {
    Minute minute = now();
    minute.longestPauseNanos = Math.max(minute.longestPauseNanos, nanos);
  }

  List<Top.Slow> slowest(long spanMs) {
    long sinceMs = clock.wallMillis() - spanMs;
    return worstOf(
        minutes.stream()
            .flatMap(minute -> minute.slowest.stream())
            .filter(call -> call.endedMs() >= sinceMs));
  }

  static List<Top.Slow> worstOf(Stream<Top.Slow> calls) {
    return calls.sorted(MILDEST.reversed()).limit(Top.SHOWN).toList();
  }

  List<Top.Minute> minutes(long spanMs) {
    long sinceMs = clock.wallMillis() - spanMs;
    return minutes.stream()
        .filter(each -> each.beganMs + MINUTE_MS > sinceMs)
        .map(
            each ->
                new Top.Minute(
                    host,
                    each.beganMs,
                    each.syncs,
                    each.syncingNanos / 1e6,
                    each.longestSyncNanos / 1e6,
                    each.longestPauseNanos / 1e6))
        .toList();
  }

  private Minute now() {
    long beganMs = clock.wallMillis() / MINUTE_MS * MINUTE_MS;
    if (minutes.isEmpty() || minutes.getLast().beganMs != beganMs) {
      if (minutes.size() > MINUTES) {
        minutes.remove();
      }
      minutes.add(new Minute(beganMs));
    }
    return minutes.getLast();
  }
}
