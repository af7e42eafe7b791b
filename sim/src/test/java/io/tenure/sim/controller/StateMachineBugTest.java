package io.tenure.sim.controller;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.sim.world.Machine;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** MicroRaft catches whatever its executor throws, and the state machines run on that executor. */
final class StateMachineBugTest {
  private final Rig rig = Rig.formed(1, 3, 3);

  @Test
  void stopsAVoterThatFollows() {
    expectToStop(rig.followers().getFirst());
  }

  @Test
  void stopsTheLeader() {
    expectToStop(rig.leader());
  }

  private void expectToStop(Machine<Rig.Host> host) {
    // The diary throws at any position below one that it holds.
    host.get().diary().lines.put(Long.MAX_VALUE, "from the future");
    assertThatThrownBy(
            () -> {
              rig.write(rig.leader(), "a line");
              rig.world.runFor(Duration.ofSeconds(1));
            })
        .hasMessageContaining("positions rise");
  }
}
