package io.tenure.sim.scale;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.Terms;
import io.tenure.core.store.Store;
import io.tenure.core.wire.ShardState;
import io.tenure.core.work.Work;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.scale.SickHostsTest.Sickness;
import io.tenure.sim.shard.Overload;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The judge in a cluster whose copies take long, so that verdicts could come quicker than they are
 * mended. See journal/verdicts-under-strain.md.
 */
class StrainedClusterTest {
  private static final long SEED = Long.getLong("strain.seed", 1);
  private static final ByteString STATE = ByteString.copyFrom(new byte[1_000]);
  private static final int OBJECTS = 2_000;

  /** At this rate a host's replicas are copied in about 20 s. */
  private static final long BYTES_PER_SECOND = 12_000;

  private final World world = new World(SEED);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private final Random dice = new Random(SEED);
  private final DoubleSummaryStatistics shortShare = new DoubleSummaryStatistics();
  private final List<Machine<Node>> overloaded = new ArrayList<>();
  private final List<String> saved = new ArrayList<>();
  private SimClient game;
  private long mostAtOneCopy;

  @BeforeEach
  void start() {
    group.addCluster("use", 12, 4);
    group.init(64);
    group.found(List.of("use"), List.of(SimGroup.INVENTORY));
    group.awaitServing();
    game = group.client("use");
    for (int made = 0; made < OBJECTS; made++) {
      Holding held = world.await(game.mint("inventory"));
      world.await(game.writeAndRelease(held, STATE));
      saved.add(held.id());
    }
    // Until the leader is no longer new, and the hosts have their full share.
    world.runFor(ofSeconds(25));
    world.await(group.node("use").layout().throttle(BYTES_PER_SECOND));
  }

  @AfterEach
  void noShardWasDownToOneCopy() {

    assertThat(mostAtOneCopy).isZero();
    group.check();
  }

