package io.tenure.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Settings;
import io.tenure.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

class AddClusterTest {
  @Test
  void theNewsTakesAtLeastOneTripAndSettlesAfterItSpreads() {
    AddCluster.Timing timing =
        new AddCluster(new World(1), Settings.DEFAULTS)
            .run(List.of("a", "b", "c", "d"), 202, 16, 0);
    assertThat(timing.spreadMs()).isBetween(40.0, 500.0);
    assertThat(timing.settledMs()).isBetween(timing.spreadMs(), 1500.0);
  }
}
