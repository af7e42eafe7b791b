package io.tenure.host.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.port.Release;
import io.tenure.host.api.ObjectRoutes.Claim;
import io.tenure.host.http.Call;
import io.tenure.protocol.wire.Activate;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ObjectRoutesTest {
  @Test
  void whatAnOldPrimaryWouldIgnoreIsRefusedUntilTheClusterIsUpgraded() {
    assertThatThrownBy(() -> activate(false, true, Release.V0_2)).hasMessageContaining("0.3.0");
    assertThatThrownBy(() -> activate(true, false, Release.V0_2)).hasMessageContaining("0.3.0");

    assertThat(activate(false, false, Release.V0_2).getId()).isEqualTo("a");
    assertThat(activate(false, true, Release.V0_3).getWithdraw()).isTrue();
  }

  private static Activate activate(boolean replaceOwn, boolean withdraw, Release clusterRuns) {
    var call = new Call(Map.of("class", "mail", "id", "a"), Map.of(), "");
    var claim = new Claim("1", "1", false, null, null, false, replaceOwn, withdraw);
    return ObjectRoutes.activate(call, claim, clusterRuns).getActivate();
  }
}
