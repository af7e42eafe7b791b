package io.tenure.sim.run;

import io.tenure.core.Node;
import io.tenure.core.wire.ShardState;
import io.tenure.sim.group.BrokenInvariant;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The first cluster of a run that has {@link Trouble#CELLS}. */
final class LargeSite {
  /** The fewest that have cells. A cluster with one less gains a host, and moves into them. */
  static final int HOSTS = 30;

  /** Enough for six cells. */
  private static final int SHARDS = 96;

  private static final Duration SETTLING = Duration.ofMinutes(3);

  private final SimGroup group;
  private final Plan.Site site;

  LargeSite(SimGroup group, Plan.Site site) {
    this.group = group;
    this.site = site;
  }

  void init() {
    group.hosts().forEach(Machine::start);
    group.world().await(group.persist(() -> group.node(site.name()).controller().init(SHARDS)));
  }

  void growIntoCells() {
    if (site.hosts() < HOSTS) {
      group.world().count("operator_grows_into_cells");
      group.addHost(site.name(), Map.of("rack", "r" + (site.hosts() % site.racks() + 1))).start();
    }
  }

  /** In a healed group, moves must come to an end, with every copy made. */
  void requireRest() {
    if (!group.world().pollWithin(SETTLING, this::staysAtRest)) {
      throw new BrokenInvariant(
          "MOVES_END", "" + shards().stream().filter(LargeSite::isMoving).findFirst());
    }
  }

  private boolean staysAtRest() {
    List<ShardState> before = List.copyOf(shards());
    if (before.stream().anyMatch(LargeSite::isMoving)) {
      return false;
    }
    group.world().runFor(Duration.ofSeconds(1));
    return before.equals(List.copyOf(shards()));
  }

  private Collection<ShardState> shards() {
    return group.node(site.name()).shards().map().states();
  }

  private static boolean isMoving(ShardState shard) {
    return !shard.getLost()
        && (shard.hasNext()
            || !shard.getCompleteList().containsAll(shard.getPlacement().getHostsList()));
  }

  /** The host, and those that it has a shard with. Faults far apart would never meet in one. */
  static List<Machine<Node>> around(SimGroup group, Machine<Node> host) {
    List<Machine<Node>> hosts = group.hosts(host.cluster());
    Set<String> near = new HashSet<>(Set.of(host.name()));
    hosts.stream()
        .filter(Machine::running)
        .limit(1)
        .flatMap(witness -> witness.get().shards().map().states().stream())
        .map(shard -> shard.getPlacement().getHostsList())
        .filter(placed -> placed.contains(host.name()))
        .forEach(near::addAll);
    return hosts.stream().filter(other -> near.contains(other.name())).toList();
  }
}