  @Test
  void stallsAndSlowSpellsDoNotOutrunRepair() {
    for (int spell = 0; spell < 30; spell++) {
      troubleSomeHost();
      play(ofSeconds(3));
    }

    assertThat(shortShare.getAverage()).isLessThan(0.05);
    assertThat(world.probe("shard_host_demoted")).isLessThan(5);
    assertThat(shards()).allMatch(shard -> shard.getCompleteCount() >= 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void duringAnImportOrAnOverloadStallsAndSlowSpellsMoveNothing(boolean imports) {
    if (imports) {
      keepImporting();
    } else {
      overloaded.addAll(group.hosts());
      play(ofSeconds(2));
    }

    for (Machine<Node> host : group.hosts()) {
      trouble(host);
      play(ofSeconds(3));
    }

    assertThat(world.probe("shard_host_set_aside")).isZero();
    assertThat(world.probe("shard_host_demoted")).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"LATE", "DISK", "STALLS", "STARVED"})
  void duringAnImportASickHostLeavesEveryWriteInTenSecondsAndItsShardsAreMended(Sickness sickness) {
    keepImporting();
    Machine<Node> sick = group.hosts().get(7);
    long held = shards().stream().filter(shard -> members(shard).contains(sick.name())).count();

    sickness.afflict(sick);
    play(ofSeconds(10));

    assertThat(group.node("use").shards().health().verdict(sick.name())).isNotNull();
    assertThat(shards()).noneMatch(shard -> members(shard).contains(sick.name()));
    assertThat(shards()).allMatch(shard -> members(shard).size() == 3);
    world.await(group.node("use").layout().throttle(100 * BYTES_PER_SECOND));
    play(ofSeconds(8));
    assertThat(withFewerCopiesThan(3)).isZero();
    assertThat(shortShare.getMax()).isLessThanOrEqualTo((double) held / shards().size());
  }

  @ParameterizedTest
  @EnumSource(names = {"LATE", "DISK", "STALLS", "STARVED"})
  void justAfterALongRepairASickHostStillLeavesEveryWriteInTenSeconds(Sickness sickness) {
    group.hosts().get(10).kill();
    play(ofSeconds(12));
    world.await(group.node("use").layout().throttle(100 * BYTES_PER_SECOND));
    play(ofSeconds(5));
    assertThat(withFewerCopiesThan(3)).isZero();
    world.await(group.node("use").layout().pause(true));
    Machine<Node> sick = group.hosts().get(7);

    sickness.afflict(sick);
    play(ofSeconds(10));

    assertThat(shards()).noneMatch(shard -> members(shard).contains(sick.name()));
  }

  @Test
  void onBusyThreadsThatRefuseNothingStallsAndSlowSpellsLeaveFewShardsShort() {
    group.hosts().forEach(host -> host.spaceWork(ofMillis(1)));
    play(ofSeconds(2));

    for (Machine<Node> host : group.hosts()) {
      trouble(host);
      play(ofSeconds(3));
    }

    assertThat(shortShare.getAverage()).isLessThan(0.05);
    assertThat(world.probe("shard_host_demoted")).isLessThan(5);
  }

  @Test
  void aSlowHostKeepsTheOldRecordsOfTheShardsThatItLeftSoAnotherDiskCanBeLost() {
    keepImporting();
    world.await(group.node("use").layout().pause(true));
    Machine<Node> sick = group.hosts().get(7);
    Sickness.LATE.afflict(sick);
    play(ofSeconds(10));
    world.runFor(ofSeconds(90));
    List<ShardState> left =
        shards().stream()
            .filter(shard -> shard.getCompleteCount() < 3)
            .filter(shard -> shard.getPlacement().getTable() != ShardId.DIRECTORY)
            .toList();

    assertThat(left).isNotEmpty().noneMatch(shard -> members(shard).contains(sick.name()));
    assertThat(sick.get().store().replicas())
        .filteredOn(replica -> replica.bytes() >= STATE.size())
        .map(Store.Replica::id)
        .containsAll(
            left.stream().map(shard -> ShardId.of(shard.getPlacement()).packed()).toList());

    String complete = left.getFirst().getComplete(0);
    Machine<Node> lost =
        group.hosts().stream().filter(host -> host.name().equals(complete)).findAny().orElseThrow();
    world.await(group.node("use").layout().throttle(100 * BYTES_PER_SECOND));
    world.await(group.node("use").layout().pause(false));
    lost.kill();
    lost.disk().wipe();
    lost.start();
    world.runFor(ofSeconds(30));
    for (String id : saved) {
      Holding held = world.await(game.activate("inventory", id, Claim.FAIL));
      assertThat(held.contents().getState()).isEqualTo(STATE);
    }
  }

  @Test
  void duringAnImportNeitherAHostNorARackIsLeftForAStall() {
    keepImporting();
    play(ofSeconds(2));
    List<Machine<Node>> others =
        group.hosts().stream().filter(host -> !host.get().controller().leading()).toList();
    String rack = group.tags(others.getLast()).get("rack");

    stall(List.of(others.getLast()), ofMillis(750));
    stall(
        others.stream().filter(host -> group.tags(host).get("rack").equals(rack)).toList(),
        ofMillis(450));

    assertThat(world.probe("shard_host_set_aside")).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 3_000})
  void aHostThatStandsStillWhileARackIsRepairedStaysWhereItIsASecondCopy(int afterMillis) {
    String rack = group.tags(group.hosts().get(5)).get("rack");
    group.hosts().stream()
        .filter(host -> group.tags(host).get("rack").equals(rack))
        .forEach(Machine::kill);
    play(ofMillis(afterMillis));
    Machine<Node> still =
        group.hosts().stream()
            .filter(Machine::running)
            .filter(host -> !group.node("use").roster().voters().contains(host.name()))
            .findFirst()
            .orElseThrow();

    stall(List.of(still), ofMillis(800));
  }

