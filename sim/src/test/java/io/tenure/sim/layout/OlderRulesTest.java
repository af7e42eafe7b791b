package io.tenure.sim.layout;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.port.Release;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

class OlderRulesTest {
  /**
   * A leader of release 0.2 would leave the replicas there, so no other host may object to them.
   */
  @Test
  void aRuleKeepsItsOldReadingUntilTheLastHostIsUpgraded() {
    var group = new SimGroup(new World(1), Settings.DEFAULTS);
    group.addCluster("use", 5, 5);
    Machine<Node> old = group.host("use/h4");
    old.install(Release.V0_2);
    group.tags(group.host("use/h5")).put("disk", "hdd");
    group.init(8);
    group.found(List.of("use"), Rig.classes("disk != HDD"));
    Rig rig = new Rig(group, "use").settle().populate(32, 100);
    assertThat(rig.loads()).containsKey("h5");

    old.install(Release.CURRENT);
    old.restart();

    assertThat(rig.settle().settle().loads()).doesNotContainKey("h5");
    rig.assertNothingLost();
  }
}
