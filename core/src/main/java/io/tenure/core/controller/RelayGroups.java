package io.tenure.core.controller;

import static java.util.Comparator.comparing;

import io.tenure.core.port.Address;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides N hosts into about √N groups, each with relays that stand between it and the voters. So
 * neither a voter nor a relay deals with more than about 2√N hosts. Every host works the groups out
 * from its own roster; nothing needs them to agree, as any host relays when it is asked to.
 */
public final class RelayGroups {
  /** Up to so many hosts, all are voters. */
  private static final int MOST_WITHOUT_RELAYS = 5;

  private static final int LEAST_GROUP = 16;
  private static final int MOST_RELAYS = 3;

  /** From so many hosts on, the voters could be swamped without relays. */
  private static final int LEAST_DEPENDENT = 48;

  /** Of the grace, this part is added to a relay's rests. */
  private static final int GRACE_PER_REST = 8;

  private static final long MOST_REST_PER_HOST_NANOS = 500_000;

  private final String self;
  private final Roster roster;
  private final PeerTable peers;

  private @Nullable Hosts madeFrom;
  private Set<String> madeWithout = Set.of();
  private List<String> voters = List.of();
  private List<List<Address>> groups = List.of();
  private List<Address> own = List.of();

  RelayGroups(String self, Roster roster, PeerTable peers) {
    this.peers = peers;
    this.self = self;
    this.roster = roster;
  }

  /**
   * Whether a cluster keeps its relays while hosts are short of CPU. Each hop is one more stall
   * then, so a small one goes without. But voters that lag must not be sent more than before.
   */
  public static boolean areNeeded(VoterContacts contacts) {
    return contacts.hostCount() >= LEAST_DEPENDENT;
  }

  /** Added to the rest between batches of renewals, so that a leader that lags gets fewer. */
  public static long extraRestNanos(VoterContacts contacts) {
    return Math.min(
        contacts.graceNanos() / GRACE_PER_REST,
        MOST_REST_PER_HOST_NANOS * Math.max(contacts.hostCount(), LEAST_DEPENDENT));
  }

  /** Each group's hosts that are up, with its relays first. None in a small cluster. */
  List<List<Address>> all() {
    refresh();
    return groups;
  }

  /** Two pushes for each group save little in a smaller cluster. */
  boolean carryTheLog() {
    return roster.hosts().size() >= LEAST_DEPENDENT;
  }

  /** This host's relays, of which it may be one. */
  List<Address> own() {
    refresh();
    return own;
  }

  private void refresh() {
    if (roster.frozen().equals(madeFrom)
        && roster.voters().equals(voters)
        && peers.unfit().equals(madeWithout)) {
      return;
    }
    madeWithout = peers.unfit();
    madeFrom = roster.frozen();
    voters = roster.voters();
    // Those that are down keep their places, so that a loss changes no other group.
    List<Roster.Host> hosts = roster.hosts();
    int size = hosts.size();
    int count =
        size <= MOST_WITHOUT_RELAYS ? 0 : Math.clamp(size / LEAST_GROUP, 1, (int) Math.sqrt(size));
    groups = new ArrayList<>();
    own = List.of();
    for (int at = 0; at < count; at++) {
      List<Roster.Host> members = hosts.subList(at * size / count, (at + 1) * size / count);
      // A sole relay saves an exchange by being a voter. Several would only add to the voters'
      // load.
      groups.add(relaysFirst(members, count == 1));
      if (members.stream().anyMatch(host -> host.peer().name().equals(self))) {
        // A small cluster's hosts had better ask the voters than a third relay.
        int relays = size < LEAST_DEPENDENT ? MOST_RELAYS - 1 : MOST_RELAYS;
        own = groups.getLast().stream().limit(relays).map(Address::forAnyHost).toList();
      }
    }
  }

  /** Relays are fit, and in different racks, as far as there are such hosts. */
  private List<Address> relaysFirst(List<Roster.Host> members, boolean votersFirst) {
    // The first by name founded the cluster, and is likely to lead it.
    var left = new ArrayList<>(members.reversed().stream().filter(Roster.Host::up).toList());
    var racks = new HashSet<String>();
    Comparator<Roster.Host> best =
        comparing((Roster.Host host) -> madeWithout.contains(host.peer().name()))
            .thenComparing(host -> racks.contains(host.rack()))
            .thenComparing(host -> voters.contains(host.peer().name()) != votersFirst);
    var relays = new ArrayList<Roster.Host>();
    while (relays.size() < MOST_RELAYS && !left.isEmpty()) {
      Roster.Host relay = Collections.min(left, best);
      left.remove(relay);
      racks.add(relay.rack());
      relays.add(relay);
    }
    return Stream.concat(relays.stream(), left.stream())
        .map(host -> host.peer().address())
        .toList();
  }
}
