package io.tenure.sim.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.wire.ReachReport;
import io.tenure.protocol.Ids;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A fault of one host's links, or its restart, stops nothing that the other hosts could do. */
class OneHostsFaultTest {
  private static final List<String> IDS = IntStream.range(0, 48).mapToObj(n -> "p" + n).toList();

  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private SimClient game;

  /** Hosts h1 and h5 of {@code a} share a rack, and so no shard; so do h2 and h6, and so on. */
  @BeforeEach
  void found() {
    group.addCluster("a", 8, 4);
    List.of("b", "c").forEach(name -> group.addCluster(name, 3, 3));
    group.init(16);
    group.found(List.of("a", "b", "c"), List.of(SimGroup.INVENTORY, SimGroup.ESCROW));
    game = group.client("a");
    run(30);
  }

  @AfterEach
  void noPromiseIsBroken() {
    group.check();
  }

  @Test
  void aLeaderWithNoRouteToTheOtherClustersKeepsItsClustersStanding() {
    world.network().cut(List.of(leader()), group.site("b", "c"));
    run(60);

    assertThat(group.hosts("a")).allMatch(host -> host.get().group().active());
    saveAll(game, "inventory");
  }

  @Test
  void aPrimaryWithNoRouteToTheOtherClustersStillSavesAndCreatesNames() {
    world.network().cut(List.of(rackMateOf(leader())), group.site("b", "c"));

    saveAll(game, "escrow");
    saveAll(game, "inventory");
  }

  @Test
  void aContactThatCannotReachARackMateStillPassesRequestsOnToIt() {
    saveAll(game, "inventory");
    for (Machine<Node> host : group.hosts("a").subList(0, 4)) {
      if (!host.equals(leader()) && !rackMateOf(host).equals(leader())) {
        world.network().cut(List.of(host), List.of(rackMateOf(host)));
      }
    }

    saveAll(group.client("b"), "inventory");
    saveAll(game, "inventory");
    saveAll(group.client("c"), "inventory");
  }

  @Test
  void aHostThatCannotHearItsLeaderGivesUpItsShardsAndGetsThemBack() {
    Machine<Node> deaf = rackMateOf(leader());
    // Or the leader would give way to a voter that it can hear.
    world.network().drop(flight -> flight.body() instanceof ReachReport);
    var cut = world.network().cutOneWay(List.of(leader()), List.of(deaf));
    run(10);

    assertThat(leader().get().roster().host(deaf.name()).up()).isFalse();
    saveAll(game, "inventory");
    cut.heal();
    run(5);
    assertThat(leader().get().roster().host(deaf.name()).up()).isTrue();
  }

