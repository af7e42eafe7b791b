package io.tenure.archive.files;

import java.util.ArrayList;
import java.util.List;

/**
 * How far the hosts' wall clocks were seen to differ, from each other or across a step, while they
 * dated the changes between two times.
 *
 * @param complete every joined cluster's clock was among them
 * @param batch the last that it tells of
 */
public record Skew(long fromMs, long throughMs, long ms, boolean complete, long batch) {
  /** Past this, a moment is built only if the operator insists. */
  public static final long TOLERATED_MS = 100;

  /** Whether it can have put a change on the wrong side of that time. */
  public boolean bearsOn(long timeMs) {
    return fromMs - ms <= timeMs && timeMs <= throughMs + ms;
  }

  private boolean tolerated() {
    return ms <= TOLERATED_MS;
  }

  /** Neighbours that a moment would judge alike become one, so a merged file has few. */
  static List<Skew> concat(List<Skew> earlier, List<Skew> later) {
    var all = new ArrayList<>(earlier);
    for (Skew next : later) {
      boolean alike =
          !all.isEmpty()
              && all.getLast().tolerated() == next.tolerated()
              && all.getLast().complete == next.complete;
      all.add(alike ? all.removeLast().and(next) : next);
    }
    return all;
  }

  private Skew and(Skew later) {
    return new Skew(
        Math.min(fromMs, later.fromMs),
        Math.max(throughMs, later.throughMs),
        Math.max(ms, later.ms),
        complete,
        later.batch);
  }
}
