package io.tenure.cli.lab;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.cli.Patience;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FrozenHostTest {
  @Test
  void itIsNotAwaitedPastTheTimeout(@TempDir Path folder) throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("lab.yaml"), "{clusters: {use: {hosts: 1}}, joined: [use]}");
    try (var frozen = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String address = "127.0.0.1:" + frozen.getLocalPort();
      var host =
          new LabHost(
              "use",
              "h1",
              "r1",
              0,
              address,
              "http://" + address,
              null,
              folder.toString(),
              LabHost.RUNNING);
      var founding =
          new Founding(
              Topology.read(file), List.of(host), _ -> true, new Patience(Duration.ZERO), _ -> {});
      assertThatThrownBy(founding::run)
          .hasMessageContainingAll("use/h1", "ran out of time", "--timeout");
    }
  }
}
