package io.tenure.sim.objects;

import static io.tenure.core.controller.RecoveryOption.SWITCHED_OFF;
import static io.tenure.core.controller.RecoveryOption.UNCHANGED;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A rebuild's only survivor has had its device rolled back, and its machine has not rebooted. */
class PutBackSurvivorTest {
  @Test
  void theMachinesMemoryOverrulesAWrongUnchanged() {
    var stage = Stage.of("a");
    Machine<Node> survivor = stage.group.host("a/h3");
    List<Machine<Node>> lost = stage.group.hosts("a").subList(0, 2);
    stage.put("a", "inventory", "p", "old");
    stage.run(2);
    SimDisk.Snapshot image = survivor.disk().snapshot();
    stage.put("a", "inventory", "p", "new");
    lost.forEach(Machine::powerOff);
    lost.forEach(host -> host.disk().wipe());
    survivor.kill();
    survivor.disk().restore(image);
    survivor.start();
    stage.run(3);

    stage.await(
        stage.group.persist(
            () ->
                survivor
                    .get()
                    .controller()
                    .recover(List.of("h1", "h2"), true, SWITCHED_OFF, UNCHANGED)));
    lost.forEach(Machine::start);
    stage.killClient("a");
    stage.run(40);

    assertThat(stage.shown("a", "inventory", "p")).isEqualTo("UNAVAILABLE");
    stage.await(stage.group.node("a").aftermath().questions().keepOlder("test"));
    stage.run(20);
    assertThat(stage.shown("a", "inventory", "p")).isEqualTo("old");
  }
}
