package io.tenure.sim.scale;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.port.Address;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.CountersignByRelay;
import io.tenure.core.wire.CountersignRequest;
import io.tenure.core.wire.ShardBatch;
import io.tenure.core.work.Pulse;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Nine hosts, each of which may be saving about 300 times a second. */
class PulseTest {
  private static final int OWNERS = 180;

  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private final SimClient game;
  private int saved;

  PulseTest() {
    group.addCluster("c", 9, 5);
    group.init(64);
    group.found(List.of("c"), List.of(SimGroup.INVENTORY));
    group.awaitServing();
    game = group.client("c");
  }

  @Test
  void aCrowdsSavesLeaveAllHostsTogetherAndNoClaimWaitsForThat() {
    var measured = new Async<Done>();
    keepRelaysBusyUntil(measured);
    long[] alone = {slowestGrant(), slowestTakeover()};
    measured.complete(Done.DONE);
    Holding held = world.await(claim("lone"));
    assertThat(slowest(() -> took(game.write(held, "s")))).isLessThan(Pulse.PERIOD_NANOS);

    gather();
    var phases = new ArrayList<Long>();
    world
        .network()
        .drop(
            flight ->
                flight.body() instanceof ShardBatch batch
                    && batch.getRunsList().stream()
                        .anyMatch(run -> run.getEntriesCount() + run.getUnvouchedFrom() > 0)
                    && !phases.add(world.wallMillis() * 1_000_000 % Pulse.PERIOD_NANOS));
    world.runFor(ofMillis(200));

    // The others have joined the question that confirms an earlier save of their shard.
    assertThat(phases.stream().filter(phase -> phase == 0))
        .hasSizeGreaterThan(phases.size() * 3 / 4);
    assertClaimsAreAsQuickAs(alone);
    group.check();
  }

  @Test
  @ExpectedToFail(
      value = "crowds-delay-grants: a grant waits for its busy relay's next round",
      withExceptions = AssertionError.class)
  void aClaimBesideThemIsAsQuickAsInAnIdleCluster() {
    long[] alone = {slowestGrant(), slowestTakeover()};

    gather();

    // Ten tries can all be lucky.
    for (int round = 0; round < 10; round++) {
      assertClaimsAreAsQuickAs(alone);
    }
  }

  private void assertClaimsAreAsQuickAs(long[] alone) {
    assertThat(slowestGrant()).isLessThan(alone[0] + Pulse.PERIOD_NANOS / 4);
    assertThat(slowestTakeover()).isLessThan(alone[1] + Pulse.PERIOD_NANOS / 2);
  }

  @Test
  void aCrowdsSavesShareFewSignaturesAndNoneGoesWithout() {
    gather();
    var asked = new ArrayList<SimNetwork.Flight>();
    world
        .network()
        .drop(flight -> flight.body() instanceof CountersignByRelay && !asked.add(flight));
    saved = 0;
    world.runFor(ofMillis(200));
    assertThat(asked).as("questions and answers").hasSizeLessThan(saved / 2);

    world.network().drop(flight -> flight.body() instanceof CountersignRequest);
    world.runFor(ofMillis(30));
    saved = 0;
    world.runFor(ofMillis(200));
    assertThat(saved).isZero();
  }

  @Test
  void wrongWallClocksStopNoSaveAndFaultsLoseNone() {
    gather();
    group
        .hosts()
        .forEach(host -> host.stepWallClock(ofMillis(world.random().nextInt(-100_000, 100_000))));
    saved = 0;
    world.runFor(ofMillis(300));
    assertThat(saved).isGreaterThan(4 * OWNERS);

    group.hosts().getLast().kill();
    world.runFor(ofMillis(600));
    group.hosts().forEach(Machine::powerOff);
    group.hosts().forEach(Machine::start);
    saved = 0;
    world.runUntil(() -> saved > 4 * OWNERS);
    group.check();
  }

  /** A grant waits for its relay's next round beside any other work, with or without a pulse. */
  private void keepRelaysBusyUntil(Async<Done> over) {
    if (!over.isDone()) {
      Machine<Node> host = group.hosts().getLast();
      host.submit(() -> host.get().controller().relays().forEach(relay -> ask(host.get(), relay)));
      world.after(ofMillis(1), () -> keepRelaysBusyUntil(over));
    }
  }

  private static void ask(Node from, Address relay) {
    var question = CountersignByRelay.getDefaultInstance();
    var _ = from.messenger().call(relay, question, CountersignByRelay.class, Pulse.PERIOD_NANOS);
  }

  private void gather() {
    for (int owner = 0; owner < OWNERS; owner++) {
      claim("p" + owner).whenDone(this::keepSaving, _ -> {});
    }
    world.runFor(ofMillis(700));
  }

  private void keepSaving(Holding held) {
    world.after(
        Duration.ofNanos(world.random().nextInt(80_000_000)),
        () ->
            game.write(held, "at " + world.nowNanos())
                .whenDone(
                    _ -> {
                      saved++;
                      keepSaving(held);
                    },
                    _ -> {}));
  }

  private long slowestGrant() {
    world.await(claim("free").then(game::release));
    return slowest(
        () -> {
          Async<Holding> grant = claim("free");
          long nanos = took(grant);
          world.await(game.release(grant.now()));
          return nanos;
        });
  }

  /** The claim comes just behind its last owner's last save. */
  private long slowestTakeover() {
    SimClient other = group.client("c");
    world.await(other.activate("inventory", "passed", Claim.FAIL.orCreate()).then(other::release));
    return slowest(
        () -> {
          Holding last = world.await(claim("passed"));
          // A grant ends with its relay's round, and the save should meet any moment of the next.
          world.runFor(Duration.ofNanos(world.random().nextLong(Pulse.PERIOD_NANOS)));
          var _ = game.writeAndRelease(last, ByteString.copyFromUtf8("at " + world.nowNanos()));
          world.runFor(Duration.ofNanos(500_000));
          Async<Holding> grant = other.activate("inventory", "passed", Claim.WAIT);
          long nanos = took(grant);
          world.await(other.release(grant.now()));
          return nanos;
        });
  }

  /** Of tries at all moments between two pulses. */
  private long slowest(Supplier<Long> attempt) {
    return LongStream.range(0, 10)
        .map(
            step -> {
              world.runFor(Duration.ofNanos(step * Pulse.PERIOD_NANOS / 10));
              return attempt.get();
            })
        .max()
        .orElseThrow();
  }

  private long took(Async<?> call) {
    long began = world.nowNanos();
    world.await(call);
    return world.nowNanos() - began;
  }

  private Async<Holding> claim(String id) {
    return game.activate("inventory", id, Claim.FAIL.orCreate());
  }
}
