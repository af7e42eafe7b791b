package io.tenure.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Owners save more than a disk can take. Of three hosts, none can stand in for another. */
class SlowReplicasTest {
  private static final int OWNERS = 1_500;
  private static final int STATE_BYTES = 32_000;
  private static final int SAVES_A_SECOND = 100;

  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private final List<Holding> held = new ArrayList<>();
  private SimClient game;
  private int saves;

  @Test
  void oneSlowDiskCostsNoOwnerItsObject() {
    start(3);
    group.hosts().getLast().disk().bandwidth(SAVES_A_SECOND * STATE_BYTES);
    saveTooMuch();
  }

  @Test
  void norDoThree() {
    start(3);
    group.hosts().forEach(host -> host.disk().bandwidth(SAVES_A_SECOND * STATE_BYTES));
    saveTooMuch();
  }

  @Test
  void whenAllAreSlowNoneIsReplacedEither() {
    start(4);
    group.hosts().forEach(host -> host.disk().bandwidth(SAVES_A_SECOND * STATE_BYTES));
    saveTooMuch();
    assertThat(world.probe("shard_lateness_shared")).isPositive();
    assertThat(world.probe("shard_host_blamed")).isZero();
    assertThat(world.probe("shard_host_set_aside")).isZero();
  }

  @Test
  void norDoesASlowHostWhoseCallsComeByWayOfOtherHosts() {
    start(3);
    var slow = group.hosts().getLast();
    world.network().cut(List.of(game.machine()), List.of(slow));
    world.runFor(Duration.ofSeconds(5));
    slow.disk().bandwidth(SAVES_A_SECOND * STATE_BYTES);
    saveTooMuch();
  }

  @Test
  void aSlowDiskThatMissesASyncOrTwoIsNotGivenUp() {
    start(3);
    var slow = group.hosts().getLast();
    slow.disk().bandwidth(SAVES_A_SECOND * STATE_BYTES);
    world.after(Duration.ofSeconds(8), () -> slow.disk().latency(Duration.ofMillis(1_200)));
    world.after(Duration.ofSeconds(10), () -> slow.disk().latency(SimDisk.USUAL_LATENCY));
    saveTooMuch();
    assertThat(world.probe("shard_host_blamed")).isZero();
  }

  @Test
  void savesGoOnThoughEverySyncTakesOverASecond() {
    start(3);
    saveWithEverySyncTaking(Duration.ofMillis(1_200));
  }

  @Test
  @ExpectedToFail(
      value = "slow-disks-unknown: a save waits for up to eight syncs in a row",
      withExceptions = AssertionError.class)
  void orTwo() {
    start(3);
    saveWithEverySyncTaking(Duration.ofSeconds(2));
  }

  @ParameterizedTest
  @CsvSource({"5, 700", "5, 1200", "8, 400"})
  void norIsAnyHostSetAsideForADiskAsSlowAsTheRest(int hosts, int syncMillis) {
    start(hosts);
    saveWithEverySyncTaking(Duration.ofMillis(syncMillis));
    assertThat(world.probe("shard_host_set_aside")).isZero();
  }

  /** A sync takes from half to twice the time given. */
  @Test
  @ExpectedToFail(
      value = "slow-disks-exclude-hosts: a write of 4 s counts as stuck, whatever others take",
      withExceptions = AssertionError.class)
  void norExcludedIfEverySyncTakesManySeconds() {
    start(5);
    group.hosts().forEach(host -> host.disk().latency(Duration.ofSeconds(6)));
    for (Holding holding : held.subList(0, 600)) {
      var _ = game.write(holding, "sword");
      world.runFor(Duration.ofMillis(100));
    }

    assertThat(world.probe("shard_host_blamed")).isZero();
  }

  private void saveWithEverySyncTaking(Duration sync) {
    group.hosts().forEach(host -> host.disk().latency(sync));
    var outcomes = new ArrayList<Boolean>();
    for (int round = 0; round < 96; round++) {
      game.write(held.get(round), "sword")
          .whenDone(_ -> outcomes.add(true), _ -> outcomes.add(false));
      world.runFor(Duration.ofMillis(100));
    }
    world.runFor(Duration.ofSeconds(20));

    assertThat(outcomes).hasSize(96).containsOnly(true);
    assertThat(world.probe("shard_stalled")).isZero();
  }

  @Test
  void aPauseTurnsNobodyAway() {
    start(3);
    var paused = group.hosts().getLast();
    paused.pause();
    world.after(Duration.ofMillis(400), paused::resume);
    for (Holding holding : held) {
      save(holding);
      game.mint("inventory");
      world.runFor(Duration.ofMillis(1));
    }
    world.runUntil(Duration.ofSeconds(1), () -> saves == OWNERS);
    assertThat(world.probe("call_shed")).isZero();
  }

  @Test
  void norDoHostsThatKeepStandingStillUnderALoadThatTheyCanCarry() {
    start(3);
    group.hosts().forEach(this::keepStalling);
    IntStream.range(0, 200).forEach(_ -> keepMinting());
    world.runFor(Duration.ofSeconds(15));

    assertThat(saves).isGreaterThan(1_000);
    assertThat(world.probe("call_shed")).isZero();
  }

  private void keepStalling(Machine<Node> host) {
    host.pause();
    world.after(
        Duration.ofMillis(world.random().nextLong(220)),
        () -> {
          host.resume();
          world.after(Duration.ofMillis(5), () -> keepStalling(host));
        });
  }

  private void keepMinting() {
    game.mint("inventory")
        .then(holding -> game.write(holding, "small").then(_ -> game.delete(holding)))
        .always(
            () -> {
              saves++;
              world.after(Duration.ofMillis(20), this::keepMinting);
            });
  }

  private void start(int hosts) {
    group.addCluster("use", hosts, hosts);
    group.init(32);
    group.found(List.of("use"), List.of(SimGroup.INVENTORY));
    group.awaitServing();
    game = group.client("use");
    for (int i = 0; i < OWNERS; i++) {
      held.add(world.await(game.mint("inventory")));
    }
  }

  /** For 20 s, at three times the disk's pace. */
  private void saveTooMuch() {
    for (int i = 0; i < 20 * 3 * SAVES_A_SECOND; i++) {
      save(held.get(i % OWNERS));
      world.runFor(Duration.ofSeconds(1).dividedBy(3 * SAVES_A_SECOND));
    }
    assertThat(saves).as("the disk was kept busy").isGreaterThan(20 * SAVES_A_SECOND / 2);
    world.runFor(Duration.ofSeconds(20));
    assertThat(held.stream().filter(Holding::isOwned).count()).isEqualTo(OWNERS);
    assertThat(world.probe("call_shed_for_slow_replica")).isPositive();
    group.check("use");
  }

  private void save(Holding holding) {
    var state = new byte[STATE_BYTES];
    world.random().nextBytes(state);
    game.write(holding, ByteString.copyFrom(state)).whenDone(_ -> saves++, _ -> {});
  }
}
