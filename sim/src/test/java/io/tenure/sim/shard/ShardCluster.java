package io.tenure.sim.shard;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.Change;
import io.tenure.core.shard.HostHealth;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.ShardMap;
import io.tenure.core.wire.ShardMember;
import io.tenure.core.wire.ShardPlacement;
import io.tenure.core.wire.ShardState;
import io.tenure.core.work.Permit;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One cluster whose shards go where the test says. Hosts are h1, h2 and so on, a rack each. */
final class ShardCluster {
  static final ShardId SHARD = new ShardId(1, 0);

  final World world;
  final Map<String, Machine<ShardHost>> machines = new LinkedHashMap<>();
  boolean copying = true;
  boolean substituting;

  ShardCluster(long seed, int hosts) {
    world = new World(seed);
    List<String> names = IntStream.rangeClosed(1, hosts).mapToObj(n -> "h" + n).toList();
    List<Address> seeds = names.stream().map(name -> new Address("c-" + name + ":7400")).toList();
    for (String name : names) {
      machines.put(name, world.machine("c", name, ports -> boot(ports, seeds)).start());
    }
    retry(() -> host("h1").controller.init(8));
    world.runUntil(() -> running().stream().allMatch(host -> host.controller.roster().admitted()));
    world.runFor(Duration.ofSeconds(3));
  }

  static ByteString bytes(String text) {
    return ByteString.copyFrom(text, UTF_8);
  }

  static ShardPlacement placement(ShardId shard, int replicas, List<String> hosts) {
    return ShardPlacement.newBuilder()
        .setTable(shard.table())
        .setIndex(shard.index())
        .setReplicas(replicas)
        .addAllHosts(hosts)
        .build();
  }

  static List<String> members(ShardState state) {
    return state.getOpen().getMembersList().stream().map(ShardMember::getHost).toList();
  }

  List<String> spare() {
    List<String> voters = leader().controller.status().voters();
    return machines.keySet().stream().filter(name -> !voters.contains(name)).toList();
  }

  Machine<ShardHost> machine(String name) {
    return Objects.requireNonNull(machines.get(name));
  }

  ShardHost host(String name) {
    return machine(name).get();
  }

  List<ShardHost> running() {
    return machines.values().stream()
        .filter(machine -> machine.running() && !machine.paused())
        .map(Machine::get)
        .toList();
  }

  /** The host that has applied most, which a leader has. */
  ShardHost leader() {
    return running().stream()
        .max(
            Comparator.<ShardHost>comparingLong(host -> host.controller.position())
                .thenComparing(host -> host.controller.leading()))
        .orElseThrow();
  }

  ShardState state(ShardId shard) {
    return Objects.requireNonNullElse(
        leader().control.map().state(shard), ShardState.getDefaultInstance());
  }

  void place(List<ShardPlacement> placements) {
    retry(() -> leader().control.map().move(moves(placements)));
  }

  /** Places {@link #SHARD} with as many replicas as hosts, and waits until they are its members. */
  void place(String... hosts) {
    place(List.of(placement(SHARD, hosts.length, List.of(hosts))));
    until(() -> members(state(SHARD)).containsAll(List.of(hosts)) && primary(SHARD) != null);
  }

  /** Whether the shard is served, on exactly its placed hosts, all complete. */
  boolean settled(ShardId shard) {
    ShardState state = state(shard);
    List<String> placed = state.getPlacement().getHostsList();
    return !state.hasNext()
        && state.getCompleteList().containsAll(placed)
        && members(state).size() == placed.size()
        && members(state).getFirst().equals(placed.getFirst())
        && primary(shard) != null;
  }

  void settle() {
    until(() -> settled(SHARD));
  }

  /** Tests the condition each simulated millisecond, for up to a minute. */
  void until(BooleanSupplier condition) {
    for (int millis = 0; !condition.getAsBoolean(); millis++) {
      if (millis == 60_000) {
        throw new AssertionError("still waiting; the first shard is " + state(SHARD));
      }
      world.runFor(Duration.ofMillis(1));
    }
  }

  /** The latest spell on any running host. */
  @Nullable PrimaryHandle primary(ShardId shard) {
    return running().stream()
        .map(host -> host.shards.primary(shard))
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(PrimaryHandle::firstTerm))
        .orElse(null);
  }

  PrimaryHandle primary() {
    until(() -> primary(SHARD) != null);
    return Objects.requireNonNull(primary(SHARD));
  }

  Async<Done> startSave(String key, String body) {
    return primary().commit(new Change.Save(bytes(key), bytes("head"), bytes(body)));
  }

  void save(String key, String body) {
    retry(() -> startSave(key, body));
  }

  /** A confirmed read of the body; null if there is no record. */
  @Nullable String read(String key) {
    var found = new ArrayList<@Nullable String>();
    retry(
        () -> {
          PrimaryHandle primary = primary();
          found.clear();
          found.add(
              primary.head(bytes(key)) == null
                  ? null
                  : primary.body(bytes(key), Permit.WITHIN_STEP).toStringUtf8());
          return primary.confirm();
        });
    return found.getFirst();
  }

  /** The committed body on one host's disk. */
  String onDisk(String name, String key) {
    return host(name).store.replica(SHARD.packed()).body(bytes(key)).toStringUtf8();
  }

  SimNetwork.Fault isolate(String name) {
    return world
        .network()
        .cut(
            List.of(machine(name)),
            machines.values().stream().filter(other -> !other.name().equals(name)).toList());
  }

  SimNetwork.Fault drop(Class<?> type, String to) {
    return world
        .network()
        .drop(flight -> type.isInstance(flight.body()) && flight.to().name().equals(to));
  }

  void retry(Supplier<Async<?>> call) {
    for (int attempt = 0; attempt < 300; attempt++) {
      Async<Boolean> succeeded =
          Async.attempt(() -> call.get().map(_ -> true)).recover(_ -> Async.of(false));
      if (world.await(succeeded)) {
        return;
      }
      world.runFor(Duration.ofMillis(100));
    }
    throw new AssertionError("refused for 30 s; the first shard is " + state(SHARD));
  }

  private ShardHost boot(Ports ports, List<Address> seeds) {
    var host = new ShardHost(ports, "rack-" + ports.self().name(), seeds, () -> copying);
    host.control.health().onChange(() -> ports.scheduler().soon(() -> substitute(host)));
    return host.start();
  }

  /** The least that a planner does: puts a well host in the place of one that is not. */
  private void substitute(ShardHost host) {
    if (!substituting || !host.controller.leading()) {
      return;
    }
    HostHealth health = host.control.health();
    Predicate<String> well = name -> health.usable(name) && health.verdict(name) == null;
    var changes = new ArrayList<ShardPlacement>();
    for (ShardState state : host.control.map().states()) {
      ShardPlacement old = state.getPlacement();
      var hosts = new ArrayList<>(old.getHostsList().stream().filter(well).toList());
      machines.keySet().stream()
          .filter(name -> well.test(name) && !old.getHostsList().contains(name))
          .limit(old.getHostsCount() - hosts.size())
          .forEach(hosts::add);
      if (hosts.size() == old.getHostsCount() && !hosts.equals(old.getHostsList())) {
        changes.add(old.toBuilder().clearHosts().addAllHosts(hosts).build());
      }
    }
    host.control.map().move(moves(changes));
  }

  static List<ShardMap.Move> moves(List<ShardPlacement> placements) {
    return placements.stream().map(placement -> new ShardMap.Move(placement, null)).toList();
  }
}
