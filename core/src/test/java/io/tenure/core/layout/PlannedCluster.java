package io.tenure.core.layout;

import io.tenure.core.controller.Roster;
import io.tenure.core.layout.Tables.Table;
import io.tenure.core.port.Address;
import io.tenure.core.port.Peer;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.Terms;
import io.tenure.core.wire.DiskNotice;
import io.tenure.core.wire.HostSurvey;
import io.tenure.core.wire.ShardPlacement;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.ShardTerm;
import io.tenure.placement.Cells;
import io.tenure.placement.Domain;
import io.tenure.placement.Policy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** A cluster of any size as the planner sees it, in which every move is over at once. */
final class PlannedCluster {
  private static final long DISK_BYTES = 16L << 30;

  final Map<String, Roster.Host> hosts = new LinkedHashMap<>();
  final Set<String> down = new HashSet<>();
  final Map<String, Long> freeBytes = new HashMap<>();
  final Map<ShardId, ShardState> states = new TreeMap<>();
  Cells cells = Cells.NONE;
  long copies;

  private final List<Table> tables = new ArrayList<>();
  private final int shardCount;
  private int hostsAdded;

  /** Racks {@code r0} and up, of these sizes. Every third rack is in the same zone. */
  PlannedCluster(int shardCount, int... racks) {
    this.shardCount = shardCount;
    for (int rack = 0; rack < racks.length; rack++) {
      for (int at = 0; at < racks[rack]; at++) {
        addHost(rack);
      }
    }
  }

  String addHost(int rack) {
    String name = "h" + ++hostsAdded;
    var peer = new Peer("c", name, hostsAdded, new Address(name + ":7400"));
    hosts.put(
        name, new Roster.Host(peer, Map.of("rack", "r" + rack, "zone", "z" + rack % 3), true));
    return name;
  }

  PlannedCluster addClass(String... rules) {
    int number = tables.size() + 1;
    tables.add(
        new Table(number, "class" + number, Policy.parse(3, List.of(rules)), List.of(Domain.RACK)));
    return this;
  }

  PlannedCluster adjustCells() {
    cells =
        cells.adjustedTo(
            hosts.values().stream().map(Terrain::site).toList(),
            Domain.usedBy(tables.stream().map(Table::policy).toList()),
            shardCount);
    return this;
  }

  List<String> rack(String rack) {
    return hosts.keySet().stream().filter(name -> hosts.get(name).rack().equals(rack)).toList();
  }

  /** Plans until nothing moves. */
  PlannedCluster settle() {
    for (int turns = 0; turn(false) > 0; turns++) {
      if (turns > 2_000) {
        throw new AssertionError("the plans never end");
      }
    }
    return this;
  }

  /** One turn for all tables. Returns how many placements it changed. */
  int turn(boolean rescue) {
    Terrain terrain = terrain();
    var turn =
        new Turn(
            tables, shardCount, Absences.Outlook.NOBODY, Ramp.Ages.ALL_WARM, rescue, _ -> null);
    var placements = new ArrayList<ShardPlacement>();
    for (Turn.Outcome outcome : turn.take(terrain, false, false)) {
      outcome.moves().forEach(move -> placements.add(move.placement()));
    }
    placements.forEach(this::carryOut);
    return placements.size();
  }

  private Terrain terrain() {
    HostSurvey.Builder survey = HostSurvey.newBuilder();
    for (String name : hosts.keySet()) {
      survey
          .addHostsBuilder()
          .setName(name)
          .setWhyUnusable(down.contains(name) ? "it is down" : "")
          .setDisk(
              DiskNotice.newBuilder()
                  .setFreeBytes(freeBytes.getOrDefault(name, DISK_BYTES))
                  .setCapacityBytes(DISK_BYTES));
    }
    return new Terrain(
        survey.build(), List.copyOf(hosts.values()), List.of(), cells, states.values());
  }

  private void carryOut(ShardPlacement placement) {
    ShardTerm.Builder term = ShardTerm.newBuilder().setNumber(1).setReplicas(3);
    placement.getHostsList().forEach(host -> term.addMembers(Terms.member(hosts.get(host).peer())));
    ShardState before =
        states.put(
            ShardId.of(placement),
            ShardState.newBuilder()
                .setPlacement(placement)
                .setOpen(term)
                .setSettledTerm(1)
                .addAllComplete(placement.getHostsList())
                .build());
    if (before != null) {
      copies +=
          placement.getHostsList().stream()
              .filter(host -> !before.getCompleteList().contains(host))
              .count();
    }
  }

  List<ShardPlacement> placements() {
    return states.values().stream().map(ShardState::getPlacement).toList();
  }

  Map<String, Integer> replicasByHost() {
    var held = new HashMap<String, Integer>();
    hosts.keySet().stream().filter(host -> !down.contains(host)).forEach(host -> held.put(host, 0));
    placements().forEach(p -> p.getHostsList().forEach(host -> held.merge(host, 1, Integer::sum)));
    return held;
  }

  IntSummaryStatistics replicas() {
    return replicasByHost().values().stream().mapToInt(count -> count).summaryStatistics();
  }

  /** Of each host: those that it sends entries to, or gets them from. */
  IntSummaryStatistics peers() {
    var peers = new HashMap<String, Set<String>>();
    for (ShardPlacement placement : placements()) {
      String primary = placement.getHosts(0);
      for (String backup : placement.getHostsList().subList(1, placement.getHostsCount())) {
        peers.computeIfAbsent(primary, _ -> new HashSet<>()).add(backup);
        peers.computeIfAbsent(backup, _ -> new HashSet<>()).add(primary);
      }
    }
    return peers.values().stream().mapToInt(Set::size).summaryStatistics();
  }
}
