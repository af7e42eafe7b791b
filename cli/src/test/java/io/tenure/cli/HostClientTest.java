package io.tenure.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class HostClientTest {
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aCallThatAFrozenHostDoesNotReadEnds() throws IOException {
    try (var frozen = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var host = new HostClient("127.0.0.1:" + frozen.getLocalPort(), null, Duration.ofMillis(500));
      var beyondAnyBuffer = Map.of("state", new byte[32 << 20]);

      assertThatThrownBy(() -> host.post("/v1/restore/objects", beyondAnyBuffer, Map.class))
          .hasMessageContaining("no answer from");
    }
  }
}