  @Test
  void hostsThatRestartInACutOffClusterSaveUntilItsIsolationLimitAndNoLonger() {
    var held = new ArrayList<Holding>();
    IDS.forEach(id -> held.add(world.await(game.activate("inventory", id, Claim.FAIL.orCreate()))));
    world.network().cut(group.site("a"), group.site("b", "c"));
    run(60);
    long end = world.nowNanos() + leader().get().group().savingLeftNanos();
    for (Machine<Node> host : List.of(rackMateOf(leader()), leader())) {
      host.kill();
      host.start();
      run(45);
    }

    held.forEach(holding -> world.await(game.write(holding, "sword")));
    long left = end - world.nowNanos();
    long slack = Duration.ofSeconds(5).toNanos();
    assertThat(group.hosts("a"))
        .allSatisfy(
            host ->
                assertThat(host.get().group().savingLeftNanos())
                    .isBetween(left - slack, left + slack));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoOwnersIfAllVotersButOneRestartAtOnce(boolean leaderRunsOn) {
    Holding held = world.await(game.activate("inventory", "p", Claim.FAIL.orCreate()));
    world.network().cut(group.site("a"), group.site("b", "c"));
    run(60);
    List<String> voters = leader().get().roster().voters();
    Machine<Node> runsOn =
        group.hosts("a").stream()
            .filter(host -> voters.contains(host.name()) && host.equals(leader()) == leaderRunsOn)
            .findFirst()
            .orElseThrow();
    var others = group.hosts("a").stream().filter(host -> !host.equals(runsOn)).toList();

    others.forEach(Machine::kill);
    run(2);
    others.forEach(Machine::start);
    run(60);

    world.await(game.write(held, "sword"));
    assertThat(group.hosts("a")).allMatch(host -> host.get().group().maySave());
  }

  @Test
  void soDoOwnersWhileItsVotersAreReplacedOneByOne() {
    Holding held = world.await(game.activate("inventory", "p", Claim.FAIL.orCreate()));
    var spares = List.of("r1", "r2", "r3", "r1", "r2", "r3");
    spares.forEach(rack -> group.addHost("a", Map.of("rack", rack)).start());
    run(30);
    world.network().cut(group.site("a"), group.site("b", "c"));
    run(30);
    Machine<Node> leader = leader();
    for (String name : List.copyOf(leader.get().roster().voters())) {
      if (!name.equals(leader.name())) {
        group.host("a/" + name).kill();
        world.runUntil(() -> !leader.get().roster().voters().contains(name));
        run(10);
        group.host("a/" + name).start();
        run(20);
      }
    }

    assertThat(catchThrowable(() -> world.await(game.write(held, "sword")))).isNull();
  }

  @Test
  void ownersSaveAfterEveryHostHasRestartedAtOnce() {
    assertASaveOutlastsARestartOfAll(() -> {});
  }

  @Test
  @ExpectedToFail(
      value = "restart-ends-isolation-limit: no host is left that knows when standing ended",
      withExceptions = AssertionError.class)
  void evenInACutOffCluster() {
    assertASaveOutlastsARestartOfAll(
        () -> world.network().cut(group.site("a"), group.site("b", "c")));
  }

  @Test
  void oneThatRestartsJustAfterTheCutKnowsHowMuchStandingItsOwnersHaveLeft() {
    world.network().cut(group.site("a"), group.site("b", "c"));
    Machine<Node> old = leader();
    int seat = Ids.seatOf(world.await(game.session()));
    long end = world.nowNanos() + old.get().group().owningLeftNanos(seat);
    List<Machine<Node>> voters =
        group.hosts("a").stream()
            .filter(host -> old.get().roster().voters().contains(host.name()))
            .toList();
    voters.forEach(Machine::kill);
    voters.forEach(Machine::start);
    world.runUntil(() -> voters.stream().anyMatch(host -> host.get().group().maySave()));

    Machine<Node> next =
        voters.stream().filter(host -> host.get().group().maySave()).findAny().orElseThrow();
    assertThat(next.get().group().active()).isFalse();
    assertThat(next.get().group().owningLeftNanos(seat))
        .isPositive()
        .isLessThanOrEqualTo(end - world.nowNanos());
  }

  private void assertASaveOutlastsARestartOfAll(Runnable aMinuteBefore) {
    Holding held = world.await(game.activate("inventory", "p", Claim.FAIL.orCreate()));
    aMinuteBefore.run();
    run(60);
    world.await(game.write(held, "sword"));

    group.hosts("a").forEach(Machine::kill);
    group.hosts("a").forEach(Machine::start);
    run(45);

    assertThat(catchThrowable(() -> world.await(game.write(held, "shield")))).isNull();
  }

  private void saveAll(SimClient client, String className) {
    for (String id : IDS) {
      Holding held = world.await(client.activate(className, id, Claim.WAIT.orCreate()));
      world.await(client.write(held, "sword"));
      world.await(client.release(held));
    }
  }

  private Machine<Node> leader() {
    return group.hosts("a").stream()
        .filter(host -> host.get().controller().leading())
        .findAny()
        .orElseThrow();
  }

  private Machine<Node> rackMateOf(Machine<Node> host) {
    return group.hosts("a").get((group.hosts("a").indexOf(host) + 4) % 8);
  }

  private void run(int seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }
}
