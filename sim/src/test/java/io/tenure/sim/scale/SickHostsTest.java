package io.tenure.sim.scale;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.CopyRequest;
import io.tenure.core.wire.RaftEnvelope;
import io.tenure.core.wire.ShardBatch;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.Verdict;
import io.tenure.core.wire.Verdict.Kind;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.shard.Overload;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The judge of hosts' health, under a steady load. The limits are in simulated time. */
class SickHostsTest {
  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private Duration betweenCalls = Duration.ofMillis(2);
  private SimClient game;
  private long longestCallNanos;
  private int failedCalls;

  enum Sickness {
    LATE(Kind.SLOW),
    DISK(Kind.SLOW_DISK),
    VERY_SLOW_DISK(Kind.SLOW_DISK),
    STALLS(Kind.STALLS),
    STARVED(Kind.SLOW);

    final Kind kind;

    Sickness(Kind kind) {
      this.kind = kind;
    }

    /** Returns the cure. */
    Runnable afflict(Machine<Node> host) {
      return switch (this) {
        case LATE -> {
          host.sendLate(Duration.ofMillis(20));
          yield () -> host.sendLate(Duration.ZERO);
        }
        case DISK, VERY_SLOW_DISK -> {
          host.disk().latency(Duration.ofMillis(this == DISK ? 40 : 300));
          yield () -> host.disk().latency(SimDisk.USUAL_LATENCY);
        }
        case STALLS -> host.stutter(Duration.ofMillis(200), Duration.ofSeconds(1));
        case STARVED -> host.stutter(Duration.ofMillis(45), Duration.ofMillis(50));
      };
    }
  }

  @AfterEach
  void noCallFailedAndNoPromiseIsBroken() {
    assertThat(failedCalls).isZero();
    group.check();
  }

