package io.tenure.core.config.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.port.Release;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class GateTest {
  private final Globe globe = new Globe("abc");

  @Test
  void aGroupOfUpgradedHostsIsFoundedWithItOpen() {
    assertThat(Gate.isOpen(globe.now)).isTrue();
  }

  @Test
  void aRetiredClusterKeepsItShutUntilItIsAbandoned() {
    globe.now = globe.now.toBuilder().clearGateVersion().build();
    globe.older.add("a");
    globe.dark.add("a");
    globe.retire("a");
    assertThat(Gate.isOpen(globe.now)).isFalse();
    assertThat(Gate.keptShutBy(globe.now.toBuilder(), globe, Release.V0_3_1)).containsExactly("a");

    globe.drain(Globe.CLUSTER, 1, 0, 1, false);
    globe.held = Duration.ofHours(2);
    globe.apply(new ConfigChange.Abandon("a"));
    assertThat(Gate.isOpen(globe.now)).isTrue();
  }
}
