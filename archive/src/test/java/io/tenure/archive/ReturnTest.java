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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A retired cluster is switched off, and later added again. */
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
  private Lab lab;
  private String host;
  private Thread archiver;

  @BeforeEach
  void retireAndSwitchOff() throws Exception {
    Path topology = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY);
    lab = Lab.temporary(topology, folder.resolve("lab"), _ -> {});
    host = " --host " + lab.host("use/h1").http();
    archiver =
        Thread.startVirtualThread(() -> run(0, "archive " + folder.resolve("archive") + host));
    Await.until(() -> assertThat(folder.resolve("archive/bases")).exists());
    Await.until(() -> run(0, "config retire deu --wait" + host));
    run(0, "lab kill deu/h1 --dir " + folder.resolve("lab"));
  }

  @AfterEach
  void stop() throws InterruptedException {
    archiver.interrupt();
    archiver.join();
    lab.close();
  }

  @Test
  void momentsFromItsAbsenceCanBeBuiltThoughItMissedAnEra() throws InterruptedException {
    run(0, "backup " + folder.resolve("backup") + host);
    run(0, "restore " + folder.resolve("backup") + host);
    Await.until(() -> build("12s"));
    String moment = Instant.now().minusSeconds(12).toString();
    Await.until(() -> build(moment));

    run(0, "lab start deu/h1 --dir " + folder.resolve("lab"));
    addAndAwaitItsFeed();

    build(moment);
  }

  @Test
  void noGapIsToldIfItIsFormedAnew() throws Exception {
    Files.move(Path.of(lab.host("deu/h1").data()), folder.resolve("wiped"));
    run(0, "lab start deu/h1 --dir " + folder.resolve("lab"));
    Await.until(() -> run(0, "cluster init --shards 2 --host " + lab.host("deu/h1").http()));
    addAndAwaitItsFeed();

    assertThat(tail()).doesNotContain("\"from\"");
  }

  private void addAndAwaitItsFeed() throws InterruptedException {
    Await.until(() -> run(0, "config add deu --wait" + host));
    try (var game = Tenure.connect(lab.host("deu/h1").address())) {
      game.activate("inventory", "ann", Claim.WAIT.orCreate()).close();
    }
    Await.until(() -> assertThat(tail()).contains("\"ann\""));
  }

  private String tail() {
    return run(0, "history tail inventory --once --archive " + folder.resolve("archive"));
  }

  private void build(String at) {
    Path dir = folder.resolve(UUID.randomUUID().toString());
    run(0, "history build %s --at %s --archive %s".formatted(dir, at, folder.resolve("archive")));
  }
}
