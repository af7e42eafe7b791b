package io.tenure.archive;

import static io.tenure.archive.HistoryTest.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cli.lab.Lab;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A retired cluster's name is used again, so a status no longer shows it. */
class NamesakeErasureTest {
  private static final String TOPOLOGY =
      """
      clusters: {use: {hosts: 1}, deu: {hosts: 1}}
      joined: [use, deu]
      shards: 2
      settings: {session-ttl: 4s, host-lease: 3s, standing: 8s}
      java-options: [-XX:TieredStopAtLevel=1]
      classes:
        inventory: {replicas: 1, survive: rack}
      """;

  @TempDir Path folder;

  @Test
  void anErasureWaitsForTheEarlierClusterEvenIfTheLaterHasItsAddress() throws Exception {
    Path topology = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY);
    try (Lab lab = Lab.temporary(topology, folder.resolve("lab"), _ -> {})) {
      String host = " --host " + lab.host("use/h1").http();
      String inLab = " deu/h1 --dir " + folder.resolve("lab");
      Await.until(() -> run(0, "config retire deu --wait" + host));
      run(0, "lab kill" + inLab);
      Files.move(Path.of(lab.host("deu/h1").data()), folder.resolve("old-disk"));
      run(0, "lab start" + inLab);
      Await.until(() -> run(0, "cluster init --shards 2 --host " + lab.host("deu/h1").http()));
      Await.until(() -> run(0, "config add deu --wait" + host));
      String erase = "history erase inventory/ann --archive " + folder.resolve("archive") + host;

      Await.until(
          () ->
              assertThat(run(1, erase + " --timeout 5s"))
                  .contains("deu (retired by version", "--switched-off deu"));
      assertThat(run(0, erase + " --switched-off deu")).contains("erased from 2 hosts");
    }
  }
}
