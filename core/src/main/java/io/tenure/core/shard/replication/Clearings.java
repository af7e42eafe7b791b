package io.tenure.core.shard.replication;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How long a host has taken over its latest work, as far back as a queue for it could reach.
 *
 * <p>A queue is judged by as much work as it holds. One answer would not do: the first after a
 * stall clears little in a long time, and its pace would count that stall many times over.
 */
final class Clearings {
  /** The marks are about so much work apart. */
  private static final long GRAIN = 256 << 10;

  private static final int MOST_MARKS = 32;

  private record Mark(long work, long nanos) {}

  /** The sums at earlier answers, latest first. */
  private final Deque<Mark> marks = new ArrayDeque<>(0);

  private long work;
  private long nanos;

  /** The host has answered for so much more work, after owing some for so much more time. */
  void add(long moreWork, long moreNanos) {
    if (marks.isEmpty() || work - marks.getFirst().work() >= GRAIN) {
      marks.addFirst(new Mark(work, nanos));
    }
    if (marks.size() > MOST_MARKS) {
      marks.removeLast();
    }
    work += moreWork;
    nanos += moreNanos;
  }

  /** At the pace of the last so much work, or of all that is remembered. */
  long nanosFor(long queued) {
    double pace = 0;
    for (Mark mark : marks) {
      pace = (double) (nanos - mark.nanos()) / (work - mark.work());
      if (work - mark.work() >= queued) {
        break;
      }
    }
    return (long) (queued * pace);
  }
}
