package io.tenure.sim.layout;

import static io.tenure.sim.layout.Rig.BY_RACK;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.sim.world.Machine;
import org.junit.jupiter.api.Test;

/** Every host is drained, so nothing can move, and one of them falls sick. */
class SickAndDrainedTest {
  @Test
  void theSickOneIsNotGivenTheLeadAgain() {
    Rig rig = Rig.of(5, 4, 16, BY_RACK).populate(32, 100);
    rig.hosts().forEach(host -> rig.ask(layout -> layout.drain(host.name())));
    Machine<Node> sick =
        rig.hosts().stream()
            .filter(host -> !host.get().controller().leading())
            .filter(host -> !host.get().loop().shards().primaries().isEmpty())
            .findFirst()
            .orElseThrow();
    sick.stutter(ofMillis(45), ofMillis(50));
    var client = rig.group.client(rig.cluster);
    var held = rig.holdAll(client);
    for (int second = 0; second < 30; second++) {
      held.forEach(each -> client.write(each, "busy"));
      // No multiple of the stutter's period, or every write might find the host running.
      rig.world.runFor(ofMillis(1_007));
    }

    for (int look = 0; look < 30; look++) {
      assertThat(rig.shards())
          .noneMatch(shard -> shard.getPlacement().getHosts(0).equals(sick.name()));
      rig.world.runFor(ofMillis(100));
    }
  }
}
