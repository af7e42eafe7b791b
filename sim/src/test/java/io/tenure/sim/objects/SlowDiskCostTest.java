package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Holding;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/**
 * Pins how many syncs in a row a save waits for. A simulated one averages 1.25 times its setting.
 */
class SlowDiskCostTest {
  private static final int SAVES = 100;
  private static final Duration SETTING = Duration.ofMillis(200);

  @Test
  void aSaveTakesAboutFourSyncs() {
    Stage stage = Stage.of("a");
    Holding held = stage.hold("a", "inventory", "p");
    stage.run(30);
    stage.group.hosts().forEach(host -> host.disk().latency(SETTING));
    long began = stage.world.nowNanos();
    for (int save = 0; save < SAVES; save++) {
      stage.await(stage.client("a").write(held, "sword"));
    }
    double syncs = (stage.world.nowNanos() - began) / (1.25 * SETTING.toNanos() * SAVES);

    assertThat(syncs).isBetween(3.5, 4.5);
  }
}
