package io.tenure.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.archive.files.Archive;
import io.tenure.archive.files.Base;
import io.tenure.archive.files.Bases;
import io.tenure.archive.files.Change;
import io.tenure.archive.files.Coverage;
import io.tenure.archive.files.Gap;
import io.tenure.archive.files.Series;
import io.tenure.archive.files.Upkeep;
import io.tenure.cli.data.BackupFolder;
import io.tenure.core.wire.FeedChange;
import io.tenure.core.wire.FeedEntry;
import io.tenure.core.wire.Stamp;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Files that are made up, for the orders and gaps that real hosts seldom give. */
class ArchiveTest {
  private static final String CLASS = "inventory";

  @TempDir Path folder;
  private Archive archive;
  private final List<String> told = new ArrayList<>();
  private final Map<String, Long> batches = new HashMap<>();
  private Tail.Position cursor = Tail.Position.START;

  @BeforeEach
  void make() throws IOException {
    archive = Archive.openOrMake(folder.resolve("archive").toString(), "group");
  }

  @Test
  void aChangeAfterAMoveWaitsForThoseBeforeItAcrossARestart() throws IOException {
    store("b", 3000, ann(2, 2000, 1000));
    assertThat(tail()).isEmpty();
    store("a", 3000, ann(1, 1000, 0));
    assertThat(tail()).containsExactly("1", "2");
  }

  @Test
  void butNotForAClusterThatStaysBehindWhichIsNamed() throws IOException {
    store("a", 500);
    store("b", 3000, ann(2, 2000, 1000));
    store("b", 60_000);
    assertThat(tail()).containsExactly("gap in a from 500", "2");
  }

  @Test
  void mergedFilesGiveTheSameAndExpiredOnesAGap() throws IOException {
    for (int version = 1; version <= 41; version++) {
      store("a", version * 10L, ann(version, version * 10L - 5, 0));
      if (version == 20) {
        tail();
      }
    }
    new Upkeep(archive).tend(name("a"), 0);
    assertThat(archive.series(name("a")).pieces()).hasSize(10);
    assertThat(tail()).isEqualTo(IntStream.rangeClosed(1, 41).mapToObj(Integer::toString).toList());
    assertThat(archive.past(CLASS, "ann", 100, 200, true).changes()).hasSize(10);

    new Upkeep(archive).tend(name("a"), 400);
    told.clear();
    cursor = Tail.Position.START;
    assertThat(tail()).containsExactly("gap in a from 0", "40", "41");
  }

  @Test
  void aMomentIsRefusedPastAGapOrPastAnyClustersFeed() throws IOException {
    var manifest =
        new BackupFolder.Manifest(
            1,
            null,
            Instant.ofEpochMilli(10).toString(),
            1,
            0,
            List.of("a", "b"),
            Map.of(),
            0,
            List.of(),
            new BackupFolder.Losses(0, List.of()),
            null,
            false,
            null,
            null,
            null,
            null);
    new Bases(archive).seal(new Base(5, manifest, Map.of(), 1, Map.of(CLASS, 0), null));
    store("a", 3000, ann(1, 1000, 0), ann(2, 2000, 1000));
    assertThatThrownBy(() -> moment(1500)).hasMessageContaining("changes in b may be missing");
    store("b", 1800);
    archive.append(name("b"), 2, List.of(), coverage(3000, List.of(new Gap("b", 1800, 1900, 2))));
    assertThatThrownBy(() -> moment(2500)).hasMessageContaining("changes in b may be missing");
    moment(1500).build(folder);
    assertThat(folder.resolve("inventory,a.jsonl"))
        .content()
        .contains("\"version\":1,")
        .hasLineCount(1);
  }

  @Test
  void aDamagedFileIsNamed() throws IOException {
    store("a", 3000, ann(1, 1000, 0));
    Path file =
        folder
            .resolve("archive")
            .resolve(archive.series(name("a")).pieces().getFirst().item().name());
    byte[] bytes = Files.readAllBytes(file);
    bytes[new String(bytes, StandardCharsets.ISO_8859_1).indexOf("ann")] ^= 1;
    Files.write(file, bytes);
    assertThatThrownBy(this::tail).hasMessageContaining("parquet is damaged");
  }

  private Moment moment(long atMs) throws IOException {
    return new Moment(archive, Instant.ofEpochMilli(atMs));
  }

  /** A new reader goes on from the last one's cursor. */
  private List<String> tail() throws IOException {
    var tail =
        new Tail(
            archive,
            CLASS,
            cursor,
            change -> told.add(new String(change.state(), UTF_8)),
            gap -> told.add("gap in " + gap.cluster() + " from " + gap.fromMs()));
    tail.catchUp(() -> cursor = tail.cursor());
    return told;
  }

  /** Any change before it was made in cluster a. */
  private static FeedChange ann(int version, long timeMs, long previousMs) {
    var entry =
        FeedEntry.newBuilder()
            .setGeneration(version)
            .setTimeMs(timeMs)
            .setPreviousMs(previousMs)
            .setPreviousSeat(previousMs == 0 ? 0 : 1);
    return FeedChange.newBuilder()
        .setId("ann")
        .setVersion(version)
        .setState(ByteString.copyFromUtf8(Integer.toString(version)))
        .setStamp(Stamp.newBuilder().setEntry(entry))
        .build();
  }

  private void store(String cluster, long throughMs, FeedChange... changes) throws IOException {
    long batch = batches.merge(cluster, 1L, Long::sum);
    List<Change> rows =
        Stream.of(changes).map(each -> Change.of(each, cluster, List.of("a", "b"), batch)).toList();
    assertThat(archive.append(name(cluster), batch, rows, coverage(throughMs, List.of()))).isTrue();
  }

  private static Coverage coverage(long throughMs, List<Gap> gaps) {
    return new Coverage(
        throughMs,
        throughMs,
        false,
        0,
        List.of("a", "b"),
        gaps,
        Map.of("a", 0L, "b", 0L),
        Map.of(1, 0L),
        Map.of(),
        Map.of(),
        Map.of(),
        null,
        null,
        List.of());
  }

  private static Series.Name name(String cluster) {
    return new Series.Name(CLASS, cluster, 1, 1);
  }
}
