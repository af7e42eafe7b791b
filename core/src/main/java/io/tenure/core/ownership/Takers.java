package io.tenure.core.ownership;

import io.tenure.core.work.Timings;
import java.time.Duration;
import java.util.LinkedHashMap;

/**
 * The takes that press one owner. Each has its own clock, so those that were given up in time do
 * not add up to an eviction.
 */
final class Takers {
  /** A taker presses more often than this, even from afar. After a longer gap it begins again. */
  private static final long GONE_NANOS = Duration.ofSeconds(3).toNanos();

  private record Span(long firstNanos, long lastNanos) {}

  /** The one that pressed last is last. */
  private final LinkedHashMap<Claimant, Span> spans = new LinkedHashMap<>(2);

  /** Whether this taker has now given the owner its time to save. */
  boolean press(Claimant taker, long now) {
    while (!spans.isEmpty() && now - spans.firstEntry().getValue().lastNanos() >= GONE_NANOS) {
      spans.pollFirstEntry();
    }
    Span before = spans.get(taker);
    long first = before == null ? now : before.firstNanos();
    spans.putLast(taker, new Span(first, now));
    return now - first >= Timings.TIME_TO_SAVE_NANOS;
  }
}
