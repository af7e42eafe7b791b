package io.tenure.sim.layout;

import static io.tenure.sim.layout.Rig.BY_RACK;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.sim.world.Machine;
import org.junit.jupiter.api.Test;

class FreedDiskTest {
  /** The store and the gatekeeper each look once a second, so the space is freed at every phase. */
  @Test
  void aDiskThatWasFullForAWhileTakesCopiesAgain() {
    Rig rig = Rig.of(4, 4, 4, BY_RACK).populate(16, 100).settle();
    Machine<Node> host = rig.host("h3");
    for (int phase = 0; phase < 10; phase++) {
      host.disk().fillUntilFree(4 << 20);
      rig.world.runFor(ofSeconds(2));
      rig.populate(16, 100);
      rig.world.runFor(ofMillis(2_000 + 100 * phase));
      host.disk().unfill();
      rig.settle();
    }
    rig.host("h4").powerOff();
    rig.world.runFor(ofMinutes(2));

    assertThat(rig.loads()).containsEntry("h3", 4);
    assertThat(rig.shards()).allMatch(Rig::inPlace);
  }
}
