package io.tenure.sim.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.Settings;
import io.tenure.core.config.ChangeOutcome;
import io.tenure.core.config.ChangeRequest;
import io.tenure.core.config.GroupMember;
import io.tenure.core.config.GroupStatus;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.config.change.Seats;
import io.tenure.core.controller.ClusterController;
import io.tenure.core.port.Address;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Configuration;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Clusters whose hosts run the controller and the configuration, under a {@link Referee}. */
final class Rig {
  static final ClassSpec INVENTORY = new ClassSpec("inventory", 3, false, List.of());
  static final ClassSpec ESCROW = new ClassSpec("escrow", 3, true, List.of());

  record Host(ClusterController controller, GroupMember group) {}

  final World world;
  final Map<String, List<Machine<Host>>> clusters = new LinkedHashMap<>();
  final Referee referee;

  /** What each process starts with from now on. */
  Settings settings = Settings.DEFAULTS.with(Settings.ColdStart.WITNESSES);

  /** The group that hosts name, from their next start; null for none. */
  String namedGroup;

  /** Whether hosts are beyond loopback with no TLS, from their next start. */
  boolean exposed;

  Rig(World world) {
    this.world = world;
    referee = new Referee(world, this::running);
  }

  /** Clusters of three hosts, each named by a letter, with the first version settled in. */
  static Rig of(String joined, String unjoined) {
    return new Rig(new World(1)).found(joined, unjoined);
  }

  Rig found(String joined, String unjoined) {
    names(joined + unjoined).forEach(name -> build(name, 3));
    world.await(group(joined.substring(0, 1)).operator().found(names(joined), classes(), "test"));
    converge();
    world.runFor(Duration.ofSeconds(6));
    return this;
  }

  static List<ClassSpec> classes() {
    return List.of(INVENTORY, ESCROW);
  }

  static List<String> names(String letters) {
    return letters.chars().mapToObj(Character::toString).toList();
  }

  /** Only its last host is told of another cluster, the first that was built. */
  void build(String cluster, int hosts) {
    Address group =
        clusters.values().stream().findFirst().map(c -> c.get(0).address()).orElse(null);
    build(cluster, hosts, Stream.ofNullable(group).toList());
  }

  void build(String cluster, int hosts, List<Address> foreignSeeds) {
    var machines = new ArrayList<Machine<Host>>();

    for (int i = 0; i < hosts; i++) {
      boolean last = i == hosts - 1;
      Supplier<List<Address>> seeds =
          () ->
              Stream.concat(
                      last ? foreignSeeds.stream() : Stream.empty(),
                      machines.stream().limit(3).map(Machine::address))
                  .toList();
      machines.add(host(cluster, "h" + (i + 1), "r" + i % 4, seeds));
    }
    clusters.put(cluster, machines);
    machines.forEach(Machine::start);
    world.runFor(Duration.ofMillis(200));
    world.await(machines.getFirst().get().controller().init(8));
  }

  Machine<Host> host(String cluster, String name, String rack, Supplier<List<Address>> join) {
    return world.machine(
        cluster,
        name,
        ports -> {
          List<Address> seeds = join.get();
          var messenger = new Messenger(ports);
          var controller =
              new ClusterController(ports, settings, messenger, Map.of("rack", rack), seeds);
          var group =
              new GroupMember(ports, settings, messenger, controller, controller.roster(), seeds);
          if (namedGroup != null) {
            messenger.nameGroup(namedGroup);
          }
          if (exposed) {
            messenger.namedGroup().require();
          }
          referee.follow(group);
          controller.start();
          group.start();
          return new Host(controller, group);
        });
  }

  List<Machine<Host>> hosts(String letters) {
    return names(letters).stream().flatMap(name -> clusters.get(name).stream()).toList();
  }

  List<Machine<Host>> all() {
    return clusters.values().stream().flatMap(List::stream).toList();
  }

  List<Machine<Host>> running() {
    return all().stream().filter(Machine::running).toList();
  }

  List<Machine<Host>> others(List<Machine<Host>> some) {
    return all().stream().filter(host -> !some.contains(host)).toList();
  }

  Machine<Host> leader(String cluster) {
    world.runUntil(() -> live(cluster).anyMatch(host -> host.get().controller().leading()));
    return live(cluster)
        .filter(host -> host.get().controller().leading())
        .findFirst()
        .orElseThrow();
  }

  Machine<Host> follower(String cluster) {
    Machine<Host> leader = leader(cluster);
    return live(cluster).filter(host -> !host.equals(leader)).findFirst().orElseThrow();
  }

  GroupMember group(String cluster) {
    return live(cluster).findFirst().orElseThrow().get().group();
  }

  SimNetwork.Fault isolate(String letters) {
    return world.network().cut(hosts(letters), others(hosts(letters)));
  }

  static ConfigChange add(String letters) {
    return new ConfigChange.Add(names(letters));
  }

  static ConfigChange retire(String letters) {
    return new ConfigChange.Retire(names(letters), true, null);
  }

  static Async<ChangeOutcome> submit(GroupMember at, ConfigChange change) {
    return at.operator().change(new ChangeRequest(change, null, "", "test", false));
  }

  Configuration change(String at, ConfigChange change) {
    return world.await(submit(group(at), change)).configuration();
  }

  void assertRefused(String at, ConfigChange change, ErrorCode code, String words) {
    assertThatThrownBy(() -> change(at, change))
        .hasMessageContaining(words)
        .isInstanceOfSatisfying(Refusal.class, why -> assertThat(why.code()).isEqualTo(code));
  }

  GroupStatus status(String at) {
    return world.await(group(at).operator().status());
  }

  List<String> joined(String at) {
    return Seats.names(Seats.joined(group(at).configuration()));
  }

  boolean allActive(String letters) {
    return hosts(letters).stream().allMatch(host -> host.get().group().active());
  }

  boolean noneActive(String letters) {
    return hosts(letters).stream().noneMatch(host -> host.get().group().active());
  }

  Duration timeUntil(BooleanSupplier condition) {
    long began = world.nowNanos();
    world.runUntil(condition);
    return Duration.ofNanos(world.nowNanos() - began);
  }

  /** Runs until every running host has the latest version, settled, and is active if joined. */
  void converge() {
    for (int tenths = 0; tenths < 300 && !running().stream().allMatch(this::current); tenths++) {
      world.runFor(Duration.ofMillis(100));
    }
    assertThat(running()).allMatch(this::current);
  }

  private boolean current(Machine<Host> host) {
    GroupMember group = host.get().group();
    return group.configuration().getVersion() == referee.latest(group.configuration().getGroup())
        && group.settled()
        && group.active() == (group.seat() != null)
        && host.get().controller().problem() == null;
  }

  private Stream<Machine<Host>> live(String cluster) {
    return clusters.get(cluster).stream().filter(host -> host.running() && !host.paused());
  }
}
