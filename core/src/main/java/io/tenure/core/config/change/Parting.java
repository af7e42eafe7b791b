package io.tenure.core.config.change;

import io.tenure.core.Settings;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Seat;
import io.tenure.core.work.Timings;
import java.time.Duration;

/**
 * A cluster that is retired while it answers lets its owners go on for a fixed time past its last
 * standing, and its heir waits that much longer. Both read that from the configuration, so neither
 * needs to hear from the other.
 */
public final class Parting {
  private Parting() {}

  /** For how long after the seat's standing its owners keep the objects that need it. */
  public static Duration extraTime(Seat seat, Settings settings) {
    // Up to half of the standing may have run out by the time that the retirement is chosen.
    long nanos = Timings.TIME_TO_LEAVE_NANOS - settings.standing().toNanos() / 2;
    // An abandonment has outwaited every lease already.
    boolean mayHaveOwners = seat.getParting() && seat.getAbandonedVersion() == 0;
    return Duration.ofNanos(mayHaveOwners ? Math.max(0, nanos) : 0);
  }

  /** The next configuration has its gate: an older heir would not wait. */
  static void mark(Configuration.Builder next, Surroundings world) {
    for (int i = 0; i < next.getSeatsCount() && Gate.isOpen(next); i++) {
      Seat seat = next.getSeats(i);
      if (seat.getRemovedVersion() == next.getVersion()
          && Seats.of(next, seat.getClusterId()) == null
          && world.answers(seat.getClusterId())) {
        next.getSeatsBuilder(i).setParting(true);
      }
    }
  }
}
