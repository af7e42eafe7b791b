package io.tenure.core.shard.health;

import java.util.Arrays;

/**
 * How long a peer's latest answers took. Only ranks are read, so that one long pause counts as one
 * late answer, however long it was.
 */
final class AnswerTimes {
  private static final int KEPT = 16;

  private final long[] nanos = new long[KEPT];
  private final long[] sorted = new long[KEPT];
  private int next;
  private boolean inOrder = true;

  void add(long tookNanos) {
    nanos[next] = tookNanos;
    next = (next + 1) % KEPT;
    inOrder = false;
  }

  /** The longest for rank 1, the second longest for rank 2, and so on; 0 if there are too few. */
  long longest(int rank) {
    if (!inOrder) {
      System.arraycopy(nanos, 0, sorted, 0, KEPT);
      Arrays.sort(sorted);
      inOrder = true;
    }
    return sorted[KEPT - rank];
  }
}
