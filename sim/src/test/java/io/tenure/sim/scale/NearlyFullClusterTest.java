package io.tenure.sim.scale;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.port.Side;
import io.tenure.core.shard.Terms;
import io.tenure.core.wire.ShardBatch;
import io.tenure.core.wire.ShardState;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.scale.SickHostsTest.Sickness;
import io.tenure.sim.shard.Overload;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The judge among loops that have little time to spare. Computing is free in the simulator, so each
 * loop's load is worked out from its shards, and one that is nearly full is made to take long
 * turns. See journal/verdicts-near-capacity.md.
 */
class NearlyFullClusterTest {
  private static final long SEED = Long.getLong("full.seed", 1);
  private static final int HOSTS = 12;
  private static final double USUAL_LOAD = 0.84;

  /** What a primary costs, in backups. */
  private static final double PRIMARY = 3;

  private final World world = new World(SEED);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private final Random dice = new Random(SEED);
  private final Map<Machine<Node>, Double> dearer = new HashMap<>();
  private final Map<Machine<Node>, Double> loads = new HashMap<>();
  private final Map<Machine<Node>, Double> firstWork = new HashMap<>();
  private SimClient game;

  @AfterEach
  void noPromiseIsBroken() {
    group.check();
  }

  @Test
  void hostsThatAreFullOfTheirOwnWorkKeepTheirReplicas() {
    start(64);
    dearer.put(group.hosts().get(5), 1.175);
    dearer.put(group.hosts().get(7), 1.175);

    play(ofSeconds(30));

    assertThat(world.probe("shard_host_set_aside")).isZero();
    assertThat(world.probe("shard_lateness_of_own_work")).isPositive();
  }

  @Test
  void aHostThatTurnsClaimsAwayGivesUpPrimariesAndNoReplicas() {
    start(64);
    Machine<Node> full = group.hosts().get(7);
    dearer.put(full, 1.35);

    play(ofSeconds(20));

    assertThat(world.probe("shard_host_set_aside")).isZero();
    assertThat(loads.get(full)).isLessThan(1);
  }

  @Test
  void aFullHostGivesUpNoMorePrimariesThanItMustThoughTheJudgeRestsBetweenSteps() {
    start(512);
    Machine<Node> full = group.hosts().get(7);
    dearer.put(full, 1.42);

    play(ofSeconds(20));

    assertThat(loads.get(full)).isLessThan(1);
    assertThat(group.node("use").shards().health().leadShares()).containsEntry(full.name(), 0.5);
  }

  @Test
  void aHostThatKeepsTurningClaimsAwayDoesNotWaitOutTheRestAfterAnothersDemotion() {
    start(1_024);
    List<Machine<Node>> full = List.of(group.hosts().get(5), group.hosts().get(7));
    full.forEach(host -> dearer.put(host, 1.25));

    play(ofSeconds(14));

    assertThat(group.node("use").shards().health().leadShares())
        .containsOnlyKeys(full.stream().map(Machine::name).toList());
  }

  @Test
  void aHostThatHasTurnedClaimsAwayIsNotSetAsideForOneStall() {
    start(64);
    Machine<Node> full = group.hosts().get(7);
    dearer.put(full, 3.0);
    play(ofSeconds(10));

    full.pause();
    play(ofMillis(200));
    full.resume();
    play(ofSeconds(3));

    assertThat(world.probe("shard_host_set_aside")).isZero();
  }

  @Test
  void aHostThatLosesAQuarterOfItsTimeKeepsItsReplicas() {
    start(64);
    Machine<Node> robbed = group.hosts().get(7);
    robbed.stutter(ofMillis(25), ofMillis(100));
    dearer.put(robbed, 1.16);

    play(ofSeconds(20));

    assertThat(world.probe("shard_host_set_aside")).isZero();
  }

  @Test
  void aFullHostWithBriefStallsAndALittleDelayKeepsItsReplicas() {
    start(64);
    Machine<Node> full = group.hosts().get(7);
    dearer.put(full, 1.175);
    full.stutter(ofMillis(120), ofSeconds(4));

    for (int second = 0; second < 30; second++) {
      full.sendLate(ofMillis(second % 2 == 0 ? 12 : 0));
      play(ofSeconds(1));
    }

    assertThat(world.probe("shard_host_set_aside")).isZero();
  }

