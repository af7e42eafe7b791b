package io.tenure.core.layout;

import io.tenure.core.config.GroupMember;
import io.tenure.core.controller.Controller;
import io.tenure.core.controller.Roster;
import io.tenure.core.layout.Tables.Table;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Delays;
import io.tenure.core.shard.HostHealth;
import io.tenure.core.shard.ShardMap;
import io.tenure.core.shard.terms.Successor;
import io.tenure.core.wire.HostSurvey;
import io.tenure.core.wire.ShardState;
import io.tenure.placement.Cells;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/** What a host's control knows of its cluster, from which every plan and every report starts. */
record Premises(
    Ports ports,
    Controller controller,
    Roster roster,
    GroupMember group,
    ShardMap map,
    HostHealth health,
    Tables tables,
    Orders orders,
    Surveyor surveyor) {
  /** Off this thread, which keeps leases alive: a large cluster's shards take up to a second. */
  <T> Async<T> elsewhere(Supplier<T> computation) {
    return Delays.elsewhere(ports.scheduler(), computation);
  }

  /** The cluster as it is at this call. */
  <T> Async<T> onTerrain(HostSurvey survey, Function<Terrain, T> computation) {
    return elsewhere(onPresentTerrain(survey, computation));
  }

  /** The same, ahead of the host's other work. */
  <T> Async<T> firstOnTerrain(HostSurvey survey, Function<Terrain, T> computation) {
    return Delays.elsewhereFirst(ports.scheduler(), onPresentTerrain(survey, computation));
  }

  private <T> Supplier<T> onPresentTerrain(HostSurvey survey, Function<Terrain, T> computation) {
    List<Roster.Host> hosts = roster.hosts();
    List<HostSelector> drained = orders.drained();
    Cells cells = orders.cells();
    List<ShardState> states = List.copyOf(map.states());
    return () -> computation.apply(new Terrain(survey, hosts, drained, cells, states));
  }

  /** From any host. The map may have tables that its configuration lacks, so that catches up. */
  Async<Terrain> terrain(Async<HostSurvey> asked) {
    return asked.then(
        survey ->
            group.configuration().getVersion() >= orders.plannedVersion()
                ? onTerrain(survey, terrain -> terrain)
                : group.catchUp(orders.plannedVersion()).then(_ -> terrain(asked)));
  }

  Turn turn(List<Table> planned, Absences.Outlook absent, Ramp.Ages ages, boolean rescue) {
    var successor = new Successor(controller, roster, health);
    return new Turn(planned, controller.shardCount(), absent, ages, rescue, successor::issue);
  }

  /** See {@link ShardRoom#withheld}. */
  Map<Integer, String> withheld(HostSurvey survey, List<Table> all) {
    return new ShardRoom(controller, map, ports.self().name(), ports.heapBytes())
        .withheld(survey, all);
  }
}
