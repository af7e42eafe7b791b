package io.tenure.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BusyClusterTest {
  private World world = new World(1);
  private SimGroup group = new SimGroup(world, Settings.DEFAULTS);

  /** In the later seeds, most witnesses get used to it for seconds on end. */
  @ParameterizedTest
  @ValueSource(longs = {1, 7_000_022, 12_000_037})
  void whenHalfTheHostsAreSlowNoneIsReplaced(long seed) {
    world = new World(seed);
    group = new SimGroup(world, Settings.DEFAULTS);
    noneIsReplaced(2, BusyClusterTest::slowDisk);
    assertThat(world.probe("shard_lateness_put_down_to_load")).isPositive();
  }

  /** Each witness sees this on its own disk, so the leader need not hear of it. */
  @Test
  void whenEveryHostIsSlowNoneIsReplaced() {
    noneIsReplaced(1, BusyClusterTest::slowDisk);
    assertThat(world.probe("shard_lateness_shared")).isPositive();
  }

  @Test
  void norWhenEveryHostSendsLate() {
    noneIsReplaced(1, host -> host.sendLate(Duration.ofMillis(250)));
    assertThat(world.probe("controller_elected")).isOne();
  }

  private static void slowDisk(Machine<Node> host) {
    host.disk().latency(Duration.ofMillis(250));
  }

  private void noneIsReplaced(int oneHostIn, Consumer<Machine<Node>> slow) {
    group.addCluster("use", 24, 4);
    group.init(128);
    group.found(List.of("use"), List.of(SimGroup.INVENTORY));
    group.awaitServing();
    SimClient game = group.client("use");
    world.await(game.session());
    for (int at = 0; at < group.hosts().size(); at += oneHostIn) {
      slow.accept(group.hosts().get(at));
    }
    for (int round = 0; round < 300; round++) {
      IntStream.range(0, 20).forEach(_ -> game.mint("inventory").then(game::delete));
      world.runFor(Duration.ofMillis(100));
    }
    assertThat(world.probe("shard_host_blamed")).isZero();
    assertThat(world.probe("shard_host_set_aside")).isZero();
    group.check();
  }

  @Test
  void aHostWhoseAnswersTakeOverASecondIsStillAdmitted() {
    group.addCluster("use", 1, 1);
    group.init(4);
    world.network().roundTrip("use", "use", Duration.ofMillis(1_500));
    var late = group.addHost("use", Map.of("rack", "r2")).start();
    world.runUntil(Duration.ofSeconds(30), () -> late.get().roster().hosts().size() == 2);
    assertThat(late.get().roster().admitted()).isTrue();
  }
}
