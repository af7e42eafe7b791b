package io.tenure.archive;

import static io.tenure.archive.HistoryTest.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.cli.lab.Lab;
import io.tenure.client.Claim;
import io.tenure.client.Tenure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An import fences deleted names after the base, and a later moment goes to another group. */
class ImportedFenceTest {
  private static final String TOPOLOGY =
      """
      clusters: {use: {hosts: 1}}
      joined: [use]
      shards: 2
      settings: {session-ttl: 4s}
      java-options: [-XX:TieredStopAtLevel=1]
      classes:
        inventory: {replicas: 1, survive: rack, history: true}
      """;
  private static final List<String> NAMES =
      List.of("unused", "deleted", "erased", "remade", "imported");

  @Test
  void noneOfThemTakesAnOldPostThere(@TempDir Path folder) throws Exception {
    Path topology = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY);
    try (Lab first = Lab.temporary(topology, folder.resolve("first"), _ -> {});
        Lab second = Lab.temporary(topology, folder.resolve("second"), _ -> {})) {
      String here = " --host " + first.host("use/h1").http();
      String archive = " --archive " + folder.resolve("archive");
      Path moment = folder.resolve("moment");
      Instant issued = Instant.now();
      Thread archiver =
          Thread.startVirtualThread(() -> run(0, "archive " + folder.resolve("archive") + here));
      try (var game = Tenure.connect(first.host("use/h1").address())) {
        game.activate("inventory", "deleted", Claim.WAIT.orCreate()).delete();
        run(0, "history erase inventory/erased inventory/remade" + here + archive);
        Await.until(() -> run(0, "history build --at 1s " + folder.resolve("early") + archive));
        Path file = Files.writeString(folder.resolve("export"), "");
        Files.write(
            folder.resolve("export.deleted"),
            NAMES.stream()
                .map(
                    id ->
                        "{\"id\": \"%s\", \"postsAfterMs\": %d}"
                            .formatted(id, issued.toEpochMilli()))
                .toList());
        run(0, "import inventory " + file + here);
        Files.writeString(file, "{\"id\": \"imported\", \"state\": \"\"}");
        run(0, "import inventory " + file + here);
        game.activate("inventory", "remade", Claim.WAIT.orCreate()).close();
        Instant at = Instant.now();
        Await.until(() -> run(0, "history build --at " + at + " " + moment + archive));
      } finally {
        archiver.interrupt();
        archiver.join();
      }

      assertThat(run(0, "restore " + moment + archive + " --host " + second.host("use/h1").http()))
          .contains("2 objects restored");

      try (var game = Tenure.connect(second.host("use/h1").address())) {
        for (String id : NAMES) {
          game.activate("inventory", id, Claim.WAIT.orCreate()).close();
          assertThatThrownBy(() -> game.post("inventory", id, "order", issued, new byte[1]), id)
              .hasMessageContaining("TOO_OLD");
        }
      }
    }
  }
}
