package io.tenure.core.gossip;

import io.tenure.core.controller.Roster;
import io.tenure.core.port.Address;
import io.tenure.core.port.Peer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The hosts of its own cluster that a host gossips with: those 1, 2, 4, 8… places after it in the
 * ring of live hosts. News then reaches all n in log n hops by log n different routes, and unlike
 * with random peers no host is left out by chance and the connections stay the same.
 */
final class GossipPeers {
  private final Roster roster;
  private final String self;
  private @Nullable List<Address> chosen;

  GossipPeers(Roster roster, Peer self) {
    this.roster = roster;
    this.self = self.name();
    roster.onChange(() -> chosen = null);
  }

  List<Address> get() {
    if (chosen == null) {
      chosen = choose();
    }
    return chosen;
  }

  private List<Address> choose() {
    List<Peer> others =
        roster.hosts().stream()
            .filter(host -> host.up() && !host.peer().name().equals(self))
            .map(Roster.Host::peer)
            .toList();
    int before = (int) others.stream().filter(peer -> peer.name().compareTo(self) < 0).count();
    var addresses = new ArrayList<Address>();
    for (int step = 1; step <= others.size(); step *= 2) {
      addresses.add(others.get((before + step - 1) % others.size()).address());
    }
    return addresses;
  }
}
