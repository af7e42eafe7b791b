package io.tenure.sim.layout;

import static io.tenure.sim.layout.Rig.BY_RACK;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Settings;
import io.tenure.core.port.Release;
import io.tenure.core.shard.Terms;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A cluster of thirty loses a host, and a throttle stands for hosts that copy slowly. */
class RepairInCellsTest {
  @Test
  @ExpectedToFail(
      value = "cells-repair-slowly: only the hosts of its cell make a lost host's copies",
      withExceptions = AssertionError.class)
  void itTakesAtMostTwiceAsLongAsWhereShardsAreScattered() {
    assertThat(secondsOfRepair(Release.CURRENT))
        .isLessThanOrEqualTo(2 * secondsOfRepair(Release.V0_4_1));
  }

  /** One host of 0.4.1 keeps the cluster out of cells. */
  private static int secondsOfRepair(Release ofOneHost) {
    var group = new SimGroup(new World(1), Settings.DEFAULTS);
    var rig = new Rig(group, "use");
    group.addCluster("use", 30, 5);
    rig.host("h30").install(ofOneHost);
    group.init(192);
    group.found(List.of("use"), Rig.classes(BY_RACK));
    rig.settle().populate(960, 50_000);
    rig.ask(layout -> layout.throttle(16 << 10));

    rig.host("h20").powerOff();
    int seconds = 5;
    rig.world.runFor(ofSeconds(seconds));
    for (; seconds < 300 && rig.shards().stream().anyMatch(Terms::lacksACopy); seconds++) {
      rig.world.runFor(ofSeconds(1));
    }
    return seconds;
  }
}
