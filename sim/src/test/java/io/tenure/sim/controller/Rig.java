package io.tenure.sim.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ListValue;
import com.google.protobuf.StringValue;
import com.google.protobuf.UInt64Value;
import io.tenure.core.Settings;
import io.tenure.core.controller.ClusterController;
import io.tenure.core.controller.Countersigns;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** One cluster whose hosts run the controller and a {@link Diary}, and nothing else. */
final class Rig {
  record Host(
      ClusterController controller,
      Countersigns countersigns,
      Diary diary,
      Function<StringValue, Async<UInt64Value>> commit) {
    Async<Long> write(String line) {
      return commit.apply(StringValue.of(line)).map(UInt64Value::getValue);
    }

    Roster roster() {
      return controller.roster();
    }
  }

  final World world;
  final List<Machine<Host>> hosts = new ArrayList<>();
  final List<Address> seeds = new ArrayList<>();
  final Map<String, String> racks = new HashMap<>();

  /** Every line that any host has applied. */
  final NavigableMap<Long, String> agreed = new TreeMap<>();

  private final String cluster;

  Rig(World world, String cluster) {
    this.world = world;
    this.cluster = cluster;
  }

  /** Hosts h1, h2…, dealt into racks and running, of which the first three are the seeds. */
  static Rig unformed(long seed, int hosts, int racks) {
    var rig = new Rig(new World(seed), "use");
    for (int i = 0; i < hosts; i++) {
      rig.add("h" + (i + 1), "r" + (i % racks + 1));
    }
    rig.hosts.stream().limit(3).forEach(host -> rig.seeds.add(host.address()));
    rig.hosts.forEach(Machine::start);
    return rig;
  }

  static Rig formed(long seed, int hosts, int racks) {
    Rig rig = unformed(seed, hosts, racks);
    rig.world.await(rig.hosts.getFirst().get().controller().init(8));
    rig.settle();
    return rig;
  }

  Machine<Host> add(String name, String rack) {
    racks.put(name, rack);
    Machine<Host> machine = world.machine(cluster, name, this::boot);
    hosts.add(machine);
    return machine;
  }

  Host boot(Ports ports) {
    var tags = Map.of("rack", racks.getOrDefault(ports.self().name(), "none"));
    var messenger = new Messenger(ports);
    var controller = new ClusterController(ports, Settings.DEFAULTS, messenger, tags, seeds);
    var diary = new Diary(agreed);
    var commit =
        controller.register(
            "diary",
            diary,
            StringValue.getDefaultInstance(),
            UInt64Value.getDefaultInstance(),
            ListValue.getDefaultInstance());
    controller.start();
    return new Host(controller, new Countersigns(ports, messenger, controller), diary, commit);
  }

  List<Machine<Host>> running() {
    return hosts.stream().filter(host -> host.running() && !host.paused()).toList();
  }

  List<Machine<Host>> leaders() {
    return running().stream().filter(host -> host.get().controller().leading()).toList();
  }

  Machine<Host> leader() {
    world.runUntil(() -> leaders().size() == 1);
    return leaders().getFirst();
  }

  List<String> voterNames() {
    return leader().get().roster().voters();
  }

  /** The voters other than the leader. */
  List<Machine<Host>> followers() {
    Machine<Host> leader = leader();
    List<String> voters = voterNames();
    return hosts.stream().filter(h -> !h.equals(leader) && voters.contains(h.name())).toList();
  }

  List<Machine<Host>> spares() {
    List<String> voters = voterNames();
    return hosts.stream().filter(host -> !voters.contains(host.name())).toList();
  }

  List<Machine<Host>> without(List<Machine<Host>> some) {
    return hosts.stream().filter(host -> !some.contains(host)).toList();
  }

  boolean isUp(String name) {
    return leaders().stream()
        .map(leader -> leader.get().roster().host(name))
        .anyMatch(host -> host != null && host.up());
  }

  long write(Machine<Host> host, String line) {
    return world.await(host.get().write(line));
  }

  Duration timeUntil(BooleanSupplier condition) {
    long began = world.nowNanos();
    world.runUntil(condition);
    return Duration.ofNanos(world.nowNanos() - began);
  }

  /** Runs until every running host is admitted, and all have applied all that any ever did. */
  void settle() {
    world.runFor(Duration.ofSeconds(2));
    for (int tenths = 0; tenths < 280 && !settled(); tenths++) {
      world.runFor(Duration.ofMillis(100));
    }
    for (Machine<Host> host : running()) {
      assertThat(host.get().controller().problem()).isNull();
      assertThat(host.get().diary().lines).as("%s's diary", host).isEqualTo(agreed);
    }
    assertThat(leaders()).hasSize(1);
  }

  private boolean settled() {
    return leaders().size() == 1
        && running().stream()
            .allMatch(
                host ->
                    host.get().controller().problem() == null
                        && host.get().diary().lines.size() == agreed.size());
  }
}
