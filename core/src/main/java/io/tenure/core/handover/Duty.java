package io.tenure.core.handover;

import static java.util.Objects.requireNonNull;

import io.tenure.core.Settings;
import io.tenure.core.config.change.ChainId;
import io.tenure.core.config.change.Gate;
import io.tenure.core.config.change.Gone;
import io.tenure.core.config.change.Gone.Part;
import io.tenure.core.config.change.Places;
import io.tenure.core.config.change.Seats;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Key;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.Seat;
import java.util.ArrayList;
import java.util.List;

/**
 * A superseded list whose records this cluster must pass on.
 *
 * @param holderSince in the directory, the list's part of its entries' keys
 * @param member the seat as which this cluster is on the list
 * @param readFrom for a stand-in, the list's members, whom the heir needs; otherwise empty
 * @param partial whether the member may lack records, having given shards up or kept older ones
 * @param alone whether the list has no other member
 * @param era if it {@link #mayLend}, the group's: what a lost heir had taken is offered again
 */
record Duty(
    Role role,
    int table,
    int subject,
    int index,
    int holderSince,
    int member,
    List<Integer> readFrom,
    boolean partial,
    boolean alone,
    int era) {
  enum Role {
    /** The holder stays, and commits its records again with the new standbys. */
    RECOMMIT,
    /** The holder was retired, and has its heir adopt each record. */
    BEQUEATH,
    /** A standby does the same for a retired holder that has not done it. */
    STAND_IN,
    /** A directory member ships each entry to those who take over its slot's places. */
    SHIP,
    /** As release 0.2 did, a directory member carries each entry into the current list. */
    CARRY
  }

  /**
   * A leaver that shows no headway for so long is stuck. One that is only slow is left alone: the
   * newcomer sets its pace, and more senders of the same names would divide that among them.
   */
  private static final long STUCK_NANOS = 3 * HandoverTally.HEADWAY_NANOS;

  static List<Duty> all(ConfigView configView, Settings settings, ShippingTurns turns) {
    var duties = new ArrayList<Duty>();
    Gone gone = configView.losses().gone();
    boolean gateIsOpen = Gate.isOpen(configView.group().configuration());
    for (ConfigView.Superseded superseded : configView.unfinishedOfOurs()) {
      ListChain chain = superseded.chain();
      KeeperList list = superseded.list();
      for (int member : list.getMembersList()) {
        if (!configView.isOurs(member) || gone.isAbandoned(member)) {
          continue;
        }
        // An older host would take its word for the whole list, which only a lone member's is.
        boolean partial =
            !gone.isSound(member, chain.getTable()) && (gateIsOpen || list.getMembersCount() == 1);
        Role role = role(chain, list, member);
        boolean due =
            switch (role) {
              case STAND_IN -> isOutwaited(configView, settings, list);
              case SHIP -> mustShip(configView, chain, list, member, turns);
              case RECOMMIT, BEQUEATH, CARRY -> true;
            };
        if (due) {
          duties.add(
              new Duty(
                  role,
                  chain.getTable(),
                  chain.getSubject(),
                  list.getIndex(),
                  ChainId.isDirectory(chain) ? Places.keyIndex(list) : list.getHolderSince(),
                  member,
                  role == Role.STAND_IN ? list.getMembersList() : List.of(),
                  partial,
                  list.getMembersCount() == 1,
                  mayLend(role, list.getMembersCount() == 1)
                      ? configView.group().configuration().getEra()
                      : 0));
        }
      }
    }
    return duties;
  }

  /** Whether it only spreads the directory's load, so that no retired cluster waits for it. */
  boolean onlyShares(ConfigView configView) {
    return role == Role.SHIP
        && configView.unfinished(configView.chain(table, subject)).stream()
            .flatMap(list -> list.getMembersList().stream())
            .allMatch(keeper -> Seats.stillKeeps(configView.group().configuration(), keeper));
  }

  /** Whether its records may go to the heir as a {@link Lending}. */
  boolean mayLend() {
    return mayLend(role, alone);
  }

  private static boolean mayLend(Role role, boolean alone) {
    return role == Role.BEQUEATH && alone;
  }

  boolean covers(Key key) {
    return key.subject() == subject
        && switch (role) {
          case RECOMMIT, BEQUEATH -> key.kind() == Key.Kind.HOME && key.list() == holderSince;
          case STAND_IN -> key.kind() == Key.Kind.COPY && key.list() == index;
          case SHIP, CARRY -> key.kind() == Key.Kind.DIRECTORY && key.list() == holderSince;
        };
  }

  private static Role role(ListChain chain, KeeperList list, int member) {
    if (chain.getTable() == ShardId.DIRECTORY) {
      return Places.isInPlace(ConfigView.current(chain)) ? Role.SHIP : Role.CARRY;
    }
    if (member != ConfigView.holder(list)) {
      return Role.STAND_IN;
    }
    boolean stays = list.getHolderSince() == ConfigView.current(chain).getHolderSince();
    return stays ? Role.RECOMMIT : Role.BEQUEATH;
  }

  /**
   * A slot's changes are shipped one after the other, since each needs what the last delivered.
   * Those who stay leave it to the leavers, unless one of these cannot or does not do it.
   */
  private static boolean mustShip(
      ConfigView configView, ListChain chain, KeeperList list, int member, ShippingTurns turns) {
    Places places = requireNonNull(Places.after(chain, list.getIndex()));
    if (list.getIndex() != configView.unfinished(chain).getLast().getIndex()) {
      return false;
    }
    List<Integer> leavers = places.leavers();
    long turnNanos = turns.lastedNanos(chain.getSubject(), list.getIndex(), configView.nowNanos());
    return !places.leaversSuffice()
        || leavers.contains(member)
        || leavers.stream().anyMatch(leaver -> cannotShip(configView, leaver))
        || (turnNanos > STUCK_NANOS
            && leavers.stream().anyMatch(leaver -> showsNoHeadway(configView, leaver)));
  }

  private static boolean showsNoHeadway(ConfigView configView, int leaver) {
    return configView.reach().sinceHeadwayNanos(configView.seat(leaver), configView.nowNanos())
        > STUCK_NANOS;
  }

  private static boolean cannotShip(ConfigView configView, int leaver) {
    return configView.losses().gone().lost(leaver, ShardId.DIRECTORY, Part.ANY).isWrittenOff()
        || (!configView.isOurs(leaver) && configView.reach().seemsDark(configView.seat(leaver)));
  }

  private static boolean isOutwaited(ConfigView configView, Settings settings, KeeperList list) {
    Seat holder = configView.seat(ConfigView.holder(list));
    return holder.getRemovedVersion() != 0
        && Heir.standingLeftNanos(configView, settings, holder) == 0;
  }
}
