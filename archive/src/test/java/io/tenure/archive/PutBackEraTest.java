package io.tenure.archive;

import static io.tenure.archive.HistoryTest.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.tenure.archive.files.Archive;
import io.tenure.archive.files.HighestEra;
import io.tenure.cli.lab.Lab;
import io.tenure.client.Claim;
import io.tenure.client.Owned;
import io.tenure.client.Tenure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code cluster recover --put-back --archive}, at a lone cluster that is put back twice. */
class PutBackEraTest {
  private static final String HOST = "use/h1";
  private static final String TOPOLOGY =
      """
      clusters: {use: {hosts: 1}}
      joined: [use]
      shards: 2
      settings: {session-ttl: 2s, host-lease: 2s, standing: 4s, isolation-limit: 4s}
      java-options: [-XX:TieredStopAtLevel=1]
      classes:
        inventory: {replicas: 1, survive: rack, history: true}
      """;

  @TempDir Path folder;

  @Test
  void noEraThatOnlyTheArchiveKnowsIsBegunAgain() throws IOException, InterruptedException {
    Path topology = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY);
    Path archive = folder.resolve("archive");
    try (Lab lab = Lab.temporary(topology, folder.resolve("lab"), _ -> {})) {
      String host = " --host " + lab.host(HOST).http();
      String putBack = "cluster recover --put-back" + host;
      saveInEra(lab);
      lab.kill(HOST);
      copy(Path.of(lab.host(HOST).data()), folder.resolve("snapshot"));

      startFromSnapshot(lab, "first");
      Await.until(() -> run(0, putBack + " --above-era 7"));
      Await.until(() -> run(0, "cluster recover --keep-older" + host));
      Thread archiver = Thread.startVirtualThread(() -> run(0, "archive " + archive + host));
      try {
        Await.until(() -> assertThat(assertDoesNotThrow(() -> saveInEra(lab))).isEqualTo(8));
        Await.until(() -> assertThat(assertDoesNotThrow(() -> highestIn(archive))).isEqualTo(8));
      } finally {
        archiver.interrupt();
        archiver.join();
      }
      lab.kill(HOST);

      startFromSnapshot(lab, "second");
      Await.until(() -> assertThat(run(1, putBack)).contains("--archive"));
      assertThat(run(2, putBack + " --archive " + folder.resolve("elsewhere")))
          .contains("is not an archive");
      run(0, putBack + " --above-era 3 --archive " + archive);
      Await.until(() -> run(0, "cluster recover --keep-older" + host));

      Await.until(() -> assertDoesNotThrow(() -> saveInEra(lab)));
      assertThat(saveInEra(lab)).isEqualTo(9);
    }
  }

  @Test
  void noObjectThatOnlyTheArchiveKnowsToBeErasedIsKept() throws IOException, InterruptedException {
    Path topology =
        Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY.replace(", history: true", ""));
    String archive = " --archive " + folder.resolve("archive");
    try (Lab lab = Lab.temporary(topology, folder.resolve("lab"), _ -> {})) {
      String host = " --host " + lab.host(HOST).http();
      saveInEra(lab);
      try (var game = Tenure.connect(lab.host(HOST).address())) {
        game.activate("inventory", "bob", Claim.WAIT.orCreate()).writeAndRelease(new byte[1]);
      }
      copy(Path.of(lab.host(HOST).data()), folder.resolve("snapshot"));
      run(0, "history erase inventory/ann" + archive + host);
      lab.kill(HOST);

      startFromSnapshot(lab, "erased");
      Await.until(() -> run(0, "cluster recover --put-back --above-era 0" + host));
      Await.until(() -> run(0, "cluster recover --keep-older" + archive + host));

      Await.until(() -> run(0, "object show inventory/bob" + host));
      Await.until(() -> assertThat(run(1, "object show inventory/ann" + host)).contains("LOST:"));
    }
  }

  @Test
  void aMintedObjectIsKeptIfItsIdWasErasedBeforeItWasMintedButNotIfAfterItsDeletion()
      throws IOException, InterruptedException {
    Path topology =
        Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY.replace(", history: true", ""));
    String archive = " --archive " + folder.resolve("archive");
    try (Lab lab = Lab.temporary(topology, folder.resolve("lab"), _ -> {})) {
      String host = " --host " + lab.host(HOST).http();
      String deleted;
      String later;
      try (var game = Tenure.connect(lab.host(HOST).address())) {
        deleted = mint(game);
        long request = Long.parseLong(deleted.replaceAll(".*-", ""));
        later = deleted.replaceAll("\\d+$", Long.toString(request + 1));
        run(0, "history erase " + later + archive + host);
        assertThat(mint(game)).isEqualTo(later);
      }
      copy(Path.of(lab.host(HOST).data()), folder.resolve("snapshot"));
      run(0, "object delete " + deleted + host);
      run(0, "history erase " + deleted + archive + host);
      lab.kill(HOST);

      startFromSnapshot(lab, "erased");
      Await.until(() -> run(0, "cluster recover --put-back --above-era 0" + host));
      Await.until(() -> run(0, "cluster recover --keep-older" + archive + host));

      Await.until(() -> run(0, "object show " + later + host));
      Await.until(() -> assertThat(run(1, "object show " + deleted + host)).contains("NOT_FOUND"));
    }
  }

  private static String mint(Tenure game) {
    try (Owned minted = game.mint("inventory", new byte[1])) {
      return "inventory/" + minted.id();
    }
  }

  private static int highestIn(Path archive) throws IOException {
    return new HighestEra().highest(archive.toString(), Archive.open(archive.toString()).group());
  }

  private static long saveInEra(Lab lab) {
    try (var game = Tenure.connect(lab.host(HOST).address());
        Owned ann = game.activate("inventory", "ann", Claim.WAIT.orCreate())) {
      ann.write(new byte[] {1});
      return ann.epoch() >> 54;
    }
  }

  private void startFromSnapshot(Lab lab, String aside) throws IOException {
    Path data = Path.of(lab.host(HOST).data());
    Files.move(data, folder.resolve(aside));
    copy(folder.resolve("snapshot"), data);
    lab.start(HOST);
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }
}
