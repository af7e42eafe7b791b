package io.tenure.sim.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.RaftEnvelope;
import io.tenure.core.wire.ReachReport;
import io.tenure.sim.controller.Rig.Host;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ElectionTest {
  /**
   * The disks get room at one moment, and the first round fails. The old leader stands at once, and
   * so syncs again; without it, the election is up to those whose last sync was the slow one.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSyncThatWaitedForRoomDoesNotPutOffTheNextElection(boolean oldLeaderDies) {
    Rig rig = Rig.formed(1, 3, 3);
    Machine<Host> old = rig.leader();
    rig.hosts.forEach(host -> host.disk().fillUntilFree(0));
    old.get().write("waits for room".repeat(10_000));
    rig.world.runFor(Duration.ofMinutes(2));
    var undecided =
        rig.world
            .network()
            .drop(flight -> flight.body() instanceof RaftEnvelope raft && raft.hasVoteRequest());
    rig.hosts.forEach(host -> host.disk().unfill());
    rig.world.runFor(Duration.ofSeconds(3));
    if (oldLeaderDies) {
      old.powerOff();
    }
    undecided.heal();
    assertThat(rig.timeUntil(() -> rig.leaders().size() == 1)).isLessThan(Duration.ofSeconds(5));
  }

  @Test
  void aKilledLeaderIsReplacedAndMarkedDownWithinHalfASecond() {
    assertThat(failovers(Machine::kill).getLast()).isLessThan(Duration.ofMillis(500));
  }

  @Test
  void aSilentLeaderIsReplacedAndMarkedDownWithinTwoSeconds() {
    assertThat(failovers(Machine::powerOff).getLast()).isLessThan(Duration.ofSeconds(2));
  }

  private static List<Duration> failovers(Consumer<Machine<Host>> fault) {
    List<Duration> times =
        IntStream.range(0, 100)
            .mapToObj(
                seed -> {
                  Rig rig = Rig.formed(seed, 3 + seed % 4, 3);
                  rig.world.runFor(Duration.ofMillis(seed * 10L));
                  Machine<Host> old = rig.leader();
                  fault.accept(old);
                  return rig.timeUntil(() -> !rig.leaders().isEmpty() && !rig.isUp(old.name()));
                })
            .sorted()
            .toList();
    return times;
  }

  @Test
  void aCommandFromAnyHostSurvivesAFailover() {
    Rig rig = Rig.formed(1, 6, 3);
    Machine<Host> spare = rig.spares().getFirst();
    rig.leader().powerOff();

    long position = rig.write(spare, "through");

    assertThat(spare.get().diary().lines).containsEntry(position, "through");
  }

  @Test
  void aLeaderThatIsCutOffNeitherConfirmsNorHasItsCommandCommittedLater() {
    Rig rig = Rig.formed(2, 5, 3);
    Machine<Host> old = rig.leader();
    rig.world.network().cut(List.of(old), rig.without(List.of(old)));

    Async<Done> confirmed = old.get().controller().confirmLeadership();
    Async<Long> written = old.get().write("stale decision");
    rig.world.runFor(Duration.ofSeconds(2));
    rig.world.network().heal();
    rig.write(rig.leader(), "later");
    rig.settle();

    assertThatThrownBy(confirmed::now).isInstanceOf(Refusal.class);
    assertThatThrownBy(written::now).isInstanceOf(Refusal.class);
    assertThat(rig.agreed.values()).containsExactly("later");
  }

  @Test
  void manyConfirmationsShareOneRound() {
    Rig rig = Rig.formed(3, 5, 3);
    Host leader = rig.leader().get();
    long sent = rig.world.network().sent();

    rig.world.await(
        Async.all(
            IntStream.range(0, 50_000)
                .mapToObj(i -> leader.controller().confirmLeadership())
                .toList()));

    assertThat(rig.world.network().sent() - sent).isLessThan(20);
  }

  @Test
  void oneFollowerThatLosesTheLeaderDoesNotUnseatIt() {
    Rig rig = Rig.formed(4, 5, 3);
    long elections = rig.world.probe("controller_elected");
    // The leader would give way of its own accord, if it knew that the others reach the follower.
    rig.world.network().drop(flight -> flight.body() instanceof ReachReport);
    rig.world.network().cut(List.of(rig.leader()), List.of(rig.followers().getFirst()));

    rig.world.runFor(Duration.ofSeconds(20));

    assertThat(rig.world.probe("controller_elected")).isEqualTo(elections);
  }

  @Test
  void electsALeaderOnVerySlowDisks() {
    Rig rig = Rig.formed(5, 5, 3);
    rig.hosts.forEach(host -> host.disk().latency(Duration.ofMillis(300)));
    rig.leader().kill();

    assertThat(rig.write(rig.leader(), "slow")).isPositive();
  }

  @Test
  void aNewLeaderOnVerySlowDisksKeepsItsOfficeWhateverTheTiming() {
    for (int seed = 1; seed <= 600; seed++) {
      Rig rig = Rig.formed(seed, 5, 3);
      rig.hosts.forEach(host -> host.disk().latency(Duration.ofMillis(600)));
      rig.leader().kill();

      assertThat(rig.write(rig.leader(), "slow")).as("seed %d", seed).isPositive();
    }
  }

  @Test
  void nothingIsAppliedBeforeItIsSynced() {
    Rig rig = Rig.formed(6, 1, 1);
    Machine<Host> only = rig.leader();
    only.disk().latency(Duration.ofSeconds(10));

    Async<Long> written = only.get().write("unsynced");
    rig.world.runFor(Duration.ofSeconds(1));

    assertThat(written.isDone()).isFalse();
    assertThat(rig.agreed).isEmpty();
  }

  @Test
  void aDeadVoterIsReplacedWithinTenSecondsFromItsOwnRack() {
    Rig rig = Rig.formed(7, 10, 5);
    assertThat(rig.voterNames().stream().map(rig.racks::get)).hasSize(5).doesNotHaveDuplicates();
    Machine<Host> dead = rig.followers().getFirst();

    dead.powerOff();
    Duration took =
        rig.timeUntil(
            () -> !rig.leaders().getFirst().get().roster().voters().contains(dead.name()));

    assertThat(took).isLessThan(Duration.ofSeconds(10));
    assertThat(rig.voterNames().stream().map(rig.racks::get)).hasSize(5).doesNotHaveDuplicates();
  }

  @Test
  void threeVotersNeverBecomeTwoWhileOneIsReplaced() {
    Rig rig = Rig.formed(10, 4, 4);
    Machine<Host> leader = rig.leader();
    List<Machine<Host>> followers = rig.followers();
    // The spare seems up, but cannot be appointed.
    rig.world
        .network()
        .cutOneWay(List.of(leader), List.of(followers.getFirst(), rig.spares().getFirst()));
    rig.world.runFor(Duration.ofSeconds(15));

    leader.kill();
    leader.disk().wipe();
    leader.start();
    rig.world.network().heal();

    rig.settle();
    assertThat(rig.write(leader, "carries on")).isPositive();
  }

  /** The leader then has no better placed voter to give way to. */
  @Test
  void norWhenNoVoterReachesTheSpare() {
    Rig rig = Rig.formed(10, 4, 4);
    Machine<Host> leader = rig.leader();
    var deaf = List.of(rig.followers().getFirst(), rig.spares().getFirst());
    rig.world.network().cutOneWay(rig.without(deaf), deaf);
    rig.world.runFor(Duration.ofSeconds(60));
    assertThat(rig.world.probe("controller_voter_removed")).isZero();

    leader.kill();
    leader.disk().wipe();
    leader.start();
    rig.world.network().heal();

    rig.settle();
    assertThat(rig.write(leader, "carries on")).isPositive();
  }

  @Test
  void halfOfAnEvenGroupCommitsNothing() {
    Rig rig = Rig.formed(11, 5, 5);
    rig.followers().getFirst().kill();
    rig.world.runFor(Duration.ofSeconds(10));
    assertThat(rig.voterNames()).hasSize(4);
    List<Machine<Host>> half = List.of(rig.leader(), rig.followers().getFirst());
    rig.world.network().cut(half, rig.without(half));

    assertThatThrownBy(() -> rig.write(half.getFirst(), "on two of four"))
        .isInstanceOf(Refusal.class);
    assertThat(rig.agreed).isEmpty();
  }

  @Test
  void votersGrowAndSpreadAsHostsJoin() {
    Rig rig = Rig.formed(8, 2, 1);
    assertThat(rig.voterNames()).hasSize(2);

    for (int i = 3; i <= 5; i++) {
      rig.add("h" + i, "r1").start();
      rig.settle();
      assertThat(rig.voterNames()).hasSize(i < 5 ? 3 : 5);
    }
    rig.add("h6", "r2").start();
    rig.add("h7", "r3").start();
    rig.settle();

    assertThat(rig.voterNames()).hasSize(5).contains("h6", "h7");
  }

  @Test
  void outlivesItsHostsOneAtATime() {
    Rig rig = Rig.formed(9, 7, 3);
    for (int i = 0; i < 5; i++) {
      rig.leader().powerOff();
      rig.world.runFor(Duration.ofSeconds(10));
      rig.write(rig.leader(), "after " + i);
    }

    assertThat(rig.agreed).hasSize(5);
  }
}
