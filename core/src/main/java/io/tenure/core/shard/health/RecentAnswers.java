package io.tenure.core.shard.health;

import java.util.Arrays;

/** How long this host's latest batches took, to whichever peer: what each peer is compared with. */
final class RecentAnswers {
  static final long UNKNOWN = -1;

  private static final int KEPT = 32;
  private static final int LATEST = 3;

  private final long[] nanos = new long[KEPT];
  private final PeerTimer[] from = new PeerTimer[KEPT];
  private final long[] sorted = new long[KEPT];
  private int next;

  void add(PeerTimer peer, long tookNanos) {
    nanos[next] = tookNanos;
    from[next] = peer;
    next = (next + 1) % KEPT;
  }

  /**
   * The median of the other peers' answers, or of their last three if that is longer. So when all
   * slow down at once, that shows before any one of them has been late three times.
   */
  long usualNanos(PeerTimer apartFrom) {
    int count = 0;
    for (int back = 1; back <= KEPT; back++) {
      int at = Math.floorMod(next - back, KEPT);
      if (from[at] != null && !from[at].equals(apartFrom)) {
        sorted[count++] = nanos[at];
      }
    }
    return count < LATEST ? UNKNOWN : Math.max(median(LATEST), median(count));
  }

  private long median(int count) {
    Arrays.sort(sorted, 0, count);
    return sorted[count / 2];
  }
}
