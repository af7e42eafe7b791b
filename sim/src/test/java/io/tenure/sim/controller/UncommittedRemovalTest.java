package io.tenure.sim.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.sim.controller.Rig.Host;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader removes one of four voters, and loses its disk before any other has that entry. */
class UncommittedRemovalTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aVoterThatWasToldOfItsRemovalVotesAgain(long seed) {
    Rig rig = Rig.formed(seed, 5, 5);
    Machine<Host> leader = rig.leader();
    List<Machine<Host>> followers = rig.followers();
    Machine<Host> removed = followers.get(1);
    rig.write(leader, "kept");
    long removals = rig.world.probe("controller_voter_removed");
    followers.getFirst().powerOff();
    rig.world.runUntil(() -> leader.get().roster().voters().size() == 4);

    removed.powerOff();
    rig.world.runUntil(() -> rig.world.probe("controller_voter_removed") == removals + 2);
    followers.subList(2, 4).forEach(Machine::powerOff);
    removed.start();
    rig.world.runFor(Duration.ofSeconds(3));
    leader.powerOff();
    leader.disk().wipe();
    rig.without(List.of(removed)).forEach(Machine::start);

    rig.settle();
    assertThat(leader.get().diary().lines).containsValue("kept");
  }
}
