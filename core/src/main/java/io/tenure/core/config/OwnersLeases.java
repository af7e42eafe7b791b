package io.tenure.core.config;

import io.tenure.core.wire.HostLeaseReply;

/**
 * How long the owners of a cluster's seats may go on, as this host or another knows it. That is
 * enough for them, but not for granting.
 *
 * @param parting what they have after the standing, if the seat was retired while it answered
 */
record OwnersLeases(SeatLeases standing, SeatLeases parting) {
  OwnersLeases() {
    this(new SeatLeases(), new SeatLeases());
  }

  long leftNanos(int seat, long nowNanos) {
    return Math.max(standing.leftNanos(seat, nowNanos), parting.leftNanos(seat, nowNanos));
  }

  /** Of a seat that this host knows to have had standing. */
  HostLeaseReply.Parting passOn(int seat, long leftNanos, long nowNanos) {
    return HostLeaseReply.Parting.newBuilder()
        .setSeat(seat)
        .setLeftNanos(leftNanos)
        .setStandingOverForNanos(standing.overForNanos(seat, nowNanos))
        .build();
  }

  /** It counts from when the question left, so a slow answer only shortens it. */
  void adopt(HostLeaseReply.Parting given, long askedNanos) {
    parting.extend(given.getSeat(), askedNanos + given.getLeftNanos());
    standing.extend(given.getSeat(), askedNanos - given.getStandingOverForNanos());
  }
}
