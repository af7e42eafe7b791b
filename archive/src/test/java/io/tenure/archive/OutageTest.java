package io.tenure.archive;

import static io.tenure.archive.HistoryTest.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.tenure.archive.files.Archive;
import io.tenure.archive.files.Bases;
import io.tenure.cli.data.BackupFolder;
import io.tenure.cli.lab.Lab;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutageTest {
  private static final String TOPOLOGY =
      """
      clusters: {use: {hosts: 1}, deu: {hosts: 1}, jpn: {hosts: 1}}
      joined: [use, deu, jpn]
      shards: 2
      settings: {session-ttl: 4s, host-lease: 3s, standing: 8s}
      java-options: [-XX:TieredStopAtLevel=1]
      classes:
        inventory: {replicas: 1, survive: cluster, history: true}
      """;

  @TempDir Path folder;

  @Test
  void momentsAreBuiltAgainOnceADarkClusterIsRetired() throws IOException, InterruptedException {
    Path topology = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY);
    try (Lab lab = Lab.temporary(topology, folder.resolve("lab"), _ -> {})) {
      String host = " --host " + lab.host("use/h1").http();
      Thread archiver =
          Thread.startVirtualThread(() -> run(0, "archive " + folder.resolve("archive") + host));
      try {
        awaitBaseWith(3);
        run(0, "lab kill jpn/h1 --dir " + folder.resolve("lab"));
        Await.until(() -> run(0, "config retire jpn" + host));
        String at = awaitBaseWith(2);
        Await.until(
            () ->
                run(
                    0,
                    "history build --at %s %s --archive %s"
                        .formatted(at, folder.resolve("moment"), folder.resolve("archive"))));
      } finally {
        archiver.interrupt();
        archiver.join();
      }
    }
  }

  /** Gives its time. */
  private String awaitBaseWith(int clusters) throws InterruptedException {
    Await.until(() -> assertThat(latestBase().parts()).hasSize(clusters));
    return latestBase().taken();
  }

  private BackupFolder.Manifest latestBase() {
    return assertDoesNotThrow(
        () ->
            new Bases(Archive.open(folder.resolve("archive").toString()))
                .all()
                .getLast()
                .manifest());
  }
}
