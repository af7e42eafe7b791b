package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.core.port.Release;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Release 0.3.1 drops a flat batch without a word. */
class MixedLinksTest {
  private final Stage stage =
      new Stage(new World(1), 3, group -> group.host("a/h1").install(Release.V0_3_1), List.of("a"));

  @Test
  void savesGoOnBesideAnOlderHostAndOneThatIsRolledBack() {
    saveAndRead("mixed");
    Machine<Node> rolledBack = stage.group.host("a/h2");
    rolledBack.install(Release.V0_3_1);
    rolledBack.restart();
    stage.run(20);
    saveAndRead("rolled back");
    stage.group.check();
  }

  private void saveAndRead(String state) {
    for (String id : List.of("p0", "p1", "p2", "p3", "p4", "p5")) {
      stage.put("a", "inventory", id, state);
      assertThat(stage.get("a", "inventory", id)).isEqualTo(state);
    }
  }
}
