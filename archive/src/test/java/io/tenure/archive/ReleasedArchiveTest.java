package io.tenure.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.archive.bucket.Bucket;
import io.tenure.archive.files.Archive;
import io.tenure.cli.data.Erased;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * What each release archived: four players, a base, a letter, an atomic write, and Cy's erasure.
 * With 0.4.1, Dee also moves to another cluster.
 */
class ReleasedArchiveTest {
  private static final Path FIXTURES = Path.of("src/test/resources/released-data");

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
