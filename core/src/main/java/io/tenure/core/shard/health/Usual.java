package io.tenure.core.shard.health;

import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * What a healthy peer takes at one moment: the middle one of the peers' longest recent answers. It
 * is each one's longest, so that when all slow down at once, the others have shown it before any
 * has been slow often. Only the half that were timed last count: a peer that is seldom asked has
 * old news, and a lost rack's hosts are not timed again.
 *
 * <p>Each figure is worked out when it is first asked for, which in calm is seldom.
 */
final class Usual {
  private static final int FEWEST_COMPARED = 4;
  private static final long UNKNOWN = -1;

  private final List<PeerTimer> timers;
  private final long[] byKind = {UNKNOWN, UNKNOWN};
  private long ofAny = UNKNOWN;

  Usual(List<PeerTimer> timers) {
    this.timers = timers;
  }

  /** Over any batch, however large. */
  long ofAny() {
    if (ofAny == UNKNOWN) {
      ofAny = middle(PeerTimer::lastTimedNanos, PeerTimer::longestNanos);
    }
    return ofAny;
  }

  /** Over a small batch of one kind. */
  long of(boolean patient) {
    int kind = patient ? 1 : 0;
    if (byKind[kind] == UNKNOWN) {
      byKind[kind] =
          middle(
              timer -> timer.stopwatch(patient).startedNanos(),
              timer -> Math.max(timer.stopwatch(patient).timings.longest(1), timer.quietNanos()));
    }
    return byKind[kind];
  }

  private long middle(ToLongFunction<PeerTimer> timedAt, ToLongFunction<PeerTimer> took) {
    long[] longest =
        timers.stream()
            .filter(timer -> took.applyAsLong(timer) > 0)
            .sorted(Comparator.comparingLong(timedAt).reversed())
            .limit(Math.max(FEWEST_COMPARED, timers.size() / 2))
            .mapToLong(took)
            .sorted()
            .toArray();
    return longest.length == 0 ? 0 : longest[(longest.length - 1) / 2];
  }
}
