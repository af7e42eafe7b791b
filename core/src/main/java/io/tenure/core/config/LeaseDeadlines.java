package io.tenure.core.config;

import io.tenure.core.wire.Seat;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * When this host's leases end, on its own clock.
 *
 * @param hostNanos its lease from the controller
 * @param standingSeat the seat whose standing came with that; 0 if none has
 * @param savingNanos see {@link GroupView#maySave}
 * @param doubt see {@link GroupMember#doubtAboutDisks}
 * @param partedSeats retired seats whose owners' extra time is known to be over
 */
record LeaseDeadlines(
    long hostNanos,
    int standingSeat,
    long standingNanos,
    long savingNanos,
    @Nullable String doubt,
    Set<Integer> partedSeats) {

  boolean isHeld(long nowNanos) {
    return hostNanos - nowNanos > 0;
  }

  boolean active(@Nullable Seat seat, long nowNanos) {
    return seat != null
        && doubt == null
        && seat.getId() == standingSeat
        && isHeld(nowNanos)
        && standingNanos - nowNanos > 0;
  }

  boolean maySave(long nowNanos) {
    return doubt == null && savingNanos - nowNanos > 0;
  }

  String whyInactive(@Nullable Seat seat, long nowNanos) {
    if (doubt != null && isHeld(nowNanos)) {
      return doubt;
    }
    if (seat == null) {
      return "its cluster is not joined";
    }
    return isHeld(nowNanos)
        ? "its cluster has no standing, for want of an answer from half of the joined clusters"
        : "it has no lease from its cluster's controller";
  }
}
