package io.tenure.core.layout;

import io.tenure.core.controller.Roster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Since when each host has been down on the roster. Every host keeps this, or each new leader would
 * begin the wait for a dead host again.
 */
final class Absences {
  private Map<String, Long> downSinceNanos = Map.of();

  void note(List<Roster.Host> hosts, long nowNanos) {
    var since = new HashMap<String, Long>();
    for (Roster.Host host : hosts) {
      if (!host.up()) {
        since.put(host.peer().name(), since(host.peer().name(), nowNanos));
      }
    }
    downSinceNanos = since;
  }

  /** Now, unless it is known to have been down before. */
  long since(String host, long nowNanos) {
    return downSinceNanos.getOrDefault(host, nowNanos);
  }
}
