package io.tenure.sim.scale;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.core.port.Side;
import io.tenure.core.rpc.Async;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each packet costs a control thread time, so a cluster can be swamped by its own repeats. */
class CrowdedVotersTest {
  private static final int HOSTS = 64;

  private final World world = new World(1);
  private final BusyCluster cluster = new BusyCluster(world);

  /** The longer stall costs an election too. */
  @ParameterizedTest
  @ValueSource(ints = {300, 2_000})
  void aLeadersStallAmongManySessionsCostsNoLease(int stallMs) {
    cluster.run(HOSTS, HOSTS, 3_000, 1);
    charge(400);
    world.runFor(ofSeconds(5));

    world.after(ofMillis(stallMs), leader().stall(Side.CONTROL));
    world.runFor(ofSeconds(20));

    assertThat(cluster.lapsedSessions()).isZero();
    assertThat(world.probe("host_inactive")).isZero();
    assertThat(leader().get().controller().graceNanos()).as("once it has caught up").isZero();
  }

  @Test
  void votersThatLagAreAskedForFewerSignatures() {
    cluster.run(HOSTS, HOSTS, HOSTS, 20);
    charge(1_000);
    world.runFor(ofSeconds(15));

    assertThat(cluster.lapsedSessions()).isZero();
    assertThat(world.probe("host_inactive")).isZero();
  }

  @Test
  void thoseWhoPollTheStatusTogetherShareOneTally() {
    SimGroup group = SimGroup.serving(1, List.of("a"));

    var polls = IntStream.range(0, 100).mapToObj(_ -> group.node("a").layout().status()).toList();

    Set<Object> tallies = Collections.newSetFromMap(new IdentityHashMap<>());
    tallies.addAll(group.world().await(Async.all(polls)));
    assertThat(tallies.size()).as("the first, and one for all that came during it").isEqualTo(2);
  }

  private void charge(long microsPerPacket) {
    cluster
        .group()
        .hosts()
        .forEach(host -> host.chargeControl(Duration.ofNanos(microsPerPacket * 1_000)));
  }

  private Machine<Node> leader() {
    return cluster.group().hosts().stream()
        .filter(host -> host.get().controller().leading())
        .findAny()
        .orElseThrow();
  }
}
