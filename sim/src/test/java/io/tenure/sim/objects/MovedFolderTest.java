package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.sim.world.Machine;
import org.junit.jupiter.api.Test;

/** In a group of two, one host's folder is moved while the other cluster is dark. */
class MovedFolderTest {
  @Test
  void itsOwnClusterVouchesForIt() {
    var stage = Stage.of("a", "b");
    stage.darken("b");
    Machine<Node> moved = stage.group.host("a/h3");
    moved.kill();
    stage.run(5);
    moved.disk().copyBack(moved.disk().snapshot());
    moved.start();
    stage.run(10);
    for (Machine<Node> host : stage.group.hosts("a")) {
      if (host.get().controller().leading()) {
        host.get().controller().handOver(moved.name());
      }
    }
    stage.run(40);

    assertThat(moved.get().controller().leading()).isTrue();
    assertThat(stage.group.hosts("a")).allMatch(host -> host.get().group().active());
  }
}
