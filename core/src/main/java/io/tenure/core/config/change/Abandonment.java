package io.tenure.core.config.change;

import static io.tenure.core.config.change.NextConfiguration.invalid;

import io.tenure.core.Settings;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.LeaseTerms;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.Seat;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Giving up a retired cluster, and with it the objects that it never handed over. */
final class Abandonment {
  /** An epoch has nine bits for the era. */
  static final int LAST_ERA = 511;

  private Abandonment() {}

  /** The next configuration's chains have been pruned. */
  static void apply(Configuration.Builder next, String name, Surroundings world) {
    List<Seat> seats = unheardIfAny(retiredSeats(next, name), world);
    beginEra(next);
    Seat latest = Collections.max(seats, Comparator.comparingLong(Seat::getRemovedVersion));
    requireOutwaited(next.getLeases(), latest, world);
    var handovers = new Handovers(next.build(), world);
    // Closed shards hand nothing over, and may yet turn out to need the cluster.
    requireNothingToSave(new Handovers(Rebuilds.withClosedShardsKept(next.build()), world), seats);
    seats.stream()
        .filter(seat -> !handovers.safeToSwitchOff(seat.getClusterId()))
        .forEach(seat -> requireOutOfEveryonesSight(next, seat, world));
    List<Integer> ids = seats.stream().map(Seat::getId).toList();
    ids.forEach(id -> next.getSeatsBuilder(id - 1).setAbandonedVersion(next.getVersion()));
    for (ListChain.Builder chain : next.getChainsBuilderList()) {
      boolean lost = false;
      for (KeeperList.Builder list : chain.getListsBuilderList()) {
        list.setAfterLoss(list.getAfterLoss() || lost);
        if (!ChainId.isDirectory(chain) && Gone.in(next).abandons(list.getMembersList())) {
          list.setAbandoned(true);
          lost = true;
        }
      }
    }
  }

  /** An object that starts again after a loss must outrank every epoch that it may have had. */
  static void beginEra(Configuration.Builder next) {
    if (next.getEra() == LAST_ERA) {
      throw invalid(
          "a group can abandon a cluster or give up shards %d times in its life, and this one has",
          LAST_ERA);
    }
    next.setEra(next.getEra() + 1);
  }

  /** A rebuilt cluster may be joined under the name, and is not what is meant. */
  private static List<Seat> retiredSeats(Configuration.Builder next, String name) {
    List<Seat> named =
        next.getSeatsList().stream().filter(seat -> seat.getCluster().equals(name)).toList();
    List<Seat> seats =
        named.stream()
            .filter(seat -> seat.getAbandonedVersion() == 0)
            .filter(seat -> Seats.of(next, seat.getClusterId()) == null)
            .toList();
    if (!seats.isEmpty()) {
      return seats;
    }
    if (named.isEmpty()) {
      throw invalid("no cluster named %s has ever been joined", name);
    }
    throw named.stream().anyMatch(seat -> seat.getRemovedVersion() == 0)
        ? invalid("%s is joined; only a retired cluster can be abandoned", name)
        : invalid("%s is already abandoned", name);
  }

  /** Until then the cluster may be cut off, yet running and acknowledging writes. */
  private static void requireOutwaited(LeaseTerms leases, Seat latest, Surroundings world) {
    var limit = Duration.ofMillis(leases.getStandingMs() + leases.getIsolationLimitMs());
    var left =
        Duration.ofNanos(
            Settings.outwaitNanos(limit) - world.heldForNanos(latest.getRemovedVersion()));
    if (left.isPositive()) {
      throw new Refusal(
          ErrorCode.CHANGE_PENDING,
          ("%s may be cut off and still saving its owners' writes; it can be abandoned in %d s,"
                  + " or sooner at a host that has run for longer since it was retired")
              .formatted(latest.getCluster(), left.toSeconds() + 1),
          (int) Math.min(left.toMillis() + 1, Integer.MAX_VALUE));
    }
  }

  /** Of two retired clusters of one name, the one that still runs is not what is meant. */
  private static List<Seat> unheardIfAny(List<Seat> seats, Surroundings world) {
    List<Seat> unheard =
        seats.stream().filter(seat -> !world.isHeard(seat.getClusterId())).toList();
    return unheard.isEmpty() ? seats : unheard;
  }

  /** The cluster may be handing over to its heir, though this host reaches neither. */
  private static void requireOutOfEveryonesSight(
      Configuration.Builder next, Seat seat, Surroundings world) {
    if (world.isHeard(seat.getClusterId())) {
      throw new Refusal(
          ErrorCode.CHANGE_PENDING,
          ("%s is running and within reach of the group, so it can still hand over; wait for that,"
                  + " or switch it off first")
              .formatted(seat.getCluster()),
          5_000);
    }
    var heirs = new ArrayList<>(List.of(Seats.holders(next).get(seat.getId() - 1)));
    next.getChainsList().stream()
        .filter(chain -> !ChainId.isDirectory(chain))
        .filter(
            chain ->
                chain.getListsList().stream().anyMatch(list -> list.getMembers(0) == seat.getId()))
        .forEach(chain -> heirs.add(Seats.holder(next, chain)));
    for (Seat heir : heirs) {
      if (!world.serves(heir.getClusterId())) {
        throw new Refusal(
            ErrorCode.UNAVAILABLE,
            "%s may be handing over to its heir %s, which does not answer or waits for word of its disks; bring that back, or retire it"
                .formatted(seat.getCluster(), heir.getCluster()),
            2_000);
      }
    }
  }

  /**
   * A class's lists share sweeps, so beside one that is stuck the others may not end until this
   * very change. They lose nothing by it, as they can do without the cluster.
   */
  private static void requireNothingToSave(Handovers handovers, List<Seat> seats) {
    Set<Integer> stuckTables =
        handovers.unfinished().stream()
            .filter(handover -> !handover.waitsFor().isEmpty())
            .map(handover -> handover.chain().getTable())
            .collect(Collectors.toSet());
    for (Handovers.Unfinished handover : handovers.unfinished()) {
      if (!ChainId.isDirectory(handover.chain())
          && seats.contains(handover.members().getFirst())
          && !stuckTables.contains(handover.chain().getTable())) {
        throw new Refusal(
            ErrorCode.CHANGE_PENDING,
            ("the %s objects of %s are within reach and still being handed over, and abandoning"
                    + " would lose them; wait until 'tenure status' shows that handover is done. If it"
                    + " shows damaged records at a standby, run 'tenure config give-up' there first")
                .formatted(handovers.className(handover.chain()), seats.getFirst().getCluster()),
            5_000);
      }
    }
  }
}
