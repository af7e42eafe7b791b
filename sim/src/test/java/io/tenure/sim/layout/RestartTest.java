package io.tenure.sim.layout;

import static io.tenure.sim.layout.Rig.BY_RACK;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.core.controller.Roster;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.CopyRequest;
import io.tenure.sim.world.Machine;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A host that is told to stop, and is started again. */
class RestartTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itHandsEverythingOverAndNoOtherHostCopiesAnything(boolean leader) {
    Rig rig = Rig.of(8, 4, 32, BY_RACK).populate(128, 1_000).settle();
    List<List<String>> before = rig.layouts();
    Machine<Node> host = pick(rig, leader);
    var copiers = new HashSet<Machine<?>>();
    rig.world
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof CopyRequest) {
                copiers.add(flight.from());
              }
            });

    assertThat(handOver(rig, host)).isLessThan(ofSeconds(3).toNanos());
    assertThat(host.get().controller().leading()).isFalse();
    assertThat(host.get().loop().shards().primaries()).isEmpty();
    assertThat(rig.loads()).doesNotContainKey(host.name());
    host.kill();
    rig.assertNothingLost();
    rig.world.runFor(ofSeconds(10));
    host.start();

    assertThat(rig.settle().layouts()).isEqualTo(before);
    assertThat(copiers).containsExactly(host);
    rig.assertNothingLost();
  }

  @Test
  void itGivesItsWorkUpAndTakesItBackALittleAtATime() {
    Rig rig = Rig.of(8, 4, 512, BY_RACK).settle();
    Machine<Node> host = pick(rig, false);
    Async<Done> over = host.get().shards().handOver();
    rig.world.runFor(ofMillis(800));
    assertThat(rig.loads().get(host.name())).isBetween(100, 180);
    rig.world.await(over);
    host.restart();

    rig.world.runFor(ofSeconds(3));
    assertThat(rig.loads().get(host.name())).isBetween(1, 10);
    rig.world.runFor(ofSeconds(9));
    assertThat(rig.loads().get(host.name())).isBetween(186, 192);
    assertThat(led(rig, host)).isBetween(1L, 10L);
    rig.world.runFor(ofSeconds(12));
    assertThat(led(rig, host)).isBetween(62L, 66L);
  }

  @Test
  void whileItIsColdItStandsInForNoOtherHost() {
    Rig rig = Rig.of(12, 4, 512, BY_RACK).settle();
    Machine<Node> host = pick(rig, false);
    handOver(rig, host);
    host.restart();
    rig.world.runFor(ofSeconds(1));

    Machine<Node> lost =
        rig.hosts().stream()
            .filter(other -> !other.equals(host) && !other.get().controller().leading())
            .findFirst()
            .orElseThrow();
    int shards = rig.loads().get(lost.name());
    lost.kill();
    rig.world.runFor(ofMillis(200));

    assertThat(rig.loads()).doesNotContainKey(lost.name());
    // It does get back the shards of its own that have now lost another host.
    assertThat(rig.loads().getOrDefault(host.name(), 0)).isLessThan(shards / 2);
  }

  @Test
  void aNewLeaderKeepsItOnItsRamp() {
    Rig rig = Rig.of(8, 4, 512, BY_RACK).settle();
    Machine<Node> host = pick(rig, false);
    handOver(rig, host);
    host.restart();
    rig.world.runFor(ofSeconds(1));

    Machine<Node> leader = pick(rig, true);
    Roster roster = leader.get().roster();
    String heir =
        roster.voters().stream()
            .filter(name -> !name.equals(leader.name()) && !name.equals(host.name()))
            .findFirst()
            .orElseThrow();
    leader.get().controller().handOver(heir);
    rig.world.runFor(ofSeconds(2));

    assertThat(pick(rig, true).name()).isEqualTo(heir);
    assertThat(rig.loads().get(host.name())).isBetween(1, 10);
  }

  @Test
  void withNoSubstituteItStillGivesUpItsPrimariesAndGetsItsReplicasBackAtOnce() {
    Rig rig = Rig.of(3, 3, 64, BY_RACK).populate(8, 10).settle();
    Machine<Node> host = pick(rig, false);

    assertThat(handOver(rig, host)).isLessThan(ofSeconds(3).toNanos());
    assertThat(host.get().loop().shards().primaries()).isEmpty();
    host.kill();
    rig.world.runFor(ofSeconds(10));
    host.start();
    rig.world.runFor(ofSeconds(2));

    assertThat(rig.loads().get(host.name())).isEqualTo(64);
  }

  @Test
  void aWholeClusterThatIsStoppedAtOnceEndsSoonAndLosesNothing() {
    Rig rig = Rig.of(6, 3, 16, BY_RACK).populate(64, 10).settle();
    for (Machine<Node> host : rig.hosts()) {
      host.get().shards().handOver().always(() -> rig.world.after(ofMillis(1), host::kill));
    }

    rig.world.runFor(ofSeconds(5));
    assertThat(rig.hosts()).noneMatch(Machine::running);

    rig.hosts().forEach(Machine::start);
    rig.settle().assertNothingLost();
  }

  /** Returns how long it took. */
  private static long handOver(Rig rig, Machine<Node> host) {
    long began = rig.world.nowNanos();
    Async<Done> over = host.get().shards().handOver();
    rig.world.await(over);
    return rig.world.nowNanos() - began;
  }

  private static Machine<Node> pick(Rig rig, boolean leader) {
    return rig.hosts().reversed().stream()
        .filter(host -> host.get().controller().leading() == leader)
        .findFirst()
        .orElseThrow();
  }

  private static long led(Rig rig, Machine<Node> host) {
    return rig.shards().stream()
        .filter(shard -> shard.getOpen().getMembers(0).getHost().equals(host.name()))
        .count();
  }
}
