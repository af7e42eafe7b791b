package io.tenure.sim.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.controller.Roster;
import io.tenure.core.port.Address;
import io.tenure.sim.controller.Rig.Host;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RosterTest {
  private final Rig rig = Rig.formed(1, 7, 3);
  private final Machine<Host> spare = rig.spares().getFirst();

  @Test
  void aKilledHostIsDownAtOnceAndBackSoonAfterItsRestart() {
    spare.kill();
    assertThat(rig.timeUntil(() -> !rig.isUp(spare.name()))).isLessThan(Duration.ofMillis(20));

    rig.racks.put(spare.name(), "moved");
    spare.start();
    assertThat(rig.timeUntil(() -> spare.get().roster().admitted()))
        .isLessThan(Duration.ofMillis(50));
    assertThat(onRoster(spare).tags()).containsEntry("rack", "moved");
  }

  @Test
  void aSilentHostIsDownWithinASecondAndAHalfAndUpWhenHeardAgain() {
    spare.pause();
    assertThat(rig.timeUntil(() -> !rig.isUp(spare.name())))
        .isBetween(Duration.ofMillis(800), Duration.ofMillis(1_510));

    spare.resume();
    assertThat(rig.timeUntil(() -> rig.isUp(spare.name()))).isLessThan(Duration.ofMillis(500));
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 30})
  void thePauseOfOneOfTwoVotersMarksNobodyDown(int seconds) {
    Rig pair = Rig.formed(2, 2, 2);
    Machine<Host> leader = pair.leader();

    leader.pause();
    pair.world.runFor(Duration.ofSeconds(seconds));
    leader.resume();
    pair.settle();

    assertThat(pair.world.probe("controller_host_down")).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 30})
  void theLeadersOwnPauseMarksNobodyDown(int seconds) {
    Rig pair = Rig.formed(2, 2, 2);
    Machine<Host> leader = pair.leader();
    // Only a sole voter is still in the same term after such a pause.
    leader
        .get()
        .roster()
        .domains()
        .defineDrained(host -> !host.peer().name().equals(leader.name()));
    pair.world.runUntil(() -> pair.voterNames().size() == 1);

    leader.pause();
    pair.world.runFor(Duration.ofSeconds(seconds));
    leader.resume();
    pair.settle();

    assertThat(pair.world.probe("controller_leader_paused")).isPositive();
    assertThat(pair.world.probe("controller_host_down")).isZero();
  }

  @Test
  void theLeaderHasEachHostsDiskReadingUntilItIsFrozen() {
    spare.disk().fillUntilFree(12_345_678);
    rig.world.runFor(Duration.ofSeconds(1));
    spare.get().controller().freezeDiskReading();
    spare.disk().unfill();
    rig.world.runFor(Duration.ofSeconds(1));

    assertThat(rig.leader().get().roster().disk(spare.name()).freeBytes()).isEqualTo(12_345_678);
  }

  @Test
  void aCloneIsRefusedForAsLongAsTheFirstIsHeard() {
    for (Machine<Host> first : List.of(spare, rig.followers().getFirst(), rig.leader())) {
      long elections = rig.world.probe("controller_elected");
      Machine<Host> clone = first.cloneAt(new Address("clone-" + first.name() + ":7400")).start();
      rig.world.runFor(Duration.ofSeconds(20));

      assertThat(clone.get().roster().admitted()).isFalse();
      assertThat(clone.get().controller().problem())
          .contains("already running at " + first.address());
      assertThat(first.get().roster().admitted()).isTrue();
      assertThat(rig.world.probe("controller_elected")).isEqualTo(elections);
      clone.kill();
    }
  }

  @Test
  void aCloneTakesOverFromAPausedHostOnlyAfterItsLease() {
    spare.pause();
    Machine<Host> clone = spare.cloneAt(new Address("clone:7400")).start();

    assertThat(rig.timeUntil(() -> clone.get().roster().admitted()))
        .isGreaterThan(Duration.ofSeconds(5));
    spare.resume();
    rig.world.runFor(Duration.ofSeconds(2));
    assertThat(spare.get().roster().admitted()).isFalse();
  }

  @Test
  void aVoterGetsItsPlaceBackFromACloneThatSlippedInDuringAnElection() {
    Rig three = Rig.formed(3, 3, 3);
    Machine<Host> first = three.followers().getFirst();
    Machine<Host> clone = first.cloneAt(new Address("clone:7400"));
    Machine<Host> leader = three.leader();
    three.world.network().cut(List.of(first), three.without(List.of(first)));
    leader.restart();
    three.world.runFor(Duration.ofSeconds(2));
    clone.start();
    three.world.runFor(Duration.ofSeconds(1));

    clone.kill();
    three.world.network().heal();
    three.settle();
    three.without(List.of(first)).getFirst().kill();

    assertThat(three.world.probe("controller_run_superseded")).isPositive();
    assertThat(three.write(first, "needs its vote")).isPositive();
  }

  @Test
  void hostsMaySwapAddresses() {
    Machine<Host> one = rig.leader();
    Machine<Host> other = rig.followers().getFirst();
    Address oneHad = one.address();
    one.moveTo(other.address());
    other.moveTo(oneHad);
    one.start();
    other.start();

    assertThat(
            rig.timeUntil(() -> one.get().roster().admitted() && other.get().roster().admitted()))
        .isLessThan(Duration.ofSeconds(2));
    assertThat(onRoster(other).peer().address()).isEqualTo(oneHad);
  }

  @Test
  void aWholeClusterMayComeBackAtNewAddresses() {
    rig.write(spare, "before");
    rig.hosts.forEach(host -> host.moveTo(new Address("new-" + host.name() + ":7400")));
    rig.seeds.clear();
    rig.seeds.add(spare.address());
    rig.hosts.forEach(Machine::start);

    rig.settle();

    assertThat(spare.get().diary().lines).containsValue("before");
  }

  @Test
  void anotherHostsFolderIsRefusedByName() {
    for (Machine<Host> thief :
        List.of(
            rig.world.machine("use", "h99", rig::boot),
            rig.world.machine("deu", spare.name(), rig::boot))) {
      thief.disk().restore(spare.disk().snapshot());

      assertThatThrownBy(thief::start).rootCause().hasMessageContaining("belongs to " + spare);
    }
  }

  @Test
  void aFolderOfAnEarlierClusterOfThatNameIsRefused() {
    Rig earlier = Rig.formed(99, 7, 3);
    spare.kill();
    spare.disk().restore(earlier.hosts.get(rig.hosts.indexOf(spare)).disk().snapshot());
    spare.start();
    rig.world.runFor(Duration.ofSeconds(5));

    assertThat(spare.get().controller().problem()).contains("another cluster named use");
    assertThat(rig.isUp(spare.name())).isFalse();
  }

  @Test
  void aThousandHostsFormAndThenSendFiveMessagesASecondEach() {
    Rig large = Rig.formed(4, 1_000, 20);
    long sent = large.world.network().sent();
    large.world.runFor(Duration.ofSeconds(2));

    assertThat(large.leader().get().roster().hosts()).hasSize(1_000).allMatch(Roster.Host::up);
    assertThat((large.world.network().sent() - sent) / 2).isLessThan(5_100);
  }

  private Roster.Host onRoster(Machine<Host> host) {
    return rig.leader().get().roster().host(host.name());
  }
}
