package io.tenure.archive;

import static io.tenure.archive.HistoryTest.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cli.lab.Lab;
import io.tenure.client.Claim;
import io.tenure.client.Tenure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A retired cluster comes back with a gap, since it has missed an era. */
class ReturnTest {
  private static final String TOPOLOGY =
      """
      clusters: {use: {hosts: 1}, deu: {hosts: 1}}
      joined: [use, deu]
      shards: 2
      settings: {session-ttl: 4s, host-lease: 3s, standing: 8s}
      java-options: [-XX:TieredStopAtLevel=1]
      classes:
        inventory: {replicas: 1, survive: rack, history: true}
      """;

  @TempDir Path folder;

  @Test
  void momentsFromItsAbsenceCanStillBeBuilt() throws Exception {
    Path topology = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY);
    try (Lab lab = Lab.temporary(topology, folder.resolve("lab"), _ -> {})) {
      String host = " --host " + lab.host("use/h1").http();
      String deu = " deu/h1 --dir " + folder.resolve("lab");
      Path place = folder.resolve("archive");
      Thread archiver = Thread.startVirtualThread(() -> run(0, "archive " + place + host));
      try {
        Await.until(() -> assertThat(place.resolve("bases")).exists());
        Await.until(() -> run(0, "config retire deu --wait" + host));
        run(0, "lab kill" + deu);
        run(0, "backup " + folder.resolve("backup") + host);
        run(0, "restore " + folder.resolve("backup") + host);
        Await.until(() -> build("12s"));
        String moment = Instant.now().minusSeconds(12).toString();
        Await.until(() -> build(moment));

        run(0, "lab start" + deu);
        Await.until(() -> run(0, "config add deu --wait" + host));
        try (var game = Tenure.connect(lab.host("deu/h1").address())) {
          game.activate("inventory", "ann", Claim.WAIT.orCreate()).close();
        }
        String tail = "history tail inventory --once --archive " + place;
        Await.until(() -> assertThat(run(0, tail)).contains("\"ann\""));

        build(moment);
      } finally {
        archiver.interrupt();
        archiver.join();
      }
    }
  }

  private void build(String at) {
    Path dir = folder.resolve(UUID.randomUUID().toString());
    run(0, "history build %s --at %s --archive %s".formatted(dir, at, folder.resolve("archive")));
  }
}
