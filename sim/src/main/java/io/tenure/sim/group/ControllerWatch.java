package io.tenure.sim.group;

import io.tenure.core.Node;
import io.tenure.sim.world.Machine;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Holds each cluster to one history: hosts at one controller position have one shard map. */
final class ControllerWatch {
  private record Moment(long clusterId, long position) {}

  private record Sighting(Machine<Node> host, int shardMap) {}

  private final Map<Moment, Sighting> first = new HashMap<>();

  void watch(Machine<Node> host, Node node) {
    // Later, since a listener runs while a command is only half applied.
    node.shards()
        .map()
        .onChange(changed -> node.ports().scheduler().soon(() -> compare(host, node)));
  }

  void forget(String cluster) {
    first.values().removeIf(sighting -> sighting.host().cluster().equals(cluster));
  }

  private void compare(Machine<Node> host, Node node) {
    var moment = new Moment(node.controller().clusterId(), node.controller().position());
    var here = new Sighting(host, List.copyOf(node.shards().map().states()).hashCode());
    Sighting there = first.putIfAbsent(moment, here);
    if (there != null && there.shardMap() != here.shardMap()) {
      throw new BrokenInvariant(
          "CONTROLLER_NEVER_FORKS",
          host
              + " and "
              + there.host()
              + " had different shard maps at position "
              + moment.position());
    }
  }
}
