package io.tenure.sim.layout;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.layout.Layout;
import io.tenure.core.layout.LayoutStatus;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ShardMember;
import io.tenure.core.wire.ShardState;
import io.tenure.protocol.Ids;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/** One cluster of a simulated group, with one class of objects, as placement tests look at it. */
final class Rig {
  static final String CLASS = "inventory";
  static final String BY_RACK = "at most 1 per rack";

  final SimGroup group;
  final World world;
  final String cluster;
  private int objects;
  private int objectBytes;

  Rig(SimGroup group, String cluster) {
    this.group = group;
    this.cluster = cluster;
    world = group.world();
  }

  static Rig of(int hosts, int racks, int shards, String... rules) {
    return seeded(1, hosts, racks, shards, rules);
  }

  static Rig seeded(long seed, int hosts, int racks, int shards, String... rules) {
    return new Rig(group(seed, List.of("use"), hosts, racks, shards, rules), "use").settle();
  }

  static SimGroup group(List<String> clusters, int hosts, int racks, int shards, String... rules) {
    return group(1, clusters, hosts, racks, shards, rules);
  }

  private static SimGroup group(
      long seed, List<String> clusters, int hosts, int racks, int shards, String... rules) {
    var group = new SimGroup(new World(seed), Settings.DEFAULTS);
    clusters.forEach(cluster -> group.addCluster(cluster, hosts, racks));
    group.init(shards);
    group.found(clusters, classes(rules));
    return group;
  }

  static List<ClassSpec> classes(String... rules) {
    return List.of(new ClassSpec(CLASS, 3, false, List.of(rules)));
  }

  void changeRules(String... rules) {
    group.change(cluster, new ConfigChange.ApplyClasses(classes(rules)));
  }

  Machine<Node> host(String name) {
    return group.host(cluster + "/" + name);
  }

  List<Machine<Node>> hosts() {
    return group.hosts(cluster);
  }

  List<Machine<Node>> rack(String rack) {
    return hosts().stream().filter(host -> rack.equals(group.tags(host).get("rack"))).toList();
  }

  <T> T ask(Function<Layout, Async<T>> call) {
    return world.await(group.persist(() -> call.apply(group.node(cluster).layout())));
  }

  LayoutStatus status() {
    return ask(Layout::status);
  }

  /** The class's shards, by index. */
  List<ShardState> shards() {
    return group.node(cluster).shards().map().states().stream()
        .filter(shard -> shard.getPlacement().getTable() != 0)
        .toList();
  }

  List<List<String>> layouts() {
    return shards().stream()
        .map(s -> s.getPlacement().getHostsList().stream().sorted().toList())
        .toList();
  }

  Map<String, Integer> loads() {
    var loads = new TreeMap<String, Integer>();
    layouts().forEach(layout -> layout.forEach(host -> loads.merge(host, 1, Integer::sum)));
    return loads;
  }

  /** How many replicas are placed where they were not. */
  long movedSince(List<List<String>> before) {
    List<List<String>> now = layouts();
    return IntStream.range(0, now.size())
        .mapToLong(i -> now.get(i).stream().filter(host -> !before.get(i).contains(host)).count())
        .sum();
  }

  /** Runs until every shard is complete on its placed hosts, and has stayed so for a while. */
  Rig settle() {
    for (int waited = 0; waited < 300; waited += 5) {
      List<ShardState> before = List.copyOf(group.node(cluster).shards().map().states());
      world.runFor(Duration.ofSeconds(5));
      if (before.equals(List.copyOf(group.node(cluster).shards().map().states()))
          && before.stream().allMatch(Rig::inPlace)) {
        return this;
      }
    }
    throw new AssertionError("never settled: " + status());
  }

  static boolean inPlace(ShardState shard) {
    List<String> placed = shard.getPlacement().getHostsList();
    return !shard.hasNext()
        && shard.getCompleteList().containsAll(placed)
        && placed.containsAll(
            shard.getOpen().getMembersList().stream().map(ShardMember::getHost).toList());
  }

  String id(int object) {
    return cluster + "-" + object;
  }

  int shardOf(int object) {
    return Ids.shard(Ids.hash(id(object)), group.node(cluster).controller().shardCount());
  }

  ByteString state(int object) {
    var bytes = new byte[objectBytes];
    new Random(object).nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  Rig populate(int count, int bytes) {
    objects = count;
    objectBytes = bytes;
    SimClient client = group.client(cluster);
    for (int object = 0; object < count; object++) {
      Holding held = world.await(client.activate(CLASS, id(object), Claim.FAIL.orCreate()));
      world.await(client.write(held, state(object)));
      world.await(client.release(held));
    }
    world.await(client.close());
    return this;
  }

  /** Objects in every shard, held by one game server. */
  List<Holding> holdAll(SimClient client) {
    var held = new ArrayList<Holding>();
    for (int object = 0; object < objects; object++) {
      held.add(world.await(client.activate(CLASS, id(object), Claim.WAIT)));
    }
    return held;
  }

  void assertNothingLost() {
    SimClient client = group.client(cluster);
    List<Holding> held = holdAll(client);
    for (int object = 0; object < objects; object++) {
      assertThat(held.get(object).contents().getState()).isEqualTo(state(object));
    }
    world.await(client.close());
    group.check();
  }

  void assertOnePerRack() {
    for (List<String> layout : layouts()) {
      assertThat(layout.stream().map(name -> group.tags(host(name)).get("rack")))
          .hasSize(3)
          .doesNotHaveDuplicates();
    }
  }
}
