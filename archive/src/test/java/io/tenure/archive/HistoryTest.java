package io.tenure.archive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.tenure.archive.bucket.Bucket;
import io.tenure.archive.files.Archive;
import io.tenure.archive.files.Base;
import io.tenure.archive.files.Bases;
import io.tenure.archive.files.Change;
import io.tenure.archive.files.Series;
import io.tenure.cli.Main;
import io.tenure.cli.lab.Lab;
import io.tenure.client.Claim;
import io.tenure.client.Owned;
import io.tenure.client.Tenure;
import io.tenure.host.api.HistoryRoutes;
import io.tenure.host.json.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The manual's commands, on real hosts and a real S3 server. */
class HistoryTest {
  private static final String TOPOLOGY =
      """
      clusters: {use: {hosts: 1}, deu: {hosts: 1}}
      joined: [use, deu]
      shards: 2
      settings: {session-ttl: 4s}
      java-options: [-XX:TieredStopAtLevel=1]
      classes:
        inventory: {replicas: 1, survive: cluster, history: true}
      """;

  @TempDir Path folder;
  private Lab lab;
  private String host;
  private String archive;

  @Test
  void changesAreShownFollowedUndoneAndErased() throws IOException, InterruptedException {
    Path topology = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY);
    try (var s3 = new LocalS3(folder.resolve("s3"));
        Lab started = Lab.temporary(topology, folder.resolve("lab"), _ -> {})) {
      lab = started;
      host = " --host " + lab.host("use/h1").http();
      archive = " --archive " + s3.place();
      save("use", "bob", "bob's secret");
      assertThat(run(2, "history show inventory/ann" + archive)).contains("not an archive");
      Thread archiver =
          Thread.startVirtualThread(
              () ->
                  run(
                      0,
                      "archive "
                          + s3.place()
                          + " --every 200ms --host "
                          + lab.host("deu/h1").http()));
      try {
        Await.until(
            () ->
                assertThat(run(1, "history build --at 1d " + folder.resolve("early") + archive))
                    .contains("first moment"));
        play();
        erase(Archive.open(s3.place()));
        assertThat(run(0, "config retire deu --wait" + host)).contains("deu is safe to switch off");
        assertANewClassBringsABase(new Bases(Archive.open(s3.place())));
      } finally {
        archiver.interrupt();
        archiver.join();
      }
    }
  }

  private void assertANewClassBringsABase(Bases bases) throws IOException, InterruptedException {
    Path more =
        Files.writeString(folder.resolve("more.yaml"), "guild: {replicas: 1, survive: rack}");
    run(0, "class apply " + more + host);
    Await.until(
        () ->
            assertThat(assertDoesNotThrow(() -> bases.latest()))
                .matches(base -> base != null && base.classCount() == 2));
  }

  private void play() throws IOException, InterruptedException {
    save("use", "ann", "sword");
    save("deu", "ann", "shield");
    Instant good = Instant.now();
    String write =
        "object write inventory/ann "
            + Files.writeString(folder.resolve("state"), "nothing")
            + host;
    assertThat(run(1, write + " --if-version 1")).contains("is at version 2");
    run(0, write + " --if-version 2");
    assertThat(run(0, "object show inventory/ann" + host))
        .containsPattern("changed .* write by operator");
    run(0, "object delete inventory/bob" + host);

    String tail = "history tail inventory --once" + archive + " --after ";
    var cursor = new AtomicReference<>("");
    var told = new LinkedHashSet<String>();
    Await.until(
        () -> {
          List<JsonNode> lines =
              run(0, tail + cursor.get()).lines().map(Json.TOLERANT::readTree).toList();
          lines.stream()
              .filter(line -> line.has("cursor"))
              .forEach(line -> cursor.set(line.get("cursor").asString()));
          lines.stream()
              .filter(line -> line.has("id"))
              .forEach(
                  line ->
                      told.add(
                          "%s %s %s"
                              .formatted(
                                  line.get("id").asString(),
                                  line.get("kind").asString(),
                                  new String(line.get("state").binaryValue(), UTF_8))));
          assertThat(told).contains("bob delete ", "ann write nothing");
        });
    assertThat(told)
        .filteredOn(line -> line.startsWith("ann"))
        .containsExactly("ann create ", "ann write sword", "ann write shield", "ann write nothing");
    assertThat(run(0, tail + cursor.get())).isEmpty();
    assertThat(run(0, "history show inventory/ann --state" + archive))
        .containsPattern("write +2 +deu .* c2hpZWxk");
    assertThat(
            lab.host("deu/h1")
                .client()
                .get("/v1/history/inventory/ann", HistoryRoutes.Versions.class)
                .versions())
        .extracting(HistoryRoutes.Version::cluster)
        .containsExactly("use", "use", "deu", "deu");

    Await.until(
        () -> run(0, "history build --at " + good + " " + folder.resolve("moment") + archive));
    restore();
    assertThat(run(0, "object show inventory/ann --state" + host)).contains("c2hpZWxk");
    run(0, "object show inventory/bob" + host);
  }

  private void erase(Archive files) throws IOException {
    assertThat(hostsFilesWith("bob's secret")).isNotEmpty();
    assertThat(run(0, "history erase inventory/bob --timeout 90s" + host + archive))
        .contains("erased from 2 hosts and the archive");
    assertThat(hostsFilesWith("bob's secret")).isEmpty();
    var items = new ArrayList<Bucket.Item>();
    for (Series series : files.series("inventory")) {
      Stream.concat(series.pieces().stream(), series.covered().stream())
          .forEach(piece -> items.add(piece.item()));
    }
    for (Base base : new Bases(files).all()) {
      items.addAll(new Bases(files).runs(base, "inventory"));
    }
    var kinds = new HashSet<String>();
    for (Bucket.Item item : items) {
      files.read(item, "bob", true).forEach(change -> kinds.add(change.kind()));
    }
    assertThat(kinds).isSubsetOf(Change.ERASE);
    restore();
    assertThat(run(1, "object show inventory/bob" + host)).contains("NOT_FOUND");
  }

  private void restore() {
    run(0, "restore " + folder.resolve("moment") + " --overwrite" + host + archive);
  }

  private List<Path> hostsFilesWith(String text) throws IOException {
    var found = new ArrayList<Path>();
    Path root = folder.resolve("lab");
    for (Bucket.Item item : Bucket.at(root.toString()).list("")) {
      try {
        if (Files.readString(root.resolve(item.name()), ISO_8859_1).contains(text)) {
          found.add(root.resolve(item.name()));
        }
      } catch (NoSuchFileException deleted) {
        // The hosts are running.
      }
    }
    return found;
  }

  private void save(String cluster, String id, String state) {
    try (var tenure = Tenure.connect(lab.host(cluster + "/h1").address());
        Owned object = tenure.activate("inventory", id, Claim.WAIT.orCreate())) {
      object.write(state.getBytes(UTF_8));
    }
  }

  static String run(int status, String command) {
    String[] args = command.split(" ", -1);
    var text = new StringWriter();
    var out = new PrintWriter(text, true);
    assertThat(Main.commandLine(args).setOut(out).setErr(out).execute(args))
        .as("tenure %s%n%s", command, text)
        .isEqualTo(status);
    return text.toString();
  }
}
