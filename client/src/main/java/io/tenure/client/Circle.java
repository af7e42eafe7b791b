package io.tenure.client;

import io.tenure.client.port.ClientPorts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The hosts that a client keeps to while its cluster has too many game servers for each to be
 * connected to every host. They are chosen at random, rack by rack, and stay for as long as they
 * are up.
 */
final class Circle {
  /** Sessions that come and go about a limit must not have every client dial and hang up. */
  private static final long WIDENS_AFTER_NANOS = 300_000_000_000L;

  private final ClientPorts ports;
  private final Set<Link> members = new LinkedHashSet<>();
  private int most = Integer.MAX_VALUE;
  private long narrowAt;

  Circle(ClientPorts ports) {
    this.ports = ports;
  }

  boolean isLimited() {
    return !members.isEmpty();
  }

  boolean has(Link link) {
    return members.isEmpty() || members.contains(link);
  }

  /**
   * @param mostHosts as in the routes
   * @param racks of the hosts that are up, in their order
   */
  void follow(int mostHosts, Map<Link, Integer> racks) {
    int told = mostHosts > 0 ? mostHosts : Integer.MAX_VALUE;
    if (told <= most || ports.nowNanos() - narrowAt >= WIDENS_AFTER_NANOS) {
      most = told;
      narrowAt = ports.nowNanos();
    }
    if (most >= racks.size()) {
      members.clear();
      return;
    }
    List<Link> kept = members.stream().filter(racks::containsKey).limit(most).toList();
    members.clear();
    members.addAll(kept);
    var others = new ArrayList<>(racks.keySet());
    others.removeAll(members);
    var inRack = new HashMap<Integer, Integer>();
    members.forEach(member -> inRack.merge(racks.get(member), 1, Integer::sum));
    while (members.size() < most) {
      Collections.rotate(others, ports.random().nextInt(others.size()));
      Link next =
          Collections.min(
              others, Comparator.comparing(link -> inRack.getOrDefault(racks.get(link), 0)));
      others.remove(next);
      members.add(next);
      inRack.merge(racks.get(next), 1, Integer::sum);
    }
  }
}