  @ParameterizedTest
  @CsvSource({
    "LATE, false, 350",
    "DISK, false, 350",
    "VERY_SLOW_DISK, false, 900",
    "STALLS, false, 1400",
    "STARVED, false, 700",
    "LATE, true, 900",
    "DISK, true, 1400",
    "STALLS, true, 400",
    "STARVED, true, 1500"
  })
  void aSickHostIsMovedAsideNamedAndKeptOutUntilItIsWell(
      Sickness sickness, boolean leads, long withinMillis) {
    start(12, 4);
    Machine<Node> sick = leads ? leader() : follower();
    long copies = world.probe("shard_copy_finished") + shardsOn(sick);
    List<ShardId> its = shardsOf(sick);
    var copied = new HashSet<ShardId>();
    world
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof CopyRequest request) {
                copied.add(ShardId.unpack(request.getShard()));
              }
            });
    Runnable cure = sickness.afflict(sick);
    assertThat(playUntil(() -> shardsOn(sick) == 0)).isLessThan(Duration.ofMillis(withinMillis));

    play(8);
    assertThat(verdicts()).containsExactly(Map.entry(sick.name(), sickness.kind));
    assertThat(world.probe("shard_host_set_aside")).isOne();
    assertThat(copied).as("only its replicas are copied").isNotEmpty().isSubsetOf(its);
    assertThat(world.probe("shard_copy_finished")).as("and each once").isLessThanOrEqualTo(copies);
    assertThat(witness().shards().map().states()).allMatch(shard -> shard.getCompleteCount() == 3);
    assertThat(leader()).isNotEqualTo(sick);
    longestCallNanos = 0;
    play(1);
    assertThat(Duration.ofNanos(longestCallNanos)).isLessThan(Duration.ofMillis(8));

    cure.run();
    assertThat(playUntil(() -> shardsOn(sick) > 0)).isGreaterThan(Duration.ofSeconds(1));
    assertThat(verdicts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSilentRackIsReplacedInHalfASecond(boolean leads) {
    start(12, 4);
    String rack = group.tags(leads ? leader() : outsideTheLeadersRack()).get("rack");
    List<Machine<Node>> lost =
        group.hosts().stream().filter(host -> group.tags(host).get("rack").equals(rack)).toList();
    lost.forEach(Machine::powerOff);
    assertThat(playUntil(() -> lost.stream().allMatch(host -> shardsOn(host) == 0)))
        .isLessThan(Duration.ofMillis(450));
    assertThat(world.probe("shard_host_set_aside")).isEqualTo(lost.size());
  }

  /** With repair paused, each verdict leaves shards short for as long as it stands. */
  @Test
  void onceShardsHaveLongBeenShortOnlyALastingSlownessMovesMore() {
    start(12, 4);
    world.await(witness().layout().pause(true));
    Sickness.LATE.afflict(group.hosts().get(5));
    // An eighth of the shards are short, which uses up the savings in 2 s.
    play(4);
    Machine<Node> brief = group.hosts().get(6);
    Machine<Node> lasting = group.hosts().get(7);

    Runnable cure = Sickness.LATE.afflict(brief);
    play(1);
    cure.run();
    Sickness.LATE.afflict(lasting);
    play(3);

    assertThat(verdicts()).hasSize(2).containsKey(lasting.name());
    assertThat(fewestCopies()).as("it stays where it is a second copy").isEqualTo(2);
    play(5);
    assertThat(fewestCopies()).as("however long that is").isEqualTo(2);
    world.await(witness().layout().pause(false));
    play(5);
    assertThat(shardsOn(lasting)).isZero();
  }

  @Test
  void aHostThatWasSparedGoesThoughCallsBecomeFew() {
    start(12, 4);
    world.await(witness().layout().pause(true));
    Sickness.LATE.afflict(group.hosts().get(5));
    play(4);
    Machine<Node> sick = group.hosts().get(7);
    Sickness.LATE.afflict(sick);
    play(1);
    assertThat(verdicts()).doesNotContainKey(sick.name());

    betweenCalls = Duration.ofMillis(50);
    play(3);

    assertThat(verdicts()).containsKey(sick.name());
  }

  @Test
  void aSickHostIsFoundAtFiveCallsASecond() {
    start(12, 4);
    Machine<Node> sick = follower();
    betweenCalls = Duration.ofMillis(200);

    Sickness.LATE.afflict(sick);

    assertThat(playUntil(() -> verdicts().containsKey(sick.name())))
        .isLessThan(Duration.ofSeconds(10));
  }

  @Test
  @ExpectedToFail(
      value = "sick-hosts-are-found-late: witnesses see too few of its answers",
      withExceptions = AssertionError.class)
  void orAtTwo() {
    start(12, 4);
    Machine<Node> sick = follower();
    betweenCalls = Duration.ofMillis(500);

    Sickness.LATE.afflict(sick);

    assertThat(playUntil(() -> verdicts().containsKey(sick.name())))
        .isLessThan(Duration.ofSeconds(10));
  }

  @Test
  void eachRelapseMakesAHostsProbationFourTimesAsLong() {
    start(12, 4);
    Machine<Node> weak = follower();

    for (int seconds : List.of(3, 12, 48)) {
      Runnable cure = Sickness.LATE.afflict(weak);
      playUntil(() -> verdicts().containsKey(weak.name()));
      play(1);
      cure.run();

      assertThat(secondsUntil(() -> verdicts().isEmpty())).isBetween(seconds - 1L, seconds + 1L);
      world.runFor(Duration.ofSeconds(15));
    }
  }

  /** Among so many hosts, a few lasting verdicts overdraw a budget that haste has spent. */
  @Test
  void whileTheBudgetIsOverdrawnEvenAFirstProbationTakes48Seconds() {
    start(60, 20);
    spendTheBudget();
    var cures = new ArrayList<Runnable>();
    // Those that spent the budget came from the front.
    for (Machine<Node> host : group.hosts().subList(40, 50)) {
      cures.add(Sickness.LATE.afflict(host));
    }
    play(8);
    int setAside = verdicts().size();

    cures.forEach(Runnable::run);

    world.runFor(Duration.ofSeconds(10));
    int kept = verdicts().size();
    assertThat(kept).as("all but those that overdrew it").isBetween(1, setAside - 1);
    world.runFor(Duration.ofSeconds(37));
    assertThat(verdicts()).hasSize(kept);
    assertThat(secondsUntil(() -> verdicts().isEmpty())).isLessThan(8);
  }

  @Test
  void aSlowRackIsLeftAtOnceThoughTheBudgetIsSpent() {
    start(20, 5);
    spendTheBudget();
    String rack = group.tags(outsideTheLeadersRack()).get("rack");
    List<Machine<Node>> sick =
        group.hosts().stream().filter(host -> group.tags(host).get("rack").equals(rack)).toList();

    sick.forEach(Sickness.LATE::afflict);

    assertThat(playUntil(() -> sick.stream().allMatch(host -> shardsOn(host) == 0)))
        .isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void aRackThatHasStoodStillIsNotLeftForItsNextStallButIsForAnOutage() {
    start(12, 4);
    String rack = group.tags(outsideTheLeadersRack()).get("rack");
    List<Machine<Node>> machine =
        group.hosts().stream().filter(host -> group.tags(host).get("rack").equals(rack)).toList();
    for (int stall = 0; stall < 2; stall++) {
      stall(machine, Duration.ofMillis(800));
      playUntil(
          () -> verdicts().isEmpty() && machine.stream().allMatch(host -> shardsOn(host) > 8));
      assertThat(world.probe("shard_host_set_aside")).isEqualTo(machine.size());
    }

    machine.forEach(Machine::powerOff);

    assertThat(playUntil(() -> machine.stream().allMatch(host -> shardsOn(host) == 0)))
        .isLessThan(Duration.ofMillis(1_500));
  }

  @Test
  void withTheBudgetSpentAndRepairPausedASlowHostLeavesItsShardsAtItsVerdict() {
    start(20, 5);
    spendTheBudget();
    world.await(witness().layout().pause(true));
    Machine<Node> leaving = outsideTheLeadersRack();
    Sickness.LATE.afflict(leaving);
    playUntil(() -> verdicts().containsKey(leaving.name()));

    assertThat(playUntil(() -> shardsOn(leaving) == 0)).isLessThan(Duration.ofMillis(700));
  }

  @Test
  void aNewLeaderInheritsTheSpentBudget() {
    start(20, 5);
    spendTheBudget();
    Machine<Node> first = leader();
    List<String> voters = first.get().roster().voters();
    first
        .get()
        .controller()
        .handOver(voters.stream().filter(not(first.name()::equals)).findFirst().orElseThrow());
    play(1);
    assertThat(leader()).isNotEqualTo(first);

    assertThat(isSetAsideForAMoment(first)).isFalse();
  }

  private void stall(List<Machine<Node>> hosts, Duration time) {
    long end = world.nowNanos() + time.toNanos();
    hosts.forEach(Machine::pause);
    playUntil(() -> world.nowNanos() >= end);
    hosts.forEach(Machine::resume);
    play(1);
  }

  /** On hosts that are well again as soon as they are set aside. */
  private void spendTheBudget() {
    var hosts = group.hosts().stream().filter(not(leader()::equals)).iterator();
    while (isSetAsideForAMoment(hosts.next())) {
      playUntil(() -> verdicts().isEmpty());
    }
    play(1);
  }

  private boolean isSetAsideForAMoment(Machine<Node> host) {
    Runnable cure = Sickness.LATE.afflict(host);
    long end = world.nowNanos() + Duration.ofMillis(700).toNanos();
    playUntil(() -> verdicts().containsKey(host.name()) || world.nowNanos() >= end);
    cure.run();
    return verdicts().containsKey(host.name());
  }

  @Test
  void aDemotedHostLeadsAgainThoughReplicasCannotYetBeEvenedOut() {
    start(12, 4);
    Machine<Node> away = group.hosts().get(5);
    world.await(away.get().shards().handOver());
    away.kill();
    play(4);
    Machine<Node> brief = group.hosts().get(6);
    long share = shardsLedBy(brief);
    Runnable cure = Sickness.LATE.afflict(brief);
    playUntil(() -> shardsLedBy(brief) == 0);
    cure.run();

    world.runFor(Duration.ofSeconds(12));

    assertThat(shardsLedBy(brief)).isGreaterThan(share / 2);
  }

  @Test
  void aHostThatWasOnlyBusyIsNotKeptFromAClusterThatIsOverloadedWithoutIt() {
    start(4, 4);
    Machine<Node> busiest = follower();
    for (int tenth = 0; tenth < 120; tenth++) {
      boolean away = verdicts().containsKey(busiest.name());
      busiest.sendLate(Duration.ofMillis(away ? 0 : 20));
      for (Machine<Node> host : group.hosts()) {
        if (away && !host.equals(busiest)) {
          Overload.turnAClaimAway(host.get().work());
        }
      }
      long end = world.nowNanos() + Duration.ofMillis(100).toNanos();
      playUntil(() -> world.nowNanos() >= end);
    }
    assertThat(world.probe("shard_host_set_aside")).isOne();
    assertThat(shardsOn(busiest)).isPositive();
  }

  @Test
  void aHiccupMovesNothing() {
    start(12, 4);
    for (Machine<Node> host : group.hosts()) {
      host.pause();
      world.after(Duration.ofMillis(120), host::resume);
      play(1);
    }
    assertThat(world.probe("shard_host_set_aside")).isZero();
  }

  @Test
  void aMildSlownessMustLastToMoveAnything() {
    start(12, 4);
    for (Machine<Node> host : group.hosts()) {
      host.sendLate(Duration.ofMillis(8));
      world.after(Duration.ofMillis(500), () -> host.sendLate(Duration.ZERO));
      play(1);
    }
    assertThat(world.probe("shard_host_set_aside")).isZero();

    Machine<Node> leader = leader();
    leader.sendLate(Duration.ofMillis(9));
    play(3);
    assertThat(verdicts()).containsOnlyKeys(leader.name());
    assertThat(leader()).as("the office itself can make a host so slow").isEqualTo(leader);
  }

  @Test
  void aNewLeaderIsNotDeposedForBeingBusy() {
    start(12, 4);
    Machine<Node> first = leader();
    Sickness.DISK.afflict(first);
    play(2);
    Machine<Node> second = leader();
    Runnable caughtUp = Sickness.LATE.afflict(second);
    play(2);
    caughtUp.run();
    assertThat(leader()).isEqualTo(second).isNotEqualTo(first);
    assertThat(verdicts()).containsOnlyKeys(first.name());
  }

  /** The verdict on a process that has restarted since is still in the log. */
  @Test
  void aHostThatIsElectedWhileItIsSetAsideGivesUpItsOffice() {
    start(8, 4);
    Machine<Node> first = leader();
    List<String> voters = first.get().roster().voters();
    Machine<Node> sick =
        group.hosts().stream()
            .filter(host -> voters.contains(host.name()) && !host.equals(first))
            .findFirst()
            .orElseThrow();
    Sickness.DISK.afflict(sick);
    playUntil(() -> verdicts().get(sick.name()) == Kind.SLOW_DISK);
    var rigged =
        world
            .network()
            .drop(
                flight ->
                    flight.body() instanceof RaftEnvelope raft
                        && (raft.hasVoteRequest() || raft.hasPreVoteRequest())
                        && !flight.from().equals(sick));
    var leaderless = world.network().drop(flight -> flight.body() instanceof RaftEnvelope);
    world.runUntil(() -> !first.get().controller().leading());
    leaderless.heal();
    world.runUntil(() -> sick.get().controller().leading());
    rigged.heal();
    Machine<Node> other =
        group.hosts().stream()
            .filter(host -> !voters.contains(host.name()))
            .findFirst()
            .orElseThrow();
    other.kill();
    world.runFor(Duration.ofSeconds(4));
    other.start();

    world.runUntil(Duration.ofSeconds(20), () -> !sick.get().controller().leading());
  }

  @Test
  void aLeaderThatIsSlowWhileItChangesTermsKeepsItsOffice() {
    start(12, 4);
    Machine<Node> leader = leader();
    Sickness.DISK.afflict(outsideTheLeadersRack());
    play(1);
    Runnable caughtUp = leader.stutter(Duration.ofMillis(45), Duration.ofMillis(50));
    playUntil(() -> verdicts().containsKey(leader.name()));
    caughtUp.run();
    play(3);
    assertThat(leader()).isEqualTo(leader);
  }

  @Test
  void aLeaderThatStaysStarvedGivesUpItsOfficeThoughItWasBusy() {
    start(12, 4);
    Machine<Node> leader = leader();
    Sickness.DISK.afflict(outsideTheLeadersRack());
    play(1);
    leader.stutter(Duration.ofMillis(95), Duration.ofMillis(100));
    play(8);
    assertThat(leader()).isNotEqualTo(leader);
    assertThat(verdicts()).containsKey(leader.name());
  }

  @Test
  void soDoesOneThatStarvesOnlyOnceItIsSetAside() {
    start(12, 4);
    Machine<Node> leader = leader();
    leader.sendLate(Duration.ofMillis(9));
    playUntil(() -> verdicts().containsKey(leader.name()) && shardsOn(leader) == 0);
    assertThat(leader()).isEqualTo(leader);

    leader.sendLate(Duration.ZERO);
    leader.stutter(Duration.ofMillis(95), Duration.ofMillis(100));
    world.runFor(Duration.ofSeconds(8));

    assertThat(leader()).isNotEqualTo(leader);
    assertThat(verdicts()).containsKey(leader.name());
  }

  @Test
  void hostsThatRelapsedKeepNoSickOneInItsShards() {
    start(8, 4);
    List<Machine<Node>> hosts = group.hosts().subList(1, 4);
    for (Machine<Node> host : List.of(hosts.get(0), hosts.get(1), hosts.get(0), hosts.get(1))) {
      Runnable cure = Sickness.DISK.afflict(host);
      playUntil(() -> verdicts().containsKey(host.name()));
      cure.run();
      play(4);
    }
    assertThat(verdicts()).as("a quarter of the hosts, on longer probation").hasSize(2);

    Sickness.DISK.afflict(hosts.get(2));
    play(1);
    assertThat(verdicts()).hasSize(2).containsKey(hosts.get(2).name());
  }

  @Test
  void twoHostsThatFailOnlyUnderLoadDoNotKeepSwappingOnePlace() {
    start(7, 7);
    List<Machine<Node>> weak =
        group.hosts().stream().filter(host -> !host.equals(leader())).limit(2).toList();
    for (int step = 0; step < 90; step++) {
      for (Machine<Node> host : weak) {
        boolean loaded = !verdicts().containsKey(host.name());
        host.sendLate(Duration.ofMillis(loaded && step >= weak.indexOf(host) ? 20 : 0));
      }
      play(1);
    }
    // Probations of 3, 12 and 48 s leave time for four verdicts on each.
    assertThat(world.probe("shard_host_set_aside")).isBetween(2L, 8L);
  }

  /** A host's own slow disk excuses its peers. With a fast one, it has only them to go by. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whenAllSlowDownAtOnceNoneIsSick(boolean disksFirst) {
    start(12, 4);
    if (disksFirst) {
      group.hosts().forEach(Sickness.DISK::afflict);
    }
    play(5);
    group.hosts().forEach(Sickness.LATE::afflict);
    play(5);
    assertThat(world.probe("shard_lateness_shared")).isPositive();
    assertThat(world.probe("shard_host_set_aside")).isZero();
  }

  @Test
  void aSickHostWithNoSubstituteIsNamedAndGoesOnServing() {
    start(3, 3);
    Machine<Node> sick = follower();
    long shards = shardsOn(sick);
    Sickness.DISK.afflict(sick);
    play(5);
    assertThat(verdicts()).containsExactly(Map.entry(sick.name(), Kind.SLOW_DISK));
    assertThat(shardsOn(sick)).isEqualTo(shards);
  }

  @Test
  void aBrokenLinkCostsOneOfItsEndsAndIsCalledALink() {
    start(12, 4);
    Machine<Node> one = leader();
    Machine<Node> other = outsideTheLeadersRack();
    world
        .network()
        .drop(
            it ->
                it.body() instanceof ShardBatch && it.from().equals(one) && it.to().equals(other));
    play(2);
    assertThat(verdicts()).containsExactly(Map.entry(other.name(), Kind.BAD_LINK));
  }

  @Test
  void aHostThatSaysItIsStoppingLeavesItsShardsAndItsOffice() {
    start(12, 4);
    Machine<Node> stopping = leader();
    stopping.get().shards().handOver();
    play(5);
    assertThat(verdicts()).containsExactly(Map.entry(stopping.name(), Kind.STOPPING));
    assertThat(shardsOn(stopping)).isZero();
    assertThat(leader()).isNotEqualTo(stopping);
  }

  private void start(int hosts, int racks) {
    group.addCluster("use", hosts, racks);
    group.init(64);
    group.found(List.of("use"), List.of(SimGroup.INVENTORY));
    group.awaitServing();
    game = group.client("use");
    world.await(game.session());
    // Until the leader is no longer new, and the hosts have their full share.
    world.runFor(Duration.ofSeconds(25));
    play(2);
  }

  private void play(int seconds) {
    long end = world.nowNanos() + Duration.ofSeconds(seconds).toNanos();
    playUntil(() -> world.nowNanos() >= end);
  }

  private Duration playUntil(BooleanSupplier done) {
    long began = world.nowNanos();
    while (!done.getAsBoolean()) {
      assertThat(Duration.ofNanos(world.nowNanos() - began)).isLessThan(Duration.ofSeconds(30));
      long sent = world.nowNanos();
      game.mint("inventory")
          .whenDone(
              holding -> {
                longestCallNanos = Math.max(longestCallNanos, world.nowNanos() - sent);
                game.release(holding);
              },
              _ -> failedCalls++);
      world.runFor(betweenCalls);
    }
    return Duration.ofNanos(world.nowNanos() - began);
  }

  /** With no calls. */
  private long secondsUntil(BooleanSupplier done) {
    long began = world.nowNanos();
    assertThat(world.pollWithin(Duration.ofMinutes(1), done)).isTrue();
    return Duration.ofNanos(world.nowNanos() - began).toSeconds();
  }

  private int fewestCopies() {
    return witness().shards().map().states().stream()
        .mapToInt(ShardState::getCompleteCount)
        .min()
        .orElseThrow();
  }

  private long shardsLedBy(Machine<Node> host) {
    return witness().shards().map().states().stream()
        .filter(state -> state.getOpen().getMembers(0).getHost().equals(host.name()))
        .count();
  }

  private long shardsOn(Machine<Node> host) {
    return shardsOf(host).size();
  }

  private List<ShardId> shardsOf(Machine<Node> host) {
    return witness().shards().map().states().stream()
        .filter(
            state ->
                state.getOpen().getMembersList().stream()
                    .anyMatch(m -> m.getHost().equals(host.name())))
        .map(state -> ShardId.of(state.getPlacement()))
        .toList();
  }

  /** As a host that does not lead knows them. */
  private Map<String, Kind> verdicts() {
    var kinds = new TreeMap<String, Kind>();
    for (Machine<Node> host : group.hosts()) {
      Verdict verdict = witness().shards().health().verdict(host.name());
      if (verdict != null) {
        kinds.put(host.name(), verdict.getKind());
      }
    }
    return kinds;
  }

  private Node witness() {
    return group.hosts().reversed().stream()
        .filter(Machine::running)
        .findFirst()
        .orElseThrow()
        .get();
  }

  private Machine<Node> leader() {
    return group.host("use/" + witness().controller().status().leader());
  }

  private Machine<Node> follower() {
    return group.hosts().stream().filter(host -> !host.equals(leader())).findFirst().orElseThrow();
  }

  private Machine<Node> outsideTheLeadersRack() {
    String rack = group.tags(leader()).get("rack");
    return group.hosts().stream()
        .filter(host -> !group.tags(host).get("rack").equals(rack))
        .findFirst()
        .orElseThrow();
  }
}
