package io.tenure.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cli.Main;
import io.tenure.cli.Patience;
import io.tenure.cli.lab.Lab;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterCommandTest {
  @Test
  void anOperatorRecoversOneHostOfThreeByDoingAsTheCommandSays(@TempDir Path folder)
      throws IOException {
    Path topology =
        Files.writeString(
            folder.resolve("lab.yaml"), "{clusters: {use: {hosts: 3}}, joined: [use], shards: 4}");
    try (Lab lab = Lab.temporary(topology, folder, _ -> {})) {
      String host = lab.host("use/h3").http();
      assertThat(run(1, host, "init")).contains("already formed");
      assertThat(run(0, host, "recover")).contains("needs no recovery");
      assertThat(run(1, host, "recover --lose h1")).contains("h1 is running");

      lab.kill("use/h1");
      lab.kill("use/h2");
      // Restarted, it cannot still believe that it leads.
      lab.kill("use/h3");
      lab.start("use/h3");

      assertThat(run(1, host, "recover"))
          .contains("Missing: h1, h2", "Every session ends", "--rebuild --lose h1,h2")
          .contains(
              "host h1: rack=r1",
              "configuration: version 1",
              "Add --switched-off",
              "Add --unchanged");
      assertThat(run(1, host, "recover --rebuild --lose h1,h2"))
          .contains("nothing was changed", "--switched-off");
      assertThat(run(0, host, "recover --rebuild --lose h1,h2 --switched-off --unchanged"))
          .contains("Declared lost: h1, h2");
      assertThat(run(0, host, "recover --json")).contains("\"rebuild\":false", "\"lost\":[]");
    }
  }

  @Test
  void twoHostsOfThreeReopenAfterAPowerCutWithNoRebuild(@TempDir Path folder) throws IOException {
    Path topology =
        Files.writeString(
            folder.resolve("lab.yaml"), "{clusters: {use: {hosts: 3}}, joined: [use], shards: 4}");
    try (Lab lab = Lab.temporary(topology, folder, _ -> {})) {
      String host = lab.host("use/h2").http();
      assertThat(run(1, host, "recover --resume-without h3")).contains("nothing was changed");
      List.of("use/h1", "use/h2", "use/h3").forEach(lab::kill);
      List.of("use/h1", "use/h2").forEach(lab::start);

      new Patience(Duration.ofSeconds(30))
          .await(
              () ->
                  run(1, host, "recover").contains("--resume-without h3")
                      ? null
                      : "it names no way out");
      assertThat(run(1, host, "recover --resume-without h1")).contains("wait for h3");
      assertThat(run(0, host, "recover --resume-without h3")).contains("has a leader");

      assertThat(run(1, host, "recover --json")).contains("\"rebuild\":false");
    }
  }

  private static String run(int expectedStatus, String host, String words) {
    String[] args = ("cluster " + words + " --host " + host).split(" ", -1);
    var text = new StringWriter();
    var out = new PrintWriter(text, true);
    int status = Main.commandLine(args).setOut(out).setErr(out).execute(args);
    assertThat(status).as("%s", text).isEqualTo(expectedStatus);
    return text.toString();
  }
}
