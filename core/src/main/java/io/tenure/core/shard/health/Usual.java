package io.tenure.core.shard.health;

import java.util.Comparator;
import java.util.List;

/**
 * The longest that a healthy peer takes at one moment: the middle one of the peers' longest recent
 * answers. Only the half that were timed last count: a peer that is seldom asked has old news, and
 * a lost rack's hosts are not timed again.
 *
 * <p>It is worked out when it is first asked for, which in calm is seldom.
 */
final class Usual {
  private static final int FEWEST_COMPARED = 4;
  private static final long UNKNOWN = -1;

  private final List<PeerTimer> timers;
  private long ofAny = UNKNOWN;

  Usual(List<PeerTimer> timers) {
    this.timers = timers;
  }

  /** Over any batch, however large. */
  long ofAny() {
    if (ofAny == UNKNOWN) {
      long[] longest =
          timers.stream()
              .filter(timer -> timer.longestNanos() > 0)
              .sorted(Comparator.comparingLong(PeerTimer::lastTimedNanos).reversed())
              .limit(Math.max(FEWEST_COMPARED, timers.size() / 2))
              .mapToLong(PeerTimer::longestNanos)
              .sorted()
              .toArray();
      ofAny = longest.length == 0 ? 0 : longest[(longest.length - 1) / 2];
    }
    return ofAny;
  }
}
