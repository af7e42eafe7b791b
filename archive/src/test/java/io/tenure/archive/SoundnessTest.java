package io.tenure.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.archive.bucket.Bucket;
import io.tenure.archive.files.Archive;
import io.tenure.archive.files.Base;
import io.tenure.archive.files.Bases;
import io.tenure.archive.files.Change;
import io.tenure.archive.files.Coverage;
import io.tenure.archive.files.Series;
import io.tenure.archive.files.Upkeep;
import io.tenure.cli.data.Visit;
import io.tenure.core.wire.FeedChange;
import io.tenure.core.wire.Stamp;
import io.tenure.host.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Made-up files that are damaged, stalled, split or erased from. */
class SoundnessTest {
  private static final String CLASS = "inventory";
  private static final Series.Name A = new Series.Name(CLASS, "a", 1, 1);
  private static final Series.Name HALF_OF_A = new Series.Name(CLASS, "a", 1, 2);
  private static final Series.Name B = new Series.Name(CLASS, "b", 1, 1);
  private static final List<String> SEATS = List.of("a", "b");

  private final Path folder;
  private final Archive archive;

  SoundnessTest(@TempDir Path folder) throws IOException {
    this.folder = folder;
    archive = Archive.openOrMake(folder.resolve("archive").toString(), "group");
  }

  @Test
  void aFlippedBitInAnyByteIsRefusedOrChangesNothing() throws IOException {
    store(A, 3000, ann(1, 1000, 0), ann(2, 1100, 1000), ann(3, 1200, 1100));
    Path place = folder.resolve("archive");
    Bucket.Item item = archive.series(A).pieces().getFirst().item();
    byte[] sound = Files.readAllBytes(place.resolve(item.name()));
    String whole = Json.TOLERANT.writeValueAsString(archive.past(CLASS, "ann", 0, 9000, true));
    for (int at = 0; at < sound.length; at++) {
      byte[] bytes = sound.clone();
      bytes[at] ^= 2;
      Files.write(place.resolve(item.name()), bytes);
      try {
        assertThat(Json.TOLERANT.writeValueAsString(archive.past(CLASS, "ann", 0, 9000, true)))
            .as("byte %d", at)
            .isEqualTo(whole);
      } catch (IOException refused) {
        // As good as the right answer.
      }
    }
  }

  @Test
  void aDamagedBaseIsRefused() throws IOException {
    Base released = new Bases(ReleasedArchiveTest.unpack(folder.resolve("old"))).all().getFirst();
    new Bases(archive).seal(released);
    assertThat(new Bases(archive).all()).hasSize(1);
    Path file = folder.resolve("archive/bases/" + released.beganMs() + "/base.json");
    Files.writeString(file, Files.readString(file).replace("inventory", "inventorx"));
    assertThatThrownBy(() -> new Bases(archive).all()).hasMessageContaining("is damaged");
  }

  @Test
  void anArchiveThatIsBehindAsAWholeTellsOfAGap() throws IOException {
    store(A, 3000);
    store(B, 3000);
    assertThat(tail(40_000)).containsExactly("gap in a from 3000", "gap in b from 3000");
    assertThat(archive.past(CLASS, "ann", 4000, 5000, false).gaps()).hasSize(2);
    assertThat(archive.past(CLASS, "ann", 1000, 2000, false).gaps()).isEmpty();
  }

  @Test
  void changesStayInOrderWhenThePartsChangeAndChangeBack() throws IOException {
    store(A, 1500, ann(1, 1000, 0));
    store(A, 2500, ann(2, 2000, 1000));
    store(HALF_OF_A, 2500, ann(3, 3000, 2000));
    store(HALF_OF_A, 4500, ann(4, 4000, 3000));
    store(A, 5500, ann(5, 5000, 4000));
    assertThat(tail(0)).containsExactly("1", "2", "3", "4", "5");
  }

  @Test
  void aNewPartGoesOnFromTheTimeAndEraOfTheOldOnes() throws IOException {
    store(A, 2500);
    Coverage start = archive.timeline(archive.series(CLASS)).startOf(HALF_OF_A);
    assertThat(start.era()).isZero();
    assertThat(start.throughMs()).isEqualTo(2500);
  }

  @Test
  void aRestoreWaitsForTheSavesThatItUndidElsewhere() throws IOException {
    FeedChange.Builder restored = ann(2, 2000, 0).toBuilder();
    restored.getStampBuilder().setCause(Stamp.Cause.RESTORE);
    store(A, 3000, restored.build());
    store(B, 3000, ann(1, 1000, 0));
    assertThat(tail(0)).containsExactly("1", "2");
  }

  @Test
  void aBatchThatAnErasureRewroteIsStillTaken() throws IOException {
    store(A, 3000, ann(1, 1000, 0));
    archive.noteErased(CLASS, "ann", new Visit.Reach(1, 0));
    new Upkeep(archive).scrub(CLASS, List.of("ann"));
    assertThat(archive.append(A, 1, List.of(), Coverage.NOTHING)).isFalse();
    assertThat(archive.series(A).covered()).isEmpty();
  }

  @Test
  void anErasureAppliesToTheBasesBeforeItWhateverTheClocksSay() throws IOException {
    Change before = archive.erasures().placeAfter(CLASS, inBase(Long.MAX_VALUE));
    archive.noteErased(CLASS, "ann", new Visit.Reach(1, 0));
    Change after = archive.erasures().placeAfter(CLASS, inBase(1));
    assertThat(archive.erasures().hide(CLASS, before)).isTrue();
    assertThat(archive.erasures().hide(CLASS, after)).isFalse();
    archive.noteErased(CLASS, "ann", new Visit.Reach(2, 0));
    assertThat(archive.erasures().hide(CLASS, after)).isTrue();
  }

  private static Change inBase(long timeMs) {
    return Change.of(ann(0, timeMs, 0), "a", List.of(), 0);
  }

  private List<String> tail(long nowMs) throws IOException {
    var lines = new ArrayList<String>();
    new Tail(
            archive,
            CLASS,
            Map.of(),
            row -> lines.add(Long.toString(row.version())),
            gap -> lines.add("gap in %s from %d".formatted(gap.cluster(), gap.fromMs())))
        .at(nowMs)
        .catchUp(() -> {});
    return lines;
  }

  private static FeedChange ann(int version, long timeMs, long previousMs) {
    FeedChange.Builder change = FeedChange.newBuilder().setId("ann").setVersion(version);
    change
        .getStampBuilder()
        .getEntryBuilder()
        .setPreviousSeat(Long.signum(previousMs))
        .setPreviousMs(previousMs)
        .setTimeMs(timeMs)
        .setGeneration(version);
    return change.build();
  }

  private void store(Series.Name name, long throughMs, FeedChange... changes) throws IOException {
    long batch = archive.series(name).lastBatch() + 1;
    archive.append(
        name,
        batch,
        Stream.of(changes).map(each -> Change.of(each, name.cluster(), SEATS, batch)).toList(),
        new Coverage(0, throughMs, false, 0, SEATS, List.of(), Map.of("a", 0L, "b", 0L), Map.of()));
  }
}
