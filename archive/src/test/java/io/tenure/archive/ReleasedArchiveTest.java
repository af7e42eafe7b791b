package io.tenure.archive;

import static io.tenure.archive.HistoryTest.run;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import io.tenure.archive.bucket.Bucket;
import io.tenure.archive.files.Archive;
import io.tenure.cli.data.Erased;
import io.tenure.cli.lab.Lab;
import io.tenure.client.Claim;
import io.tenure.client.Tenure;
import io.tenure.core.wire.Envelope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What each release archived: four players, a base, a letter, an atomic write, and Cy's erasure.
 * With 0.4.1, Dee also moves to another cluster. From 0.5.0, see {@link #writeAFixture}.
 */
class ReleasedArchiveTest {
  private static final Path FIXTURES = Path.of("src/test/resources/released-data");
  private static final Instant DUE = Instant.parse("2100-01-01T00:00:00Z");

  /** A file that a fixture has beside the archive's own, with a moment after its last change. */
  private static final String MOMENT = "moment.txt";

  @TempDir Path folder;

  @Test
  void itsFeedAndItsErasureAreRead() throws IOException {
    Archive archive = unpack(folder);
    var told = new ArrayList<String>();
    new Tail(
            archive,
            "inventory",
            Tail.Position.START,
            row -> told.add(row.id() + " " + row.kind() + " " + new String(row.state(), UTF_8)),
            gap -> told.add("gap from " + gap.fromMs()))
        .catchUp(() -> {});
    assertThat(told)
        .containsExactly(
            "gap from 0",
            "ann create ",
            "ann write ann begins",
            "bob create ",
            "bob write bob begins",
            "dee create ",
            "dee write dee begins",
            "ann write gave a gift",
            "ann transfer gave a gift",
            "ann transfer gave a gift",
            "bob transfer bob begins",
            "bob transfer bob begins",
            "ann write helmet",
            "ann transfer helmet",
            "bob transfer bob begins",
            "bob write sword",
            "cy erase ");
    assertThat(archive.erasures().fateOf("inventory", "cy", 0, 0, 0)).isEqualTo(Erased.Fate.ERASED);
  }

  @Test
  void itsLastMomentIsBuilt() throws IOException {
    new Moment(unpack(folder.resolve("archive")), Instant.parse("2027-01-09T03:15:19.621Z"))
        .build(folder);
    assertThat(Files.readAllLines(folder.resolve("inventory,use.jsonl")))
        .satisfiesExactly(
            ann -> assertThat(ann).contains("\"ann\"", "aGVsbWV0"),
            bob ->
                assertThat(bob)
                    .contains(
                        "\"bob\"", "c3dvcmQ=", "CiEJPjzMDWvhZC4SEAoJaW52ZW50b3J5EgNhbm4aBGdpZnQ="),
            dee -> assertThat(dee).contains("\"dee\"", "ZGVlIGJlZ2lucw=="));
  }

  @Test
  void aFeedOfTwoClustersIsReadInOrderForEachObject() throws IOException {
    Archive archive = unpack("0.4.1", folder);
    var told = new TreeMap<String, List<String>>();
    new Tail(
            archive,
            "inventory",
            Tail.Position.START,
            row ->
                told.computeIfAbsent(row.id(), _ -> new ArrayList<>())
                    .add(row.kind() + " " + new String(row.state(), UTF_8)),
            gap -> assertThat(gap.fromMs()).isZero())
        .catchUp(() -> {});
    assertThat(told).containsOnlyKeys("ann", "bob", "cy", "dee");
    assertThat(told.get("ann"))
        .containsExactly(
            "create ",
            "write ann begins",
            "write gave a gift",
            "transfer gave a gift",
            "transfer gave a gift",
            "write helmet",
            "transfer helmet");
    assertThat(told.get("bob"))
        .containsExactly(
            "create ",
            "write bob begins",
            "transfer bob begins",
            "transfer bob begins",
            "transfer bob begins",
            "write sword");
    assertThat(told.get("cy")).containsExactly("erase ");
    assertThat(told.get("dee"))
        .containsExactly("create ", "write dee begins", "write dee has moved");
    assertThat(archive.erasures().fateOf("inventory", "cy", 0, 0, 0)).isEqualTo(Erased.Fate.ERASED);
  }

  @Test
  void aMomentOfTwoClustersIsBuilt() throws IOException {
    new Moment(
            unpack("0.4.1", folder.resolve("archive")), Instant.parse("2027-01-10T03:49:10.898Z"))
        .build(folder);
    assertThat(Files.readAllLines(folder.resolve("inventory,use.jsonl")))
        .satisfiesExactly(
            ann -> assertThat(ann).contains("\"ann\"", "aGVsbWV0"),
            bob ->
                assertThat(bob)
                    .contains(
                        "\"bob\"", "c3dvcmQ=", "CiEJxbjeXlrLUXASEAoJaW52ZW50b3J5EgNhbm4aBGdpZnQ="));
    assertThat(Files.readAllLines(folder.resolve("inventory,deu.jsonl")))
        .satisfiesExactly(dee -> assertThat(dee).contains("\"dee\"", "ZGVlIGhhcyBtb3ZlZA=="));
  }

  @ParameterizedTest
  @ValueSource(strings = "0.5.0")
  void aFeedOfSeveralLoopsIsReadInOrderForEachObject(String release) throws IOException {
    Archive archive = unpack(release, folder);
    var written = new TreeMap<String, List<String>>();
    new Tail(
            archive,
            "inventory",
            Tail.Position.START,
            row -> {
              if (row.state().length > 0) {
                written
                    .computeIfAbsent(row.id(), _ -> new ArrayList<>())
                    .add(new String(row.state(), UTF_8));
              }
            },
            gap -> assertThat(gap.fromMs()).isZero())
        .catchUp(() -> {});
    assertThat(written)
        .containsOnly(
            entry("ann", List.of("ann begins", "ann is due")),
            entry("dee", List.of("dee begins", "dee has moved")));
    assertThat(archive.erasures().fateOf("inventory", "cy", 0, 0, 0)).isEqualTo(Erased.Fate.ERASED);
  }

  @ParameterizedTest
  @ValueSource(strings = "0.5.0")
  void aMomentKeepsItsDueTimes(String release) throws IOException {
    Archive archive = unpack(release, folder.resolve("archive"));
    Instant at = Instant.parse(Files.readString(folder.resolve("archive").resolve(MOMENT)));
    new Moment(archive, at).build(folder);
    assertThat(Files.readAllLines(folder.resolve("inventory,use.jsonl")))
        .satisfiesExactly(
            ann -> {
              assertThat(ann).contains("\"ann\"", "YW5uIGlzIGR1ZQ==");
              String envelope = ann.replaceAll(".*\"envelope\":\"([^\"]*).*", "$1");
              assertThat(Envelope.parseFrom(Base64.getDecoder().decode(envelope)).getDueMs())
                  .isEqualTo(DUE.toEpochMilli());
            });
    assertThat(Files.readAllLines(folder.resolve("inventory,deu.jsonl")))
        .satisfiesExactly(dee -> assertThat(dee).contains("\"dee\"", "ZGVlIGhhcyBtb3ZlZA=="));
  }

  /** Run once for each release: {@code bin/test -Dtest=ReleasedArchiveTest -Drelease=VERSION}. */
  @Test
  @EnabledIfSystemProperty(named = "release", matches = ".+")
  void writeAFixture() throws Exception {
    String topology =
        """
        clusters: {use: {hosts: 1}, deu: {hosts: 1}}
        joined: [use, deu]
        shards: 4
        loops: 3
        classes: {inventory: {replicas: 1, survive: rack, history: true}}
        """;
    Path place = folder.resolve("archive");
    String archive = " --archive " + place;
    Path file = Files.writeString(folder.resolve("lab.yaml"), topology);
    try (Lab lab = Lab.temporary(file, folder.resolve("lab"), _ -> {});
        var use = Tenure.connect(lab.host("use/h1").address());
        var deu = Tenure.connect(lab.host("deu/h1").address())) {
      String host = " --host " + lab.host("use/h1").http();
      var archiver = Thread.startVirtualThread(() -> run(0, "archive --every 1s " + place + host));
      String early = "history build --at 1d " + folder.resolve("early") + archive;
      Await.until(() -> assertThat(run(1, early)).contains("first moment"));
      for (String id : List.of("ann", "cy", "dee")) {
        use.activate("inventory", id, Claim.FAIL.orCreate())
            .writeAndRelease((id + " begins").getBytes(UTF_8));
      }
      var ann = use.activate("inventory", "ann");
      ann.saving("ann is due".getBytes(UTF_8)).dueAt(DUE).writeAndRelease();
      deu.activate("inventory", "dee").writeAndRelease("dee has moved".getBytes(UTF_8));
      run(0, "history erase inventory/cy" + host + archive);
      Instant now = Instant.now();
      Await.until(
          () -> run(0, "history build --at " + now + " " + folder.resolve("now") + archive));
      archiver.interrupt();
      archiver.join();
      Files.writeString(place.resolve(MOMENT), now.toString());
    }
    Path fixture = FIXTURES.resolve(System.getProperty("release") + ".zip");
    try (var zip = new ZipOutputStream(Files.newOutputStream(fixture, CREATE_NEW));
        Stream<Path> files = Files.walk(place)) {
      for (Path each : files.filter(Files::isRegularFile).toList()) {
        zip.putNextEntry(new ZipEntry(place.relativize(each).toString()));
        Files.copy(each, zip);
      }
    }
  }

  static Archive unpack(Path place) throws IOException {
    return unpack("0.4.0", place);
  }

  private static Archive unpack(String release, Path place) throws IOException {
    Bucket bucket = Bucket.at(place.toString());
    try (var zip = new ZipInputStream(Files.newInputStream(FIXTURES.resolve(release + ".zip")))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        if (!entry.isDirectory()) {
          bucket.create(entry.getName(), zip.readAllBytes());
        }
      }
    }
    return Archive.open(place.toString());
  }
}
