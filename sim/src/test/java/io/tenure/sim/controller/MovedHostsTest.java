package io.tenure.sim.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.port.Address;
import io.tenure.core.wire.VoterQuestion;
import io.tenure.sim.controller.Rig.Host;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Hosts that come back at other addresses, or to a cluster that has moved on. */
class MovedHostsTest {

  @Test
  void seedsThatRestartTogetherFindTheLeaderThatOnlyTheirLogsName() {
    Rig rig = outgrown();
    List<Machine<Host>> seeds = rig.hosts.subList(0, 3);
    seeds.forEach(seed -> seed.moveTo(new Address("new-" + seed.name() + ":7400")));
    rig.seeds.clear();
    seeds.forEach(seed -> rig.seeds.add(seed.address()));
    seeds.forEach(Machine::start);
    rig.settle();
  }

  @Test
  void aLeaderShowsItselfToSeedsThatKnowOnlyEachOther() {
    Rig rig = outgrown();
    rig.hosts.subList(0, 3).forEach(seed -> seed.disk().corrupt("controller.raft"));
    rig.hosts.forEach(Machine::start);
    rig.settle();
  }

  /** The seeds are down, and stopped before any of the later hosts had led. */
  private static Rig outgrown() {
    Rig rig = Rig.formed(1, 3, 3);
    IntStream.rangeClosed(4, 8).forEach(n -> rig.add("h" + n, "r" + n).start());
    rig.settle();
    Machine<Host> first = rig.leader();
    for (Machine<Host> seed : rig.hosts.subList(0, 3)) {
      if (!seed.equals(first)) {
        seed.kill();
        rig.world.runFor(Duration.ofSeconds(10));
      }
    }
    first.kill();
    rig.settle();
    rig.world.runFor(Duration.ofSeconds(10));
    return rig;
  }

  @Test
  void aVoterDoesNotCountItsOwnAnswerToALateQuestion() {
    Rig rig = Rig.formed(1, 3, 3);
    Machine<Host> gone = rig.hosts.get(0);
    Machine<Host> moved = rig.hosts.get(1);
    var late =
        rig.world
            .network()
            .hold(flight -> flight.body() instanceof VoterQuestion && flight.from().equals(gone));
    gone.restart();
    rig.world.runFor(Duration.ofMillis(100));
    Address vacated = gone.address();
    gone.moveTo(new Address("scrapped"));
    moved.moveTo(vacated);
    moved.start();
    rig.world.runFor(Duration.ofSeconds(1));
    long rejoined = rig.world.probe("controller_voter_rejoined");

    late.heal();
    rig.world.runFor(Duration.ofSeconds(5));

    assertThat(rig.world.probe("controller_voter_rejoined")).isEqualTo(rejoined);
  }

  @Test
  void aLeaderGoesOnFollowingItselfAfterAResetAtItsAddress() {
    // With other voters the reset would start an election, after which it follows the winner.
    Rig rig = Rig.unformed(1, 1, 1);
    Machine<Host> leader = rig.hosts.getFirst();
    Machine<Host> displaced = rig.world.machine("deu", "h1", rig::boot).start();
    rig.seeds.add(displaced.address());
    leader.restart();
    rig.world.await(leader.get().controller().init(8));
    leader.moveTo(displaced.address());
    leader.start();
    rig.world.runUntil(() -> leader.get().controller().problem() == null);

    displaced.kill();
    rig.settle();

    assertThat(leader.get().controller().leader()).isEqualTo(leader.address());
  }
}
