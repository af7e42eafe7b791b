package io.tenure.core.config.change;

import io.tenure.core.Settings;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.Seat;
import io.tenure.core.work.Timings;
import java.time.Duration;
import java.util.List;

/**
 * A cluster that is retired while it answers lets its owners go on past its last standing, for as
 * long as the others renew that, up to a fixed time. Its heir waits until it hears that they have
 * stopped renewing, or for all of that time.
 */
public final class Parting {
  private Parting() {}

  /** At most for how long after the seat's standing its owners keep the objects that need it. */
  public static Duration extraTime(Seat seat, Settings settings) {
    // Up to half of the standing may have run out by the time that the retirement is chosen.
    long nanos = Timings.TIME_TO_LEAVE_NANOS - settings.standing().toNanos() / 2;
    // An abandonment has outwaited every lease already.
    boolean mayHaveOwners = seat.getParting() && seat.getAbandonedVersion() == 0;
    return Duration.ofNanos(mayHaveOwners ? Math.max(0, nanos) : 0);
  }

  /** The seats that were retired so, and whose own lists are still there. */
  public static List<Seat> unfinished(Configuration configuration) {
    return handingOver(configuration).stream().filter(Seat::getParting).toList();
  }

  /** The seats that were retired in any way, and whose own lists are still there. */
  public static List<Seat> handingOver(Configuration configuration) {
    return configuration.getChainsList().stream()
        .filter(chain -> !ChainId.isDirectory(chain) && chain.getListsCount() > 1)
        .filter(chain -> chain.getLists(0).getHolderSince() == 0)
        .map(chain -> Seats.byId(configuration, chain.getSubject()))
        .filter(seat -> seat.getRemovedVersion() != 0)
        .distinct()
        .toList();
  }

  /**
   * Whether the seat's owners may have their standing renewed. Not once its cluster has forgotten
   * some of them, since their objects then wait for the end of that standing.
   */
  public static boolean goesOn(Configuration configuration, int seat) {
    return seat >= 1
        && seat <= configuration.getSeatsCount()
        && Rebuilds.of(configuration, seat) == null
        && configuration.getClassesList().stream()
            .filter(ObjectClass::getSurvivesCluster)
            .noneMatch(
                type ->
                    Gone.in(configuration)
                        .gaveUp(seat, type.getTable(), Gone.Part.ANY)
                        .isWrittenOff());
  }

  /** The next configuration has its gate: an older heir would not wait. */
  static void mark(Configuration.Builder next, Surroundings world) {
    for (int i = 0; i < next.getSeatsCount() && Gate.isOpen(next); i++) {
      Seat seat = next.getSeats(i);
      if (seat.getRemovedVersion() == next.getVersion()
          && Seats.of(next, seat.getClusterId()) == null
          && world.serves(seat.getClusterId())) {
        next.getSeatsBuilder(i).setParting(true);
      }
    }
  }
}
