package io.tenure.sim.world;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Int64Value;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorldTest {
  private final World world = new World(1);
  private final Machine<Messenger> near = world.machine("a", "h1", WorldTest::echo).start();
  private final Machine<Messenger> far = world.machine("b", "h1", WorldTest::echo).start();

  private static Messenger echo(Ports ports) {
    var messenger = new Messenger(ports);
    messenger.serve(Int64Value.class, Messenger.Scope.GROUP, (from, asked) -> Async.of(asked));
    return messenger;
  }

  private long millisToOutcome() {
    long start = world.nowNanos();
    var reply = near.get().call(far.address(), Int64Value.of(7), Int64Value.class, 1_000_000_000L);
    world.runUntil(reply::isDone);
    return (world.nowNanos() - start) / 1_000_000;
  }

  @Test
  void aKilledPeerRefusesAndOneWithoutPowerIsSilent() {
    assertThat(millisToOutcome()).isBetween(80L, 83L);
    far.kill();
    assertThat(millisToOutcome()).isLessThan(83);
    world.runFor(ofSeconds(1));
    far.powerOff();
    assertThat(millisToOutcome()).isEqualTo(1000);
  }

  @Test
  void aOneWayCutLosesOnlyThatDirection() {
    var cut = world.network().cutOneWay(List.of(far), List.of(near));
    assertThat(millisToOutcome()).isEqualTo(1000);
    assertThat(world.network().sent()).isEqualTo(2);
    cut.heal();
    assertThat(millisToOutcome()).isLessThan(83);
  }

  @Test
  void aPausedProcessAnswersWhenResumed() {
    far.pause();
    world.after(ofSeconds(1).dividedBy(2), far::resume);
    assertThat(millisToOutcome()).isBetween(540L, 542L);
  }

  @Test
  void timersFireInOrderAndNeverEarlyByADriftingClock() {
    world.drift(World.MAX_DRIFT);
    Scheduler clock = world.machine("a", "h2", Ports::scheduler).start().get();
    var fired = new ArrayList<Long>();
    var timers = new ArrayList<Scheduler.Timer>();
    long start = clock.nowNanos();
    for (int i = 0; i < 2000; i++) {
      long delay = world.random().nextLong(1_000_000) * 1000;
      timers.add(
          clock.after(
              delay,
              () -> {
                assertThat(clock.nowNanos() - start).isGreaterThanOrEqualTo(delay);
                fired.add(delay);
              }));
    }
    timers.subList(500, 1500).forEach(Scheduler.Timer::cancel);
    world.runFor(ofSeconds(2));
    assertThat(fired).hasSize(1000).isSorted();
  }

  @Test
  void aCrashKeepsWhatSyncedAndAnyPartOfTheRest() {
    var ones = new byte[4096];
    Arrays.fill(ones, (byte) 1);
    var sizes = new HashSet<Integer>();
    for (int run = 0; run < 40; run++) {
      var machine = world.machine("a", "d" + run, ports -> ports.disk().open("log")).start();
      machine.get().write(0, ByteBuffer.wrap(ones), () -> {});
      world.runFor(ofSeconds(1));
      machine.get().write(4096, ByteBuffer.wrap(ones), () -> {});
      machine.powerOff();
      assertThat(machine.disk().contents("log").toByteArray()).startsWith(ones);
      sizes.add(machine.disk().contents("log").size());
    }
    assertThat(sizes).contains(4096, 8192).hasSizeGreaterThan(3);
  }

  @Test
  void aBugNamesItsHost() {
    assertThatThrownBy(() -> far.submit(() -> List.of().getFirst()))
        .isInstanceOf(Crash.class)
        .hasMessageStartingWith("b/h1 crashed");
  }
}
