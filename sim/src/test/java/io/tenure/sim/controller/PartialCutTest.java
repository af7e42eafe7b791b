package io.tenure.sim.controller;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.controller.Roster;
import io.tenure.core.rpc.Async;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Some hosts lose their routes to some others, and every other link works. */
class PartialCutTest {
  enum Way {
    BOTH,
    OUT,
    IN
  }

  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private SimClient game;
  private List<Holding> held;
  private long elections;

  private void start(int hosts, int racks) {
    group.addCluster("a", hosts, racks);
    group.init(16);
    group.found(List.of("a"), List.of(SimGroup.INVENTORY));
    game = group.client("a");
    held = IntStream.range(0, 48).mapToObj(_ -> world.await(game.mint("inventory"))).toList();
    world.runFor(ofSeconds(5));
    elections = world.probe("controller_elected");
  }

  @ParameterizedTest
  @EnumSource
  void aLeaderThatIsCutFromARackGivesWayOnce(Way way) {
    start(9, 3);

    cut(List.of(leader()), rackApartFrom(leader()), way);

    assertSavesGoOn(1);
  }

  @ParameterizedTest
  @EnumSource
  void oneHostIsEnoughForThat(Way way) {
    start(9, 3);

    cut(List.of(leader()), rackApartFrom(leader()).subList(0, 1), way);

    assertSavesGoOn(1);
  }

  @Test
  void itDoesSoBeforeItReplacesAVoter() {
    start(9, 3);
    List<String> voters = leader().get().roster().voters();

    cut(List.of(leader()), rackApartFrom(leader()), Way.BOTH);
    world.runFor(ofSeconds(15));

    assertThat(leader().get().roster().voters()).isEqualTo(voters);
    assertThat(world.probe("controller_leader_outreached")).isOne();
  }

  @ParameterizedTest
  @EnumSource
  void soDoesOneThatIsCutFromAllThatDoNotVote(Way way) {
    start(9, 3);

    cut(List.of(leader()), group.hosts().stream().filter(host -> !votes(host)).toList(), way);

    assertSavesGoOn(1);
  }

  @ParameterizedTest
  @EnumSource
  void inACutBetweenTwoRacksTheOfficeGoesToAThirdAndStays(Way way) {
    start(10, 5);

    cut(rackOf(leader()), rackApartFrom(leader()), way);

    assertSavesGoOn(1);
  }

  @Test
  void aLeaderThatReachesAsManyAsAnyVoterStays() {
    start(10, 5);
    List<Machine<Node>> voters = group.hosts().stream().filter(this::votes).toList();
    List<Machine<Node>> others = group.hosts().stream().filter(host -> !votes(host)).toList();

    IntStream.range(0, 5)
        .forEach(i -> cut(List.of(voters.get(i)), List.of(others.get(i)), Way.BOTH));
    world.runFor(ofSeconds(60));

    assertThat(world.probe("controller_leader_outreached")).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void aRelayThatVotesAndIsCutFromARackCostsNoElection(Way way) {
    start(9, 3);
    Machine<Node> relay =
        leader().get().controller().relays().stream()
            .map(group::at)
            .filter(host -> !host.equals(leader()))
            .findFirst()
            .orElseThrow();
    assertThat(votes(relay)).isTrue();

    cut(List.of(relay), rackApartFrom(relay), way);

    assertSavesGoOn(0);
  }

  @ParameterizedTest
  @EnumSource
  void norDoesAPrimary(Way way) {
    start(9, 3);
    Machine<Node> primary =
        group.hosts().stream().filter(host -> !votes(host)).findFirst().orElseThrow();

    cut(List.of(primary), rackApartFrom(primary), way);

    assertSavesGoOn(0);
  }

  /** No host can stand in for either side. */
  @ParameterizedTest
  @CsvSource({"3, BOTH", "3, OUT", "9, BOTH", "9, IN"})
  void whileTwoRacksOfThreeAreApartObjectsAreStillGranted(int hosts, Way way) {
    start(hosts, 3);
    List<String> ids = held.stream().map(each -> each.grant().getId()).toList();
    held.forEach(each -> world.await(game.release(each)));
    List<Machine<Node>> one = rackApartFrom(leader());
    SimNetwork.Fault cut = cut(one, rackApartFrom(one.getFirst()), way);

    for (int second = 0; second < 60; second++) {
      Async<?> logins = logIn(ids);
      world.runFor(ofSeconds(1));
      assertThat(second < 3 || logins.succeeded()).as("in round %d", second).isTrue();
      world.await(logins);
    }

    cut.heal();
    world.runFor(ofSeconds(5));
    for (String id : ids) {
      world.await(game.activate("inventory", id, Claim.FAIL).then(each -> game.write(each, "s")));
    }
    group.check("a");
  }

  @Test
  void andSaved() {
    start(3, 3);
    List<Machine<Node>> one = rackApartFrom(leader());
    cut(one, rackApartFrom(one.getFirst()), Way.BOTH);
    world.runFor(ofSeconds(20));

    held.forEach(each -> world.await(game.write(each, "sword")));
  }

  private Async<?> logIn(List<String> ids) {
    return Async.all(
        ids.stream()
            .map(id -> game.activate("inventory", id, Claim.FAIL).then(game::release))
            .toList());
  }

  /** A host that was set aside is tried again now and then, which delays some saves. */
  private void assertSavesGoOn(int newLeaders) {
    for (long end = world.nowNanos() + ofSeconds(20).toNanos(); world.nowNanos() < end; ) {
      var saves = held.stream().map(each -> game.write(each, "during")).toList();
      world.pollWithin(ofSeconds(20), () -> saves.stream().allMatch(Async::isDone));
      world.runFor(Duration.ofMillis(250));
    }
    for (int second = 0; second < 60; second++) {
      var saves = held.stream().map(each -> game.write(each, "after")).toList();
      world.runFor(ofSeconds(1));
      world.pollWithin(ofSeconds(4), () -> saves.stream().allMatch(Async::isDone));
      assertThat(saves).as("in second %d", second).allMatch(Async::succeeded);
    }
    assertThat(leader().get().roster().hosts()).allMatch(Roster.Host::up);
    assertThat(world.probe("controller_elected") - elections).isEqualTo(newLeaders);
    group.check("a");
  }

  private SimNetwork.Fault cut(List<Machine<Node>> near, List<Machine<Node>> far, Way way) {
    return switch (way) {
      case BOTH -> world.network().cut(near, far);
      case OUT -> world.network().cutOneWay(near, far);
      case IN -> world.network().cutOneWay(far, near);
    };
  }

  private Machine<Node> leader() {
    return group.hosts().stream()
        .filter(host -> host.get().controller().leading())
        .findAny()
        .orElseThrow();
  }

  private boolean votes(Machine<Node> host) {
    return leader().get().roster().voters().contains(host.name());
  }

  private List<Machine<Node>> rackOf(Machine<Node> host) {
    return group.hosts().stream()
        .filter(other -> group.tags(other).equals(group.tags(host)))
        .toList();
  }

  /** Nor is it the leader's. */
  private List<Machine<Node>> rackApartFrom(Machine<Node> host) {
    return group.hosts().stream()
        .map(this::rackOf)
        .filter(rack -> !rack.contains(host) && !rack.contains(leader()))
        .findFirst()
        .orElseThrow();
  }
}
