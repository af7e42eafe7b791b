package io.tenure.core.gossip;

import io.tenure.core.config.change.Fingerprints;
import io.tenure.core.controller.Roster;
import io.tenure.core.wire.HostList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * This cluster's hosts as the other clusters' leaders get them, and how a leader deals them out.
 */
final class HostLists {
  private static final int CONTACTS = 3;

  private final Roster roster;
  private @Nullable HostList own;
  private long ownHash;

  HostLists(Roster roster) {
    this.roster = roster;
    roster.onChange(() -> own = null);
  }

  HostList own() {
    if (own == null) {
      var list = HostList.newBuilder();
      roster.hosts().stream()
          .sorted(Comparator.comparing(Roster.Host::rack))
          .forEach(host -> list.addAddresses(host.up() ? address(host) : ""));
      own = list.build();
      ownHash = Fingerprints.of(own);
    }
    return own;
  }

  long ownHash() {
    own();
    return ownHash;
  }

  /**
   * One host's contacts in another cluster. Consecutive places get consecutive hosts, which spreads
   * the load evenly; the fallbacks lie far from the first choice, and so in other racks, as the
   * list goes rack by rack; and a host that is down keeps its place, so that only its own callers
   * move, each to its first fallback.
   */
  static List<String> deal(HostList hosts, long place) {
    int count = hosts.getAddressesCount();
    var contacts = new ArrayList<String>();
    for (int skipped = 0; skipped < count; skipped++) {
      for (int choice = 0; choice < CONTACTS; choice++) {
        int at = Math.floorMod(place + (long) choice * count / CONTACTS + skipped, count);
        String address = hosts.getAddresses(at);
        if (!address.isEmpty() && !contacts.contains(address)) {
          contacts.add(address);
        }
        if (contacts.size() == CONTACTS) {
          return contacts;
        }
      }
    }
    return contacts;
  }

  static String address(Roster.Host host) {
    return host.peer().address().text();
  }
}
