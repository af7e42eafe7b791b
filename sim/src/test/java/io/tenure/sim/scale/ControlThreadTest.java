package io.tenure.sim.scale;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Holding;
import io.tenure.core.Settings;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.port.Side;
import io.tenure.core.rpc.Async;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Mint;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One of a host's two threads stands still, and the other runs on. */
class ControlThreadTest {
  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private final SimClient game;
  private final List<Holding> held;

  ControlThreadTest() {
    group.addCluster("a", 5, 5);
    group.addCluster("b", 3, 3);
    group.init(8);
    group.found(List.of("a", "b"), List.of(SimGroup.INVENTORY));
    group.awaitServing();
    game = group.client("a");
    held = IntStream.range(0, 20).mapToObj(_ -> world.await(game.mint("inventory"))).toList();
  }

  @Test
  void leasesOutlastEveryShardLoopsStandingStill() {
    long elections = world.probe("controller_elected");
    List<Runnable> stalls = stallAll(Side.SHARDS);
    world.runFor(ofSeconds(20));

    assertThat(world.probe("host_inactive")).isZero();
    assertThat(world.probe("controller_elected")).isEqualTo(elections);
    assertThat(held).allMatch(Holding::isOwned);
    stalls.forEach(Runnable::run);
    saveAllWithin(ofSeconds(5));
  }

  @ParameterizedTest
  @EnumSource
  void aHostWithEitherThreadStuckIsReplaced(Side side) {
    for (boolean leading : List.of(false, true)) {
      Runnable stall =
          group.hosts("a").stream()
              .filter(host -> host.get().controller().leading() == leading)
              .findFirst()
              .orElseThrow()
              .stall(side);
      for (int round = 0; round < 8; round++) {
        saveAllWithin(ofSeconds(2));
        world.runFor(ofSeconds(1));
      }
      stall.run();
      world.runFor(ofSeconds(30));
    }
  }

  /** Its host has reported the new version, so the other clusters count on that. */
  @Test
  void aCallThatWaitedForTheLoopMeetsTheLatestConfiguration() {
    long session = world.await(game.session());
    List<Runnable> stalls = stallAll(Side.SHARDS);
    var mint = Mint.newBuilder().setClassName("inventory").setSession(session).setRequest(900);
    List<Async<Response>> answers =
        group.hosts("a").stream()
            .map(host -> game.raw(host, Request.newBuilder().setMint(mint)))
            .toList();
    world.runFor(ofMillis(10));
    group.change("b", new ConfigChange.Retire(List.of("a"), false, "b"));
    world.runUntil(
        () -> group.hosts("a").stream().allMatch(host -> host.get().group().seat() == null));

    stalls.forEach(Runnable::run);

    assertThat(world.await(Async.all(answers)))
        .map(answer -> answer.getFailure().getCode())
        .containsOnly(ErrorCode.NOT_JOINED);
  }

  private List<Runnable> stallAll(Side side) {
    return group.hosts("a").stream().map(host -> host.stall(side)).toList();
  }

  private void saveAllWithin(Duration limit) {
    var saves = Async.all(held.stream().map(each -> game.write(each, "saved")).toList());
    world.runUntil(limit, saves::succeeded);
    group.check();
  }
}
