package io.tenure.sim.session;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.rpc.Async;
import io.tenure.core.session.ClusterSessions;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One game server among so many that they cannot all be connected to every host. */
class CrowdTest {
  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private SimClient game;
  private List<Holding> held;

  private void joinACrowd() {
    group.skipComparingMaps();
    group.addCluster("a", 10, 5);
    group.init(32);
    group.found(List.of("a"), List.of(SimGroup.INVENTORY));
    game = group.client("a");
    held =
        IntStream.range(0, 64)
            .mapToObj(
                at -> world.await(game.activate("inventory", "p" + at, Claim.FAIL.orCreate())))
            .toList();
    assertThat(group.connections()).isEqualTo(10);

    ClusterSessions sessions = group.node("a").sessions();
    world.await(
        Async.all(IntStream.range(0, 30_000).mapToObj(_ -> sessions.open("", "")).toList()));
    world.runFor(ofSeconds(3));
  }

  private void saveAll() {
    world.await(Async.all(held.stream().map(each -> game.write(each, "x")).toList()));
  }

  @Test
  @ExpectedToFail(
      value = "crowd-takes-fourth-connection: a renewal that meets any save takes one of its own",
      withExceptions = AssertionError.class)
  void itHasThreeConnectionsWhileItSaves() {
    joinACrowd();

    for (long end = world.nowNanos() + ofSeconds(10).toNanos(); world.nowNanos() < end; ) {
      saveAll();
      assertThat(group.connections()).isEqualTo(3);
    }
  }

  @Test
  void itKeepsToAFewHostsAndLosesNothingWithThem() {
    joinACrowd();
    saveAll();
    assertKeepsToThreeHosts();

    // The crowd has lapsed by the end of this, but may come back.
    for (Machine<Node> host : group.hosts()) {
      host.kill();
      saveAll();
      host.start();
      world.runFor(ofSeconds(5));
      assertKeepsToThreeHosts();
    }
    assertThat(held).allMatch(Holding::isOwned);
    group.check();
  }

  /** A renewal that happens to meet a save takes one more connection, for up to a minute. */
  private void assertKeepsToThreeHosts() {
    assertThat(group.connectedHosts()).isEqualTo(3);
    assertThat(group.connections()).isLessThanOrEqualTo(3 + 1);
    world.runUntil(ofSeconds(60), () -> group.connections() == 3);
  }

  @Test
  void oneCertificateThatTakesEverySessionLocksNoOtherOut() {
    group.addCluster("a", 3, 3);
    group.init(1);
    group.found(List.of("a"), List.of(SimGroup.INVENTORY));
    ClusterSessions sessions = group.node("a").sessions();
    for (String name : List.of("greedy", "second")) {
      for (int round = 0; round < 6; round++) {
        var opening = IntStream.range(0, 9_000).mapToObj(_ -> sessions.open("", name)).toList();
        world.pollWithin(ofSeconds(1), () -> opening.stream().allMatch(Async::isDone));
      }
    }

    assertThat(sessions.all())
        .filteredOn(each -> each.principal().equals("greedy"))
        .size()
        .isEqualTo(50_000);
    world.await(sessions.open("", "honest"));
  }
}
