package io.tenure.core.config;

import java.util.Set;
import java.util.TreeMap;

/**
 * When a lease ends on this host's clock, for each seat that a cluster has had. A lease is for one
 * joining and no later one, but an earlier seat's owners outlast a new joining.
 */
final class SeatLeases {
  private final TreeMap<Integer, Long> endNanos = new TreeMap<>();

  void extend(int seat, long nanos) {
    endNanos.merge(seat, nanos, (known, next) -> next - known > 0 ? next : known);
  }

  Set<Integer> seats() {
    return endNanos.keySet();
  }

  /** 0 if there has been no lease. */
  int latest() {
    return endNanos.isEmpty() ? 0 : endNanos.lastKey();
  }

  long leftNanos(int seat, long nowNanos) {
    return leftNanos(seat, 0, nowNanos);
  }

  /** How long until the lease will have been over for the grace. */
  long leftNanos(int seat, long graceNanos, long nowNanos) {
    return endNanos.containsKey(seat) ? Math.max(0, graceNanos - overForNanos(seat, nowNanos)) : 0;
  }

  /** Negative while it lasts. */
  long overForNanos(int seat, long nowNanos) {
    return nowNanos - endNanos.getOrDefault(seat, 0L);
  }
}
