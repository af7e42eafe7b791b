package io.tenure.archive;

import io.tenure.archive.files.Barrier;
import io.tenure.core.history.FeedCursors;
import io.tenure.core.wire.FeedPage;
import io.tenure.core.wire.FeedPages;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Finds when a series' feeds have given all that they had as this was made, and so when its {@link
 * Barrier} holds. A feed that stays busy need not be read to its present end for that.
 */
final class Drain {
  final Barrier barrier;
  private final long beganNanos;

  /** By feed, a serial that no earlier change is past. */
  private final Map<Long, Long> ends = new HashMap<>();

  private final Set<Integer> drainedShards = new HashSet<>();

  Drain(Barrier barrier, long nowNanos) {
    this.barrier = barrier;
    beganNanos = nowNanos;
  }

  void note(FeedPages answer, long askedNanos) {
    if (askedNanos - beganNanos < 0) {
      return;
    }
    for (FeedPage page : answer.getPagesList()) {
      long end = ends.merge(page.getRead().getFeed(), FeedCursors.endOf(page, answer), Math::min);
      if (page.getRead().getSerial() >= end) {
        drainedShards.add(page.getShard());
      }
    }
  }

  boolean isDone(FeedCursors cursors) {
    return cursors.areAllShards(drainedShards);
  }
}
