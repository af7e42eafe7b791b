package io.tenure.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.cli.HostClient;
import io.tenure.cli.lab.Lab;
import io.tenure.core.catalog.Pages;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The {@code backup} and {@code export} of release 0.3.0 could exit 0 with too little. */
class OlderCommandsTest {
  private static final String TOPOLOGY =
      """
      clusters: {use: {hosts: 1}}
      joined: [use]
      shards: 1
      classes:
        inventory: {replicas: 1, survive: rack}
      """;
  private static final String PAGE =
      "/v1/catalog/inventory/page?seat=1&hash=0&cursor=0&end=" + Pages.HASH_END;

  @Test
  void theirCallsAreRefused(@TempDir Path folder) throws IOException {
    Path topology = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY);
    try (Lab lab = Lab.temporary(topology, folder, _ -> {})) {
      new Players(lab, "use").save("inventory", "ann", "sword");
      var host = new HostClient(lab.host("use/h1").http());

      assertThat(host.get(PAGE + "&rereads", Pages.Page.class).objects()).hasSize(1);
      assertThatThrownBy(() -> host.get(PAGE, Pages.Page.class))
          .hasMessageContaining("command before 0.3.1");
      assertThatThrownBy(() -> host.post("/v1/backup", Map.of(), Map.class))
          .hasMessageContaining("command before 0.3.1");
    }
  }
}
