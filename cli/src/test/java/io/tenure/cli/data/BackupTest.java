package io.tenure.cli.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.cli.lab.Lab;
import io.tenure.client.Tenure;
import io.tenure.host.api.CatalogRoutes.Saved;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Import, export and listing, on real processes. */
class BackupTest {
  private static final String CLASSES =
      """
      shards: 4
      java-options: [-XX:TieredStopAtLevel=1]
      classes:
        inventory: {replicas: 1, survive: rack}
      """;

  @TempDir Path folder;

  @Test
  void aBackupRestoresIntoANewGroupAndNeverOverwrites() throws IOException {
    Path backup = folder.resolve("backup.jsonl");
    String minted;
    try (Lab old = lab("old", "{use: {hosts: 1}, deu: {hosts: 1}}", "[use, deu]")) {
      assertThat(run(old, "import", "inventory", players(600).toString()).status()).isZero();
      try (var tenure = Tenure.connect(old.host("deu/h1").address())) {
        try (var moved = tenure.activate("inventory", "p0")) {
          moved.write("shield".getBytes(StandardCharsets.UTF_8));
        }
        tenure.activate("inventory", "p1").delete();
        try (var fresh = tenure.mint("inventory")) {
          fresh.write("offer".getBytes(StandardCharsets.UTF_8));
          minted = fresh.id();
        }
      }
      assertThat(run(old, "object", "show", "inventory/p0").out())
          .contains("deu", "primary")
          .containsPattern("directory +(use, deu|deu, use)");
      assertThat(run(old, "object", "list", "inventory").out().lines()).hasSize(600);
      assertThat(run(old, "export", "inventory", backup.toString()).status()).isZero();
    }
    assertThat(states(backup)).hasSize(600).containsEntry("p0", "shield").doesNotContainKey("p1");

    try (Lab restored = lab("new", "{use: {hosts: 1}}", "[use]")) {
      assertThat(run(restored, "import", "inventory", backup.toString()).err())
          .contains("deu is not joined");
      assertThat(run(restored, "object", "list", "inventory").out()).isBlank();
      assertThat(run(restored, "import", "inventory", backup.toString(), "--home", "use").status())
          .isZero();
      try (var tenure = Tenure.connect(restored.host("use/h1").address());
          var escrow = tenure.activate("inventory", minted)) {
        assertThat(escrow.state()).asString(StandardCharsets.UTF_8).isEqualTo("offer");
      }

      Ran stale = run(restored, "import", "inventory", players(1).toString());
      assertThat(stale.status()).isEqualTo(1);
      assertThat(stale.out()).contains("left alone", "p0");
      Path again = folder.resolve("again.jsonl");
      run(restored, "export", "inventory", again.toString());
      assertThat(states(again)).isEqualTo(states(backup));
    }
  }

  @Test
  void strandedObjectsAreListedAndLeaveNoWholeBackup() throws IOException {
    try (Lab lab =
        lab("dark", "{use: {hosts: 1}, deu: {hosts: 1}, jpn: {hosts: 1}}", "[use, deu, jpn]")) {
      run(lab, "import", "inventory", players(3).toString(), "--home", "jpn");
      lab.kill("jpn/h1");
      assertThat(run(lab, "config", "retire", "jpn", "--strand").status()).isZero();

      assertThat(run(lab, "object", "list", "inventory", "--stranded").out().lines())
          .containsExactly("p0", "p1", "p2");
      Path backup = folder.resolve("backup.jsonl");
      assertThat(run(lab, "export", "inventory", backup.toString()).err())
          .contains("incomplete", "jpn");
      assertThat(backup).doesNotExist();
    }
  }

  @Test
  void aBadLineIsNamedInAFileSavedOnWindows() throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("bad.jsonl"),
            "\uFEFF{\"id\": \"a\", \"state\": \"\"}\r\n\r\n{\"id\": \"b\", \"state\": \"?\"}\r\n");
    assertThatThrownBy(() -> states(file)).hasMessageContaining("bad.jsonl:3: state is not base64");
  }

  private Lab lab(String name, String clusters, String joined) throws IOException {
    String topology = "clusters: " + clusters + "\njoined: " + joined + "\n" + CLASSES;
    Path file = Files.writeString(folder.resolve(name + ".yaml"), topology);
    return Lab.temporary(file, Files.createDirectory(folder.resolve(name)), _ -> {});
  }

  private Path players(int count) throws IOException {
    return Files.write(
        folder.resolve("players.jsonl"),
        IntStream.range(0, count)
            .mapToObj("{\"id\": \"p%d\", \"state\": \"c3dvcmQ=\"}"::formatted)
            .toList());
  }

  private static Map<String, String> states(Path backup) {
    var states = new TreeMap<String, String>();
    BackupReader.read(
        backup,
        (Saved object, long line) ->
            assertThat(
                    states.put(
                        object.id(),
                        new String(object.body().state().toByteArray(), StandardCharsets.UTF_8)))
                .isNull());
    return states;
  }

  private static Ran run(Lab lab, Object... words) {
    return Ran.at(lab.host("use/h1").http(), words);
  }
}
