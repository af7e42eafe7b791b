package io.tenure.cli.operations;

import static io.tenure.cli.Waiting.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import io.tenure.cli.lab.Lab;
import io.tenure.client.Claim;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The runbooks for a cluster that restarts alone and for putting disks back, on real processes. */
class PutBackTest {
  private static final String SETTINGS =
      """
      shards: 4
      settings: {standing: 6s, isolation-limit: 6s, host-lease: 3s, session-ttl: 4s}
      java-options: [-XX:TieredStopAtLevel=1]
      classes: {inventory: {survive: rack, replicas: 1}}
      """;

  @TempDir(cleanup = ON_SUCCESS)
  Path folder;

  @Test
  void aClusterWhoseFolderIsACopyAsksAnOperatorThoughARestartDoesNot() throws IOException {
    try (Lab lab = start("use: {hosts: 1}, deu: {hosts: 1}", "use, deu")) {
      var operator = new Terminal(lab.host("use/h1"));
      var players = new Players(lab, "use");
      Path data = Path.of(lab.host("use/h1").data());
      players.save("inventory", "ann", "sword");
      assertThat(operator.refused("cluster recover --current")).contains("nothing waits");
      lab.kill("deu/h1");
      lab.kill("use/h1");
      lab.start("use/h1");
      until(() -> assertThat(players.load("inventory", "ann")).isEqualTo("sword"));

      lab.kill("use/h1");
      copy(Files.move(data, folder.resolve("original")), data);
      lab.start("use/h1");

      until(() -> assertThat(operator.run("status")).contains("cluster recover --current"));
      assertThat(operator.refused("cluster recover"))
          .contains("version 1", "Last work on its disks", "very disks", "--current");
      assertThat(operator.refused("cluster recover --gather")).contains("in doubt");
      assertThat(operator.run("cluster recover --current")).contains("grants again");

      assertThat(players.load("inventory", "ann")).isEqualTo("sword");
    }
  }

  @Test
  void aLoneClusterThatIsPutBackGoesOnInANewEra() throws IOException {
    try (Lab lab = start("use: {hosts: 1}", "use")) {
      var operator = new Terminal(lab.host("use/h1"));
      var players = new Players(lab, "use");
      Path data = Path.of(lab.host("use/h1").data());
      players.save("inventory", "ann", "sword");
      lab.kill("use/h1");
      copy(data, folder.resolve("snapshot"));
      lab.start("use/h1");
      until(() -> assertThat(players.load("inventory", "ann")).isEqualTo("sword"));
      for (int visit = 0; visit < 5; visit++) {
        players.save("inventory", "ann", "sold");
      }
      long forgotten = nextEpoch(players);
      lab.kill("use/h1");
      Files.move(data, folder.resolve("latest"));
      Files.move(folder.resolve("snapshot"), data);
      lab.start("use/h1");

      until(() -> assertThat(operator.refused("cluster recover")).contains("--put-back"));
      assertThat(operator.refused("cluster recover --put-back")).contains("--above-era");
      assertThat(operator.badInput("cluster recover --put-back --above-era 511")).contains("510");
      operator.run("cluster recover --put-back --above-era 7");
      until(() -> operator.run("cluster recover --keep-older"));

      until(() -> assertThat(players.load("inventory", "ann")).isEqualTo("sword"));
      assertThat(nextEpoch(players)).isGreaterThan(forgotten).isGreaterThan(8L << 54);
    }
  }

  @Test
  void waitingClustersArePutBackThoughAnotherIsGone() throws IOException {
    try (Lab lab = start("use: {hosts: 1}, deu: {hosts: 1}, jpn: {hosts: 1}", "use, deu, jpn")) {
      List.of("use/h1", "deu/h1", "jpn/h1").forEach(lab::kill);
      for (String cluster : List.of("use", "deu")) {
        Path data = Path.of(lab.host(cluster + "/h1").data());
        copy(Files.move(data, folder.resolve(cluster + "-original")), data);
        lab.start(cluster + "/h1");
      }
      var operator = new Terminal(lab.host("use/h1"));
      until(() -> assertThat(operator.refused("cluster recover")).contains("--put-back"));
      until(() -> assertThat(operator.run("status")).containsPattern("jpn.*DARK"));

      operator.run("cluster recover --put-back --above-era 5");

      until(() -> assertThat(operator.run("status")).contains("--ignore-silent"));
    }
  }

  private static long nextEpoch(Players players) {
    try (var tenure = players.connect();
        var object = tenure.activate("inventory", "ann", Claim.WAIT)) {
      return object.epoch();
    }
  }

  private Lab start(String clusters, String joined) throws IOException {
    String group = "clusters: {%s}\njoined: [%s]\n".formatted(clusters, joined);
    Path file = Files.writeString(folder.resolve("lab.yaml"), group + SETTINGS);
    return Lab.temporary(file, folder, _ -> {});
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }
}
