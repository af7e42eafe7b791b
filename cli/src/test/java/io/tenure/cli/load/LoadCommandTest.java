package io.tenure.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.Main;
import io.tenure.cli.lab.Lab;
import io.tenure.host.json.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadCommandTest {
  private static final String TOPOLOGY =
      """
      clusters: {use: {hosts: 1}, deu: {hosts: 1}}
      joined: [use, deu]
      shards: 4
      classes:
        inventory: {replicas: 1, survive: rack}
        escrow: {replicas: 1, survive: rack}
      """;

  private static final String REPLICATED =
      """
      clusters: {use: {hosts: 4, racks: 4}}
      joined: [use]
      shards: 4
      java-options: [-XX:TieredStopAtLevel=1]
      classes:
        inventory: {replicas: 3, survive: rack, rules: [at most 1 per rack]}
        escrow: {replicas: 3, survive: rack, rules: [at most 1 per rack]}
      """;

  private static final String WORKLOAD =
      """
      rate: 200
      objects: 1000
      duration: 2s
      warmup: 0s
      hold-max: 50ms
      roaming-share: 0.2
      new-share: 0.2
      shared-objects: 4
      """;

  @Test
  void drivesALabAndRecordsAHistoryThatPasses(@TempDir Path folder) throws IOException {
    Path topology = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY);
    Path workload = Files.writeString(folder.resolve("load.yaml"), WORKLOAD);
    Path history = folder.resolve("history.jsonl");
    try (Lab lab = Lab.temporary(topology, folder.resolve("lab"), _ -> {})) {
      String host = lab.host("use/h1").http();
      String json =
          run("load", workload, "--host", host, "--threads=2", "--history", history, "--json");
      Report report = Json.TOLERANT.readValue(json, Report.class);
      assertThat(report.clusters()).containsOnlyKeys("use", "deu");
      assertThat(report.total().waits())
          .containsKeys("local", "roaming", "first-ever", "minted", "write");
    }
    assertThat(run("check", history)).contains("every promise held");
  }

  @Test
  void playsAsAGameServerInALabWithTls(@TempDir Path folder) throws IOException {
    Path topology = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY + "tls: true\n");
    Path workload = Files.writeString(folder.resolve("load.yaml"), WORKLOAD);
    Path dir = folder.resolve("lab");
    try (Lab lab = Lab.temporary(topology, dir, _ -> {})) {
      run("load", workload, "--dir", dir, "--import");
      run("load", workload, "--dir", dir, "--read-back");
      run("load", workload, "--dir", dir, "--skip-preload");
      assertThat(lab.host("use/h1").log()).content().doesNotContain("asks to activate");
    }
  }

  @Test
  void growsAPopulationWithoutVisitingWhatExists(@TempDir Path folder) throws IOException {
    Path topology = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY);
    Path small = Files.writeString(folder.resolve("small.yaml"), WORKLOAD.replace("1000", "700"));
    Path large = Files.writeString(folder.resolve("large.yaml"), WORKLOAD);
    Path history = folder.resolve("history.jsonl");
    try (Lab lab = Lab.temporary(topology, folder.resolve("lab"), _ -> {})) {
      String host = lab.host("use/h1").http();
      run("load", small, "--host", host, "--import", "--part=1/2");
      run("load", small, "--host", host, "--import", "--part=2/2");
      assertThat(run("load", small, "--host", host, "--import"))
          .startsWith("0 created, 704 were there already");
      run("load", small, "--host", host, "--read-back");
      String[] tooMany = {"load", large.toString(), "--host", host, "--read-back"};
      var err = new StringWriter();
      assertThat(Main.commandLine(tooMany).setErr(new PrintWriter(err)).execute(tooMany))
          .isEqualTo(CommandFailure.REFUSED);
      assertThat(err.toString()).contains("cannot be read back: NOT_FOUND");
      run("load", large, "--host", host, "--preload-only", "--preloaded=700", "--history", history);
      assertThat(history).content().contains("use-p400\"").doesNotContain("use-p0\"");
      // A missing object would be a wrong answer.
      run("load", large, "--host", host, "--skip-preload");
    }
  }

  @Test
  void stopsBeforePreloadingIfAClassThatItNeedsIsMissing(@TempDir Path folder) throws IOException {
    Path topology = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY);
    Path trades = Files.writeString(folder.resolve("a.yaml"), WORKLOAD + "escrow-class: trade\n");
    Path none =
        Files.writeString(folder.resolve("b.yaml"), Files.readString(trades) + "escrow-share: 0\n");
    try (Lab lab = Lab.temporary(topology, folder.resolve("lab"), _ -> {})) {
      String host = lab.host("use/h1").http();
      String[] args = {"load", trades.toString(), "--host", host};
      var err = new StringWriter();
      assertThat(Main.commandLine(args).setErr(new PrintWriter(err)).execute(args))
          .isEqualTo(CommandFailure.REFUSED);
      assertThat(err.toString())
          .contains("needs the class trade", "no such class", "tenure class apply")
          .doesNotContain("Preloading");
      run("load", none, "--host", host);
    }
  }

  @Test
  void aHistoryRecordedWhileHostsAreKilledAndPausedPasses(@TempDir Path folder) throws IOException {
    Path topology = Files.writeString(folder.resolve("lab.yaml"), REPLICATED);
    Path workload = Files.writeString(folder.resolve("load.yaml"), WORKLOAD.replace("2s", "15s"));
    Path history = folder.resolve("history.jsonl");
    try (Lab lab = Lab.temporary(topology, folder.resolve("lab"), _ -> {})) {
      String host = lab.host("use/h1").http();
      var load =
          CompletableFuture.runAsync(
              () -> run("load", workload, "--host", host, "--threads=2", "--history", history));
      awaitMoreCalls(history, load);
      lab.kill("use/h2");
      awaitMoreCalls(history, load);
      lab.start("use/h2");
      awaitMoreCalls(history, load);
      lab.pause("use/h3");
      awaitMoreCalls(history, load);
      lab.resume("use/h3");
      load.join();
    }
    assertThat(run("check", history)).contains("every promise held");
  }

  /** Some hundreds more, which shows that the last fault came under load and did not end it. */
  private static void awaitMoreCalls(Path history, CompletableFuture<?> load) {
    long wanted = history.toFile().length() + 100_000;
    while (history.toFile().length() < wanted && !load.isDone()) {
      LockSupport.parkNanos(20_000_000);
    }
    assertThat(load).isNotDone();
  }

  private static String run(Object... words) {
    String[] args = Arrays.stream(words).map(String::valueOf).toArray(String[]::new);
    var out = new StringWriter();
    assertThat(Main.commandLine(args).setOut(new PrintWriter(out)).execute(args))
        .as("%s", out)
        .isZero();
    return out.toString();
  }
}
