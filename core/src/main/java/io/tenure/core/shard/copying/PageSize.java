package io.tenure.core.shard.copying;

import java.time.Duration;

/**
 * How large a page this host asks for, where a shard lacks a copy. Half of what a small page costs
 * is the same for any, and each copy has one under way. But large ones that wait, for a slow link,
 * the throttle or a full thread, only fill the heap and run out of patience. See
 * journal/cheaper-moves.md.
 */
final class PageSize {
  /** The store reads so much in about half a millisecond. */
  static final int LEAST_BYTES = 256 << 10;

  static final int MOST_BYTES = 1 << 20;

  private static final int PAGES_IN_A_HEAP = 1_024;
  private static final long PROMPT_NANOS = Duration.ofMillis(200).toNanos();
  private static final int STEP_BYTES = 64 << 10;

  private final int mostBytes;
  private int bytes = LEAST_BYTES;

  PageSize(long heapBytes) {
    mostBytes = Math.clamp(heapBytes / PAGES_IN_A_HEAP, LEAST_BYTES, MOST_BYTES);
  }

  int bytes() {
    return bytes;
  }

  /** A page was asked for so long ago, and is now stored and paid for, or has been refused. */
  void took(long nanos, int pageBytes) {
    if (nanos > 2 * PROMPT_NANOS) {
      bytes = Math.max(LEAST_BYTES, bytes - 2 * STEP_BYTES);
    } else if (nanos < PROMPT_NANOS && pageBytes > bytes / 2) {
      bytes = Math.min(mostBytes, bytes + STEP_BYTES);
    }
  }
}
