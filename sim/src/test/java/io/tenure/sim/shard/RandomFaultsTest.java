package io.tenure.sim.shard;

import static io.tenure.sim.shard.ShardCluster.bytes;
import static io.tenure.sim.shard.ShardCluster.placement;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.shard.Change;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ShardPlacement;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Faults and moves drawn from a seed, under writers that check every answer. */
class RandomFaultsTest {
  private static final List<ShardId> SHARDS =
      IntStream.range(0, 3).mapToObj(n -> new ShardId(1, n)).toList();

  static LongStream seeds() {
    long first = Long.getLong("shard.seed", 1);
    return LongStream.range(first, first + Long.getLong("shard.seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nothingAcknowledgedIsLostAndServiceReturns(long seed) {
    var cluster = new ShardCluster(seed, 4 + (int) (seed % 4));
    int replicas = seed % 5 == 0 ? 2 : 3;
    cluster.place(SHARDS.stream().map(shard -> anywhere(cluster, shard, replicas)).toList());
    cluster.substituting = seed % 3 != 0;
    var writers = new Writers(cluster, SHARDS);
    Machine<ShardHost> forgetful = cluster.machine("h" + (1 + seed % 3));
    SimDisk.Snapshot past = forgetful.disk().snapshot();
    RandomGenerator random = cluster.world.random();

    boolean forgot = false;
    for (int step = 0; step < 40; step++) {
      if (random.nextInt(10) == 0) {
        past = forgetful.disk().snapshot();
      }
      // One disk forgets, once: a second could take the only other copy of something with it.
      if (!forgot && random.nextInt(25) == 0) {
        forgot = true;
        forgetful.kill();
        forgetful.disk().restore(past);
        if (random.nextBoolean()) {
          forgetful.disk().wipe();
        }
      }
      inject(cluster, replicas);
      writers.runFor(Duration.ofMillis(random.nextLong(1L << random.nextInt(1, 13))));
    }

    heal(cluster);
    writers.runFor(Duration.ofSeconds(30));
    forgetInAPowerCut(cluster, writers);
    cluster.place(SHARDS.stream().map(shard -> anywhere(cluster, shard, replicas)).toList());
    writers.runFor(Duration.ofSeconds(2));
    assertThat(SHARDS).allMatch(cluster::settled);
    writers.readEverything();
    for (ShardId shard : SHARDS) {
      cluster.world.await(
          cluster.primary(shard).commit(new Change.Save(bytes("last"), bytes("h"), bytes("b"))));
    }
    assertThat(cluster.world.probe("shard_fork_discarded")).isZero();
    assertThat(cluster.running()).allMatch(host -> host.reservations == 0);
    assertThat(cluster.running().stream().mapToInt(host -> host.shards.replicasHeld()).sum())
        .isEqualTo(SHARDS.size() * replicas);
  }

  /** No member is left running to vouch for the log, and the hosts return one by one. */
  private static void forgetInAPowerCut(ShardCluster cluster, Writers writers) {
    RandomGenerator random = cluster.world.random();
    var all = new ArrayList<>(cluster.machines.values());
    Collections.shuffle(all, random);
    SimDisk forgetful = all.getFirst().disk();
    SimDisk.Snapshot past = forgetful.snapshot();
    writers.runFor(Duration.ofSeconds(3));
    all.forEach(Machine::powerOff);
    forgetful.restore(past);
    for (Machine<ShardHost> machine : all) {
      machine.start();
      writers.runFor(Duration.ofMillis(random.nextLong(6000)));
    }
    writers.runFor(Duration.ofSeconds(30));
  }

  private static void inject(ShardCluster cluster, int replicas) {
    RandomGenerator random = cluster.world.random();
    List<Machine<ShardHost>> all = List.copyOf(cluster.machines.values());
    Machine<ShardHost> one = all.get(random.nextInt(all.size()));
    Machine<ShardHost> another = all.get(random.nextInt(all.size()));
    switch (random.nextInt(18)) {
      case 0 -> one.kill();
      case 1 -> one.powerOff();
      case 2 -> one.pause();
      case 3 -> one.restart();
      case 4 -> cluster.isolate(one.name());
      case 5 -> cluster.world.network().cutOneWay(List.of(one), List.of(another));
      case 6 -> {
        cluster.world.network().loss(random.nextDouble(0.1));
        cluster.world.network().duplication(random.nextDouble(0.3));
        cluster.world.network().reordering(random.nextDouble(0.3));
      }
      case 7 -> one.disk().latency(Duration.ofMillis(random.nextLong(300)));
      case 8 -> cluster.copying = false;
      case 9 -> {
        all.forEach(Machine::powerOff);
        all.stream().filter(_ -> random.nextInt(5) > 0).forEach(Machine::start);
      }
      case 10, 11, 12 -> {
        ShardPlacement move = anywhere(cluster, SHARDS.get(random.nextInt(3)), replicas);
        one.submit(() -> one.get().control.map().move(ShardCluster.moves(List.of(move))));
      }
      case 13, 14 -> one.start().resume();
      default -> heal(cluster);
    }
  }

  private static void heal(ShardCluster cluster) {
    cluster.world.network().heal();
    cluster.copying = true;
    for (Machine<ShardHost> machine : cluster.machines.values()) {
      machine.disk().latency(SimDisk.USUAL_LATENCY);
      machine.start().resume();
    }
  }

  private static ShardPlacement anywhere(ShardCluster cluster, ShardId shard, int replicas) {
    var names = new ArrayList<>(cluster.machines.keySet());
    Collections.shuffle(names, cluster.world.random());
    return placement(shard, replicas, names.subList(0, replicas));
  }
}
