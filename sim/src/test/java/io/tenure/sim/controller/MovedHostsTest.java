package io.tenure.sim.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.port.Address;
import io.tenure.core.wire.VoterQuestion;
import io.tenure.sim.controller.Rig.Host;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A host hears something about its own address that was meant for the last one there. */
class MovedHostsTest {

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
    Rig rig = Rig.formed(1, 2, 2);
    Machine<Host> leader = rig.leader();
    Machine<Host> displaced = rig.spares().getFirst();
    leader.moveTo(displaced.address());
    leader.start();
    rig.world.runUntil(() -> leader.get().controller().problem() == null);

    displaced.kill();
    rig.settle();

    assertThat(leader.get().controller().leader()).isEqualTo(leader.address());
  }
}