  @Test
  void aHostThatAloneTurnsClaimsAwayLeadsFewerShardsUntilItKeepsUp() {
    Machine<Node> full = group.hosts().get(7);
    long before = led(full);

    overloaded.add(full);
    play(ofSeconds(10));

    assertThat(led(full)).isLessThan(before);
    assertThat(world.probe("shard_host_set_aside")).isZero();
    assertThat(shortShare.getMax()).isZero();

    overloaded.clear();
    play(ofSeconds(8));
    world.runFor(ofSeconds(150));
    assertThat(led(full)).isGreaterThan(before * 3 / 4);
  }

  @Test
  void aHostThatTurnsClaimsAwayIsDemotedThoughEveryThreadIsBusy() {
    group.hosts().forEach(host -> host.spaceWork(ofMillis(1)));
    Machine<Node> full = group.hosts().get(7);
    long before = led(full);

    overloaded.add(full);
    play(ofSeconds(10));

    assertThat(led(full)).isLessThan(before);
    assertThat(group.node("use").shards().health().leadShares()).containsOnlyKeys(full.name());
  }

  @Test
  void neitherOneRefusalNorAnImportAtOneHostDemotesIt() {
    Overload.turnAClaimAway(group.hosts().get(7).get().work());
    for (int second = 0; second < 8; second++) {
      var _ = group.hosts().get(8).get().work().run(Work.BULK, () -> Async.DONE);
      play(ofSeconds(1));
    }

    assertThat(world.probe("shard_host_demoted")).isZero();
  }

  /** Those that turn slow first cannot be told from sick ones. */
  @Test
  void whenHalfTheDisksTurnSlowNoOtherHostIsSetAside() {
    List<Machine<Node>> sound = group.hosts().subList(0, 6);
    for (Machine<Node> host : group.hosts().subList(6, 12)) {
      host.disk().latency(ofMillis(250));
      play(ofMillis(300));
    }

    for (int second = 0; second < 15; second++) {
      play(ofSeconds(1));
      assertThat(sound)
          .allMatch(host -> group.node("use").shards().health().verdict(host.name()) == null);
    }
    assertThat(world.probe("shard_host_blamed")).isZero();
  }

  private void stall(List<Machine<Node>> hosts, Duration time) {
    hosts.forEach(Machine::pause);
    play(time);
    hosts.forEach(Machine::resume);
    play(ofSeconds(2));
  }

  private void troubleSomeHost() {
    trouble(group.hosts().get(dice.nextInt(group.hosts().size())));
  }

  /** As a read of a saturated disk does, or a hypervisor that keeps half of a machine's time. */
  private void trouble(Machine<Node> host) {
    if (dice.nextInt(3) == 0) {
      host.pause();
      world.after(ofMillis(dice.nextLong(200, 450)), host::resume);
    } else {
      host.sendLate(ofMillis(dice.nextLong(20, 60)));
      world.after(ofMillis(dice.nextLong(500, 2_500)), () -> host.sendLate(Duration.ZERO));
    }
  }

  private void keepImporting() {
    group.hosts().forEach(host -> host.get().work().run(Work.BULK, () -> Async.DONE));
    world.after(ofMillis(500), this::keepImporting);
  }

  private void play(Duration time) {
    for (long call = 0; call < time.toMillis() / 4; call++) {
      game.mint("inventory").then(game::delete);
      world.runFor(ofMillis(4));
      if (call % 25 == 0) {
        overloaded.forEach(host -> Overload.turnAClaimAway(host.get().work()));
        shortShare.accept((double) withFewerCopiesThan(3) / shards().size());
        mostAtOneCopy = Math.max(mostAtOneCopy, withFewerCopiesThan(2));
      }
    }
  }

  private long led(Machine<Node> host) {
    return shards().stream().filter(shard -> members(shard).getFirst().equals(host.name())).count();
  }

  private long withFewerCopiesThan(int copies) {
    return shards().stream().filter(shard -> shard.getCompleteCount() < copies).count();
  }

  private Collection<ShardState> shards() {
    return group.node("use").shards().map().states();
  }

  private static List<String> members(ShardState shard) {
    return Terms.hosts(shard.getOpen());
  }
}
