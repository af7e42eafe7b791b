package io.tenure.core.config.change;

import static org.assertj.core.api.Assertions.assertThat;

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
    assertThat(Gate.keptShutBy(globe.now, globe)).containsExactly("a");

    globe.drain(Globe.CLUSTER, 1, 0, 1, false);
    globe.held = Duration.ofHours(2);
    globe.apply(new ConfigChange.Abandon("a"));
    assertThat(Gate.isOpen(globe.now)).isTrue();
  }

  @Test
  void aVersionThatAnOlderHostMadeIsToldApart() {
    globe.touch();
    assertThat(Gate.wasPassedBy(globe.now)).isFalse();
    assertThat(Gate.wasPassedBy(globe.now.toBuilder().setVersion(3).setUpgradedVersion(3).build()))
        .isTrue();
  }
}