  @ParameterizedTest
  @CsvSource({"STARVED, 3", "VERY_SLOW_DISK, 3", "LATE, 10", "DISK, 10", "STALLS, 10"})
  void aSickHostStillLeavesEveryWriteAndNoOtherFollowsIt(Sickness sickness, int withinSeconds) {
    start(64);
    Machine<Node> sick = group.hosts().get(7);

    sickness.afflict(sick);
    play(ofSeconds(withinSeconds));

    assertThat(shards()).noneMatch(shard -> members(shard).contains(sick.name()));
    play(ofSeconds(10));
    assertThat(world.probe("shard_host_set_aside")).isOne();
  }

  @Test
  void aHostWhoseProcessorIsTooSlowToKeepUpLeavesEveryWriteInTenSeconds() {
    assertThatAHostLeavesEveryWriteAfterTurnsOf(ofMillis(300), 32);
  }

  @Test
  @ExpectedToFail("slow-host-stays-near-capacity")
  void aHostWhoseProcessorIsSeveralTimesSlowerLeavesEveryWriteInTenSeconds() {
    assertThatAHostLeavesEveryWriteAfterTurnsOf(ofMillis(60), 139);
  }

  private void assertThatAHostLeavesEveryWriteAfterTurnsOf(Duration length, int turns) {
    start(64);
    Machine<Node> slow = group.hosts().get(7);

    for (int turn = 0; turn < turns; turn++) {
      Runnable end = slow.stall(Side.SHARDS);
      play(length);
      end.run();
      play(ofMillis(12));
    }

    assertThat(shards()).noneMatch(shard -> members(shard).contains(slow.name()));
  }

  @Test
  void aBrokenLinkStillCostsOneOfItsEnds() {
    start(64);
    Machine<Node> one = group.hosts().get(1);
    Machine<Node> other =
        shards().stream()
            .map(NearlyFullClusterTest::members)
            .filter(members -> members.getFirst().equals(one.name()))
            .map(members -> group.host("use/" + members.getLast()))
            .findFirst()
            .orElseThrow();

    world
        .network()
        .drop(
            it ->
                it.body() instanceof ShardBatch && it.from().equals(one) && it.to().equals(other));
    play(ofSeconds(2));

    assertThat(world.probe("shard_host_set_aside")).isOne();
  }

  private void start(int shards) {
    group.addCluster("use", HOSTS, 4);
    group.init(shards);
    group.found(List.of("use"), List.of(SimGroup.INVENTORY));
    group.awaitServing();
    game = group.client("use");
    // Until the leader is no longer new, and the hosts have their full share.
    world.runFor(ofSeconds(25));
    group.hosts().forEach(host -> host.keepBusy(USUAL_LOAD));
    group.hosts().forEach(this::takeTurns);
    play(ofSeconds(2));
  }

  /** A queue's wait grows as the time to spare shrinks, until refusals bound it. */
  private void takeTurns(Machine<Node> host) {
    double spare = Math.max(0.01, 1 - loads.getOrDefault(host, USUAL_LOAD));
    var turn = Duration.ofNanos((long) (dice.nextDouble(0.5, 1.5) * 10_000 / spare / spare));
    world.after(turn, host.stall(Side.SHARDS));
    world.after(turn.plus(ofMillis(2)), () -> takeTurns(host));
  }

  private void workOutLoads() {
    for (Machine<Node> host : group.hosts()) {
      double work =
          shards().stream()
              .mapToInt(shard -> members(shard).indexOf(host.name()))
              .mapToDouble(place -> place < 0 ? 0 : place == 0 ? PRIMARY : 1)
              .sum();
      double load =
          USUAL_LOAD
              * dearer.getOrDefault(host, 1.0)
              * work
              / firstWork.computeIfAbsent(host, _ -> work);
      loads.put(host, load);
      host.keepBusy(Math.clamp(load, 0.05, 1));
      if (load > 1) {
        Overload.turnAClaimAway(host.get().work());
      }
    }
  }

  private void play(Duration time) {
    for (long call = 0; call < time.toMillis() / 4; call++) {
      if (call % 25 == 0) {
        workOutLoads();
      }
      game.mint("inventory").then(game::delete);
      world.runFor(ofMillis(4));
    }
  }

  private Collection<ShardState> shards() {
    return group.node("use").shards().map().states();
  }

  private static List<String> members(ShardState shard) {
    return Terms.hosts(shard.getOpen());
  }
}
