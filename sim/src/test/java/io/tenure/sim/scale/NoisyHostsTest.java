package io.tenure.sim.scale;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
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
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Healthy hosts, as uneven as rented machines were measured to be, keep their shards. {@code
 * -Dnoisy.seconds=3600 -Dnoisy.hosts=40} makes it an hour on forty.
 */
class NoisyHostsTest {
  private static final long SEED = Long.getLong("noisy.seed", 1);
  private static final int CALLS_PER_HOST_SECOND = 40;

  private final World world = new World(SEED);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private final Random dice = new Random(SEED);
  private SimClient game;

  @Test
  void noTermChangesUnderASteadyLoad() {
    start(Integer.getInteger("noisy.hosts", 12));
    List<Long> terms = terms();
    group.hosts().forEach(this::makeNoisy);
    play(ofSeconds(Integer.getInteger("noisy.seconds", 60)));
    assertThat(world.probe("shard_lateness_shared")).isPositive();
    assertThat(world.probe("shard_host_set_aside")).isZero();
    assertThat(terms()).isEqualTo(terms);
  }

  @Test
  @ExpectedToFail(
      value = "busy-spell-sets-aside: half a second of late answers is taken for sickness",
      withExceptions = AssertionError.class)
  void noHostIsSetAsideForBeingBusyForHalfASecond() {
    start(12);
    makeEachBusyForHalfASecond();
    assertThat(world.probe("shard_host_set_aside")).isZero();
  }

  /** The first of them look just like a sickness, which must be left in less time. */
  @Test
  void busySpellsOfHalfASecondEarnOnlyTheVerdictsThatWereSavedUp() {
    start(12);
    makeEachBusyForHalfASecond();
    makeEachBusyForHalfASecond();
    assertThat(world.probe("shard_host_set_aside")).isLessThanOrEqualTo(6);
  }

  /** No judge can tell such a spell from a sickness in time, so a verdict must cost little. */
  @Test
  void aHostThatIsBusyForHalfASecondLeavesNoShardShort() {
    start(12);
    for (Machine<Node> host : group.hosts()) {
      host.sendLate(ofMillis(40));
      play(ofMillis(500));
      host.sendLate(Duration.ZERO);
      play(ofSeconds(1));
      assertThat(group.node("use").shards().map().states())
          .allMatch(shard -> shard.getCompleteCount() >= 3);
    }

    world.runFor(ofSeconds(5));
    assertThat(world.probe("shard_host_proved_well"))
        .isEqualTo(world.probe("shard_host_set_aside"));
  }

  @Test
  void aHostThatSendsLateDoesNotPassForNoisy() {
    start(12);
    Machine<Node> late = group.hosts().getLast();
    late.sendLate(ofMillis(20));
    play(ofSeconds(1));
    for (Machine<Node> host : group.hosts().subList(1, 11)) {
      aboutEvery(ofMillis(15), () -> host.sendLate(ofMillis(dice.nextInt(3) == 0 ? 14 : 3)));
    }
    play(ofSeconds(20));
    assertThat(group.node("use").shards().health().verdict(late.name())).isNotNull();
    assertThat(world.probe("shard_host_proved_well")).isZero();
  }

  /** Each host's last word on most of its peers is from before the burst. */
  @ParameterizedTest
  @ValueSource(ints = {4, 5, 8})
  void noneIsSetAsideWhenABurstMeetsSlowDisks(int hosts) {
    start(hosts);
    for (int burst = 0; burst < 10; burst++) {
      group.hosts().forEach(host -> host.disk().latency(SimDisk.USUAL_LATENCY));
      play(ofSeconds(1));
      group.hosts().forEach(host -> host.disk().latency(ofMillis(16)));
      for (int call = 0; call < 400; call++) {
        game.mint("inventory").then(game::release);
        world.runFor(ofMillis(1));
      }
    }
    assertThat(world.probe("shard_host_set_aside")).isZero();
  }

  /** The store writes a large state and then its mark, so each delay of the disk shows twice. */
  @Test
  void norForADiskThatIsBrieflyAFewMillisecondsSlower() {
    start(12);
    List<Holding> held =
        Stream.generate(() -> world.await(game.mint("inventory"))).limit(500).toList();
    group.hosts().forEach(host -> host.disk().latency(ofMillis(1)));
    var state = new byte[16_000];
    for (Machine<Node> host : group.hosts()) {
      host.disk().latency(ofMillis(5));
      world.after(ofMillis(300), () -> host.disk().latency(ofMillis(1)));
      for (Holding holding : held) {
        dice.nextBytes(state);
        game.write(holding, ByteString.copyFrom(state));
        world.runFor(ofMillis(1));
      }
    }
    assertThat(world.probe("shard_host_set_aside")).isZero();
  }

  private void makeEachBusyForHalfASecond() {
    for (Machine<Node> host : group.hosts()) {
      host.sendLate(ofMillis(40));
      play(ofMillis(500));
      host.sendLate(Duration.ZERO);
      play(ofSeconds(1));
    }
  }

  /**
   * Its median answer drifts between 2.5 and 7 ms, and one in a hundred takes four times that. It
   * also pauses for up to 0.1 s, as in a collection, and its disk has hiccups.
   */
  private void makeNoisy(Machine<Node> host) {
    double[] medianMs = {2.5};
    aboutEvery(ofSeconds(30), () -> medianMs[0] = dice.nextDouble(2.5, 7));
    aboutEvery(
        ofMillis(15),
        () -> {
          // Half on the way there, and half on the way back.
          double ms = medianMs[0] / 2 * Math.exp(dice.nextGaussian(0, 0.8));
          host.sendLate(Duration.ofNanos((long) (ms * 1e6)));
        });
    aboutEvery(
        ofSeconds(20),
        () -> {
          host.pause();
          world.after(ofMillis(dice.nextLong(10, 100)), host::resume);
        });
    aboutEvery(
        ofSeconds(20),
        () -> {
          host.disk().latency(ofMillis(20));
          world.after(ofMillis(30), () -> host.disk().latency(SimDisk.USUAL_LATENCY));
        });
  }

  private void aboutEvery(Duration mean, Runnable task) {
    world.after(
        Duration.ofNanos((long) (mean.toNanos() * dice.nextDouble(0.2, 1.8))),
        () -> {
          task.run();
          aboutEvery(mean, task);
        });
  }

  private void start(int hosts) {
    group.addCluster("use", hosts, Math.min(hosts, 5));
    group.init(hosts > 12 ? 256 : 64);
    group.found(List.of("use"), List.of(SimGroup.INVENTORY));
    group.awaitServing();
    game = group.client("use");
    world.await(game.session());
    // Until the leader is no longer new, and the hosts have their full share.
    world.runFor(ofSeconds(40));
  }

  private void play(Duration time) {
    double gapNanos = 1e9 / CALLS_PER_HOST_SECOND / group.hosts().size();
    for (long end = world.nowNanos() + time.toNanos(); world.nowNanos() < end; ) {
      game.mint("inventory").then(game::delete);
      world.runFor(Duration.ofNanos((long) (dice.nextExponential() * gapNanos)));
    }
  }

  private List<Long> terms() {
    return group.node("use").shards().map().states().stream()
        .map(state -> state.getOpen().getNumber())
        .toList();
  }
}
