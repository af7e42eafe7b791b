package io.tenure.core.controller;

import static java.util.Comparator.comparing;

import io.tenure.core.port.Address;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Divides N hosts into about √N groups, each with two relays that stand between it and the voters.
 * So neither a voter nor a relay deals with more than about 2√N hosts. Every host works the groups
 * out from its own roster; nothing needs them to agree, as any host relays when it is asked to.
 */
public final class RelayGroups {
  /** Up to so many hosts, all are voters. */
  private static final int MOST_WITHOUT_RELAYS = 5;

  private static final int LEAST_GROUP = 16;

  /** From so many hosts on, the voters could be swamped without relays. */
  private static final int LEAST_DEPENDENT = 48;

  /** Of the grace, this part is added to a relay's rests. */
  private static final int GRACE_PER_REST = 8;

  private static final long MOST_REST_PER_HOST_NANOS = 500_000;

  /**
   * The hosts of a group that are up.
   *
   * @param relays the first, and one to turn to in another rack
   */
  record RelayGroup(List<Address> relays, List<Address> others) {}

  private final String self;
  private final Roster roster;

  private @Nullable Hosts madeFrom;
  private List<String> voters = List.of();
  private List<RelayGroup> groups = List.of();
  private List<Address> own = List.of();

  RelayGroups(String self, Roster roster) {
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

  /** Added to the rest between two batches, so that the voters get fewer the more they lag. */
  public static long extraRestNanos(VoterContacts contacts) {
    return Math.min(
        contacts.graceNanos() / GRACE_PER_REST,
        MOST_REST_PER_HOST_NANOS * Math.max(contacts.hostCount(), LEAST_DEPENDENT));
  }

  /** None in a small cluster, or while a host may be too old to relay. */
  List<RelayGroup> all() {
    refresh();
    return groups;
  }

  /** This host's relays, of which it may be one. */
  List<Address> own() {
    refresh();
    return own;
  }

  private void refresh() {
    if (roster.frozen().equals(madeFrom) && roster.voters().equals(voters)) {
      return;
    }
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
      groups.add(group(members, count == 1));
      if (members.stream().anyMatch(host -> host.peer().name().equals(self))) {
        own = groups.getLast().relays().stream().map(Address::forAnyHost).toList();
      }
    }
  }

  private RelayGroup group(List<Roster.Host> members, boolean votersFirst) {
    List<Roster.Host> up =
        // The first by name founded the cluster, and is likely to lead it.
        members.reversed().stream()
            .filter(Roster.Host::up)
            .sorted(comparing(host -> voters.contains(host.peer().name()) != votersFirst))
            .toList();
    List<Address> apartFirst =
        up.stream()
            .sorted(
                comparing(
                    host ->
                        !host.equals(up.getFirst()) && host.rack().equals(up.getFirst().rack())))
            .map(host -> host.peer().address())
            .toList();
    int relays = Math.min(2, up.size());
    return new RelayGroup(apartFirst.subList(0, relays), apartFirst.subList(relays, up.size()));
  }
}
