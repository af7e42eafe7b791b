package io.tenure.sim.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.RaftEnvelope;
import io.tenure.sim.controller.Rig.Host;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestartTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 7})
  void aWholeClusterRestartsFromItsDisks(int size) {
    Rig rig = Rig.formed(size, size, 3);
    for (int i = 0; i < 300; i++) {
      rig.write(rig.hosts.get(i % size), "line " + i);
    }

    rig.hosts.forEach(Machine::powerOff);
    rig.hosts.forEach(Machine::start);
    rig.settle();

    assertThat(rig.hosts).allMatch(host -> host.get().diary().lines.size() == 300);
    assertThat(rig.hosts).allMatch(host -> host.get().controller().shardCount() == 8);
  }

  @Test
  void aRolledBackVoterDoesNotHelpAStaleOneToLead() {
    Rig rig = Rig.formed(1, 3, 3);
    Machine<Host> leader = rig.leader();
    Machine<Host> forgetful = rig.followers().get(0);
    Machine<Host> stale = rig.followers().get(1);
    SimDisk.Snapshot backup = forgetful.disk().snapshot();
    rig.world.network().cut(List.of(stale), List.of(leader, forgetful));
    rig.write(leader, "on two disks");

    leader.powerOff();
    forgetful.kill();
    forgetful.disk().restore(backup);
    forgetful.start();
    rig.world.network().heal();

    assertThat(rig.world.runWithin(Duration.ofSeconds(30), () -> !rig.leaders().isEmpty()))
        .isFalse();
    leader.start();
    rig.settle();
    assertThat(stale.get().diary().lines).containsValue("on two disks");
  }

  @Test
  void aRolledBackVoterBacksNoCandidateBehindTheBestLog() {
    Rig rig = Rig.formed(2, 3, 3);
    Machine<Host> leader = rig.leader();
    Machine<Host> forgetful = rig.followers().get(0);
    Machine<Host> stale = rig.followers().get(1);
    SimDisk.Snapshot backup = forgetful.disk().snapshot();
    rig.world.network().drop(f -> f.to().equals(stale) && f.body() instanceof RaftEnvelope);
    rig.write(leader, "on two disks");

    // The leader answers the restarted voter's question, but gets no entry to anyone.
    rig.world.network().heal();
    rig.world.network().drop(f -> f.from().equals(leader) && f.body() instanceof RaftEnvelope);
    forgetful.kill();
    forgetful.disk().restore(backup);
    forgetful.start();
    rig.world.runFor(Duration.ofSeconds(10));

    assertThat(rig.leaders()).isEmpty();
    assertThat(rig.world.probe("controller_candidate_below_floor")).isPositive();
    rig.world.network().heal();
    rig.settle();
  }

  @Test
  void aRolledBackVoterDoesNotFollowADeposedLeader() {
    Rig rig = Rig.formed(3, 3, 3);
    Machine<Host> deposed = rig.leader();
    List<Machine<Host>> others = rig.followers();
    List<SimDisk.Snapshot> backups = others.stream().map(host -> host.disk().snapshot()).toList();
    deposed.pause();
    Machine<Host> current = rig.leader();
    rig.write(current, "in the later term");

    int other = others.indexOf(current) == 0 ? 1 : 0;
    others.get(other).kill();
    others.get(other).disk().restore(backups.get(other));
    rig.world.network().cut(List.of(current), rig.without(List.of(current)));
    others.get(other).start();
    deposed.resume();
    Async<Long> written = deposed.get().write("in the earlier term");
    rig.world.runFor(Duration.ofSeconds(10));

    assertThat(written.isDone()).isTrue();
    assertThat(rig.agreed.values()).containsExactly("in the later term");
  }

  @Test
  void aLeaderDoesNotCountAnAcknowledgementThatItsSenderForgot() {
    Rig rig = Rig.formed(10, 5, 5);
    Machine<Host> leader = rig.leader();
    Machine<Host> forgetful = rig.followers().get(0);
    Machine<Host> late = rig.followers().get(1);
    SimDisk.Snapshot backup = forgetful.disk().snapshot();
    rig.world.network().cut(List.of(leader), rig.without(List.of(forgetful, leader)));
    Async<Long> written = leader.get().write("on the leader's disk and one more");
    rig.world.runFor(Duration.ofMillis(10));

    // It rejoins on the word of the three that never had the entry; then one of them gets it.
    rig.world.network().heal();
    rig.world.network().cut(List.of(leader), rig.without(List.of(leader)));
    forgetful.powerOff();
    forgetful.disk().restore(backup);
    forgetful.start();
    rig.world.runFor(Duration.ofMillis(10));
    rig.world.network().heal();
    rig.world.network().cut(List.of(leader, late), rig.without(List.of(leader, late)));
    rig.world.runFor(Duration.ofSeconds(3));

    assertThatThrownBy(written::now).isInstanceOf(Refusal.class);
    assertThat(rig.agreed).isEmpty();
  }

  @Test
  void aVoterKeepsItsVoteWhileItAsksAgain() {
    Rig rig = Rig.formed(4, 3, 3);
    Machine<Host> leader = rig.leader();
    Machine<Host> behind = rig.followers().getFirst();
    behind.kill();
    rig.write(leader, "while it was down");
    rig.world.network().drop(f -> f.to().equals(behind) && f.body() instanceof RaftEnvelope);
    behind.start();
    rig.world.runUntil(() -> rig.world.probe("controller_voter_rejoined") > 0);

    leader.powerOff();
    rig.world.runUntil(() -> rig.world.probe("controller_floor_out_of_reach") > 0);
    rig.world.network().heal();

    assertThat(rig.world.runWithin(Duration.ofSeconds(5), () -> !rig.leaders().isEmpty())).isTrue();
  }

  @Test
  void votersAskAgainWhenTheBestLogIsGone() {
    Rig rig = Rig.formed(4, 3, 3);
    Machine<Host> leader = rig.leader();
    List<Machine<Host>> others = rig.followers();
    rig.write(leader, "committed");
    rig.world.network().drop(f -> f.from().equals(leader) && f.body() instanceof RaftEnvelope);
    leader.get().write("never committed");
    rig.world.runFor(Duration.ofMillis(10));
    others.forEach(Machine::restart);
    rig.world.runFor(Duration.ofMillis(500));

    leader.kill();
    leader.disk().wipe();
    rig.world.network().heal();
    leader.start();
    rig.settle();

    assertThat(rig.world.probe("controller_floor_out_of_reach")).isPositive();
    assertThat(rig.agreed.values()).containsExactly("committed");
  }

  @Test
  void aPauseInMidSyncDoesNotPutOffAskingAgain() {
    Rig rig = Rig.formed(4, 3, 3);
    Machine<Host> leader = rig.leader();
    Machine<Host> paused = rig.followers().getFirst();
    Machine<Host> behind = rig.followers().getLast();
    behind.kill();
    rig.write(leader, "committed");
    paused.kill();
    leader.get().write("never committed");
    rig.world.runFor(Duration.ofMillis(10));
    paused.start();
    rig.world.runFor(Duration.ofMillis(500));
    leader.kill();
    leader.disk().wipe();
    leader.start();

    paused.disk().onNextWrite(() -> rig.world.after(Duration.ZERO, paused::pause));
    behind.start();
    rig.world.runFor(Duration.ofSeconds(12));
    paused.resume();
    rig.settle();

    assertThat(rig.agreed.values()).containsExactly("committed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"controller.identity", "controller.raft", "controller.log"})
  void aVoterWithACorruptFileRegainsItsPlace(String file) {
    Rig rig = Rig.formed(5, 3, 3);
    Machine<Host> damaged = rig.leader();
    rig.write(damaged, "before");

    rig.hosts.forEach(Machine::kill);
    assertThat(damaged.disk().corrupt(file)).isTrue();
    rig.hosts.forEach(Machine::start);
    rig.settle();
    rig.world.runFor(Duration.ofSeconds(5));
    rig.without(List.of(damaged)).getFirst().kill();
    rig.write(damaged, "after");

    assertThat(damaged.get().diary().lines.values()).startsWith("before").endsWith("after");
  }

  @Test
  void aHostThatLosesItsDiskAgainAsItIsReappointedStopsNothing() {
    Rig rig = Rig.formed(12, 3, 3);
    Machine<Host> flaky = rig.followers().getFirst();
    for (int i = 0; i < 3; i++) {
      flaky.kill();
      flaky.disk().wipe();
      flaky.start();
      rig.world.runUntil(() -> flaky.disk().list().contains("controller.raft"));
      rig.world.runFor(Duration.ofNanos(300_000L * i));
    }

    rig.settle();
    assertThat(rig.write(flaky, "carries on")).isPositive();
  }

  @Test
  void aDiskFromWhenItsHostVotedAloneDoesNotLeadAlone() {
    Rig rig = Rig.formed(6, 1, 1);
    Machine<Host> first = rig.leader();
    rig.seeds.add(rig.add("h2", "r2").address());
    rig.add("h3", "r3");
    SimDisk.Snapshot backup = first.disk().snapshot();
    rig.hosts.forEach(Machine::start);
    rig.settle();
    rig.write(first, "among three");

    first.kill();
    first.disk().restore(backup);
    first.start();
    rig.world.runFor(Duration.ofSeconds(10));

    rig.settle();
    assertThat(first.get().diary().lines).containsValue("among three");
  }

  @Test
  void aFoundersDiskFromJustAfterInitDoesNotLeadAlone() {
    Rig rig = Rig.unformed(8, 3, 3);
    Machine<Host> founder = rig.hosts.getFirst();
    founder.get().controller().init(8);
    rig.world.runUntil(() -> founder.get().controller().leading());
    SimDisk.Snapshot backup = founder.disk().snapshot();
    rig.settle();
    rig.write(founder, "among three");

    rig.hosts.forEach(Machine::powerOff);
    founder.disk().restore(backup);
    founder.start();

    assertThat(rig.world.runWithin(Duration.ofSeconds(30), () -> !rig.leaders().isEmpty()))
        .isFalse();
    rig.hosts.forEach(Machine::start);
    rig.settle();
  }

  @ParameterizedTest
  @ValueSource(longs = {6, 7, 8, 9, 10})
  void oneOfTwoHostsThatIsPutBackDoesNotLeadWithoutWhatItForgot(long seed) {
    Rig rig = Rig.formed(seed, 2, 2);
    Machine<Host> voter = rig.leader();
    SimDisk.Snapshot backup = voter.disk().snapshot();
    rig.write(voter, "committed");

    rig.hosts.forEach(Machine::powerOff);
    voter.disk().restore(backup);
    rig.hosts.forEach(Machine::start);
    rig.world.runFor(Duration.ofSeconds(10));

    assertThat(rig.leader().get().diary().lines).containsValue("committed");
  }

  @Test
  void norIfItsDiskIsFromBeforeTheOtherBecameAVoter() {
    Rig rig = Rig.unformed(8, 2, 2);
    Machine<Host> founder = rig.hosts.getFirst();
    founder.get().controller().init(8);
    rig.world.runUntil(() -> founder.get().controller().leading());
    SimDisk.Snapshot backup = founder.disk().snapshot();
    rig.settle();
    rig.write(founder, "between two");

    rig.hosts.forEach(Machine::powerOff);
    founder.disk().restore(backup);
    for (Machine<Host> host : rig.hosts) {
      host.start();
      assertThat(rig.world.runWithin(Duration.ofSeconds(30), () -> !rig.leaders().isEmpty()))
          .isFalse();
    }

    rig.world.await(founder.get().controller().recover(List.of(), true));
    assertThat(rig.leader().get().diary().lines).containsValue("between two");
  }

  @Test
  void aSoleVoterWithADamagedLogWaitsForAnOperator() {
    Rig rig = Rig.formed(9, 1, 1);
    Machine<Host> only = rig.leader();
    // So long that the last mark has no copy of the log's first page.
    long forgotten = rig.write(only, "lost with the log".repeat(300));
    only.kill();
    only.disk().flip("controller.log", 20, 1);
    only.start();
    rig.world.runFor(Duration.ofSeconds(10));
    only.restart();
    rig.world.runFor(Duration.ofSeconds(10));
    assertThat(rig.leaders()).isEmpty();

    rig.world.await(only.get().controller().recover(List.of(), true));

    assertThat(rig.write(only, "after")).isGreaterThan(forgotten);
  }

  @Test
  void aLargeStateReachesANewHostAndANewVoterInChunks() {
    Rig rig = Rig.formed(7, 3, 3);
    for (int i = 0; i < 260; i++) {
      rig.write(rig.leader(), "x".repeat(12_000));
    }
    Machine<Host> late = rig.add("h4", "r4").start();
    rig.settle();

    rig.followers().getFirst().kill();
    rig.world.runFor(Duration.ofSeconds(10));
    rig.leader().kill();
    rig.write(late, "voted for by the new host");

    assertThat(late.get().diary().lines).hasSizeGreaterThan(260);
  }
}
