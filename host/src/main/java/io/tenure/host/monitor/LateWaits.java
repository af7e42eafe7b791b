package io.tenure.host.monitor;

import io.tenure.core.port.Probe;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * The last long waits of one thread. Calls share their syncs, batches and rounds, so none is timed
 * by itself: a slow call is explained afterwards, by the waits that concerned it.
 */
final class LateWaits {
  /** Of each kind, so that a flood of one leaves the others. */
  private static final int KEPT = 2_048;

  /** A stretch of a call that went to one wait. */
  record Leg(Probe.Wait cause, long fromNanos, long toNanos) {}

  private final Map<Probe.Awaited, ArrayDeque<Leg>> waits = new EnumMap<>(Probe.Awaited.class);

  void add(Probe.Wait wait, long nowNanos) {
    ArrayDeque<Leg> ofKind = waits.computeIfAbsent(wait.what(), _ -> new ArrayDeque<>());
    if (ofKind.size() == KEPT) {
      ofKind.remove();
    }
    ofKind.add(new Leg(wait, wait.sinceNanos(), nowNanos));
  }

  /**
   * The critical path, from the end backwards. Of waits side by side it takes the one that ended
   * last, and of those that were under way at a moment, the one that began first.
   */
  List<Leg> path(Probe.Call call, long fromNanos, long toNanos) {
    List<Leg> concerned = concerning(call, fromNanos);
    var path = new ArrayList<Leg>();
    long at = toNanos;
    while (at - fromNanos > 0) {
      Leg best = null;
      for (Leg each : concerned) {
        if (each.fromNanos - at < 0 && (best == null || outlasts(each, best, at))) {
          best = each;
        }
      }
      if (best == null) {
        break;
      }
      long from = best.fromNanos - fromNanos > 0 ? best.fromNanos : fromNanos;
      path.add(new Leg(best.cause, from, earlier(best.toNanos, at)));
      at = from;
    }
    return path;
  }

  private List<Leg> concerning(Probe.Call call, long fromNanos) {
    var found = new ArrayList<Leg>();
    for (ArrayDeque<Leg> ofKind : waits.values()) {
      for (Leg each : ofKind.reversed()) {
        if (each.toNanos - fromNanos <= 0) {
          break;
        }
        if (each.cause.concerns().test(call)) {
          found.add(each);
        }
      }
    }
    return found;
  }

  private static boolean outlasts(Leg one, Leg other, long atNanos) {
    long later = earlier(one.toNanos, atNanos) - earlier(other.toNanos, atNanos);
    return later > 0 || (later == 0 && one.fromNanos - other.fromNanos < 0);
  }

  private static long earlier(long oneNanos, long otherNanos) {
    return oneNanos - otherNanos < 0 ? oneNanos : otherNanos;
  }
}
