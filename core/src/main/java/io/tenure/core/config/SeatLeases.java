package io.tenure.core.config;

import java.util.Collection;
import java.util.TreeMap;

/** A lease for each seat that a cluster has had. An earlier seat's owners outlast a new joining. */
final class SeatLeases {
  private final TreeMap<Integer, SeatLease> bySeat = new TreeMap<>();

  void extend(int seat, long endNanos) {
    bySeat.computeIfAbsent(seat, _ -> new SeatLease()).extend(seat, endNanos);
  }

  /** One for seat 0 if there has been none. */
  SeatLease of(int seat) {
    SeatLease lease = bySeat.get(seat);
    return lease == null ? new SeatLease() : lease;
  }

  SeatLease latest() {
    return of(bySeat.isEmpty() ? 0 : bySeat.lastKey());
  }

  Collection<SeatLease> all() {
    return bySeat.values();
  }

  long leftNanos(int seat, long nowNanos) {
    return of(seat).leftNanos(seat, nowNanos);
  }
}
