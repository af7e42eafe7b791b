package io.tenure.sim.config;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Settings;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Operators race amid faults while the {@link Referee} watches; after healing, a change works. */
class RandomFaultsTest {
  private static final String CLUSTERS = "abcde";

  /** More with {@code -Dconfig.seeds=N}. */
  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("config.seeds", 25));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theConfigurationNeitherForksNorSticks(long seed) {
    run(seed);
  }

  @Test
  void aSeedReplaysExactly() {
    assertThat(run(0)).isEqualTo(run(0));
  }

  private static long run(long seed) {
    var world = new World(seed);
    world.drift(World.MAX_DRIFT);
    var rig = new Rig(world);
    rig.settings =
        LeasesTest.settings(Duration.ofHours(1), seed % 4 != 0).with(Settings.ColdStart.WITNESSES);
    int joined = world.random().nextInt(1, CLUSTERS.length() + 1);
    rig.found(CLUSTERS.substring(0, joined), CLUSTERS.substring(joined));
    world.network().loss(world.random().nextDouble(0.03));
    world.network().duplication(0.02);
    world.network().reordering(0.01);
    var lostPower = new HashSet<Machine<Rig.Host>>();
    for (int step = 0; step < 50; step++) {
      for (int operators = world.random().nextInt(3); operators > 0; operators--) {
        operate(rig, world.random());
      }
      world.runFor(Duration.ofMillis(world.random().nextInt(600)));
      if (world.random().nextInt(3) == 0) {
        strike(rig, world.random(), lostPower);
      }
      world.runFor(Duration.ofMillis(world.random().nextInt(4_000)));
    }
    world.network().heal();
    rig.all().forEach(Machine::resume);
    rig.all().forEach(Machine::start);
    world.runFor(ofSeconds(30));
    sayCurrentIfClustersWaitForEachOther(rig, lostPower);
    rig.converge();
    rig.change("e", new ConfigChange.Inject(rig.joined("e"), false, null));
    rig.converge();
    return world.fingerprint();
  }

  /** Power cuts that overlap may leave too few witnesses. One cluster's alone needs no operator. */
  private static void sayCurrentIfClustersWaitForEachOther(
      Rig rig, Set<Machine<Rig.Host>> lostPower) {
    List<Machine<Rig.Host>> waiting =
        rig.all().stream()
            .filter(host -> host.get().controller().leading() && host.get().group().seat() != null)
            .filter(host -> host.get().group().coldStart().isAwaited())
            .toList();
    for (Machine<Rig.Host> leader : waiting) {
      int joined = rig.joined(leader.cluster()).size();
      assertThat(joined - waiting.size()).isLessThan(Math.min(joined - 1, joined / 2 + 1));
      assertThat(rig.hosts(leader.cluster())).filteredOn(lostPower::contains).hasSizeGreaterThan(1);
      leader.submit(() -> leader.get().group().coldStart().declareCurrent());
    }
  }

  private static void operate(Rig rig, RandomGenerator random) {
    Machine<Rig.Host> at = pick(rig.all(), random);
    String cluster = pick(Rig.names(CLUSTERS), random);
    at.submit(
        () -> {
          var group = at.get().group();
          boolean joined =
              group.configuration().getSeatsList().stream()
                  .anyMatch(s -> s.getCluster().equals(cluster) && s.getRemovedVersion() == 0);
          Rig.submit(group, joined ? Rig.retire(cluster) : Rig.add(cluster));
        });
  }

  private static void strike(Rig rig, RandomGenerator random, Set<Machine<Rig.Host>> lostPower) {
    List<Machine<Rig.Host>> victims =
        random.nextBoolean()
            ? rig.hosts(pick(Rig.names(CLUSTERS), random))
            : List.of(pick(rig.all(), random));
    var network = rig.world.network();
    Runnable undo =
        switch (random.nextInt(6)) {
          case 0 -> network.cut(victims, rig.others(victims))::heal;
          case 1 -> network.cutOneWay(victims, rig.others(victims))::heal;
          case 2 -> network.cutOneWay(rig.others(victims), victims)::heal;
          case 3 -> network.cut(victims, rig.hosts(pick(Rig.names(CLUSTERS), random)))::heal;
          case 4 -> {
            victims.forEach(Machine::pause);
            yield () -> victims.forEach(Machine::resume);
          }
          default -> {
            victims.forEach(Machine::powerOff);
            lostPower.addAll(victims);
            yield () -> victims.forEach(Machine::start);
          }
        };
    rig.world.after(Duration.ofMillis(random.nextInt(30_000)), undo);
  }

  private static <T> T pick(List<T> choices, RandomGenerator random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
