package io.tenure.archive;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.archive.bucket.Bucket;
import io.tenure.archive.files.Archive;
import io.tenure.archive.files.Base;
import io.tenure.archive.files.Bases;
import io.tenure.archive.files.Change;
import io.tenure.archive.files.Coverage;
import io.tenure.archive.files.Gap;
import io.tenure.archive.files.LastStates;
import io.tenure.archive.files.LostDeletions;
import io.tenure.archive.files.Series;
import io.tenure.archive.files.Skew;
import io.tenure.archive.files.UnsentLetters;
import io.tenure.archive.files.Upkeep;
import io.tenure.cli.Main;
import io.tenure.cli.data.BackupFolder;
import io.tenure.cli.data.ClassSize;
import io.tenure.cli.data.Visit;
import io.tenure.core.record.Epochs;
import io.tenure.core.wire.CutRecord;
import io.tenure.core.wire.Envelope;
import io.tenure.core.wire.FeedChange;
import io.tenure.core.wire.SavedObject;
import io.tenure.core.wire.Stamp;
import io.tenure.host.json.Json;
import io.tenure.protocol.Requests;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/**
 * Made-up files that are damaged, stalled, split or erased from. Like those of 0.4.1, they have no
 * barriers.
 */
class SoundnessTest {
  private static final String CLASS = "inventory";
  private static final Series.Name A = new Series.Name(CLASS, "a", 1, 1);
  private static final Series.Name HALF_OF_A = new Series.Name(CLASS, "a", 1, 2);
  private static final Series.Name B = new Series.Name(CLASS, "b", 1, 1);
  private static final LostDeletions.Tombstones NO_TOMBSTONES = (_, _) -> 0;
  private static final long HOUR_MS = 3_600_000;
  private static final long FAR_MS = 1L << 50;
  private static final List<String> SEATS = List.of("a", "b");

  private final Path folder;
  private final Archive archive;
  private List<String> joined = SEATS;
  private List<Gap> gaps = List.of();
  private Map<String, Coverage.Seat> seats = Map.of();
  private List<Skew> skews = List.of();
  private Map<Long, Long> run = Map.of(1L, 11L);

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
  void positionsOutlastTheFilesOfAnOlderArchiver() throws IOException {
    store(A, 2500);
    archive.append(A, 2, List.of(), Coverage.NOTHING);
    assertThat(archive.positions(archive.series(A))).isEqualTo(Map.of(7L, 1L));
  }

  @Test
  void theDeletionOfAMintedObjectOutlastsItsLaterErasure() throws IOException {
    FeedChange.Builder deleted = ann(2, 2000, 1000).toBuilder();
    deleted.getStampBuilder().getEntryBuilder().setDeleted(true);
    store(A, 3000, ann(1, 1000, 0), deleted.build());
    archive.noteErased(CLASS, "ann", new Visit.Reach(Epochs.generationOf(Long.MAX_VALUE), 0));
    new Upkeep(archive).scrub(CLASS, List.of("ann"));
    assertThat(tail(0)).containsExactly("2");
  }

  @Test
  void aChangeAfterAMoveWithinAGapWaitsForThoseBeforeTheGap() throws IOException {
    gaps = List.of(new Gap("a", 1500, 2500, 1));
    store(A, 4000, ann(3, 3000, 2000));
    gaps = List.of();
    store(B, 4000, ann(1, 1000, 0));
    assertThat(tail(0)).containsExactly("gap in a from 1500", "1", "3");
  }

  @Test
  void newPartsDoNotVouchForOldOnesThatAreUnread() throws IOException {
    store(A, 500);
    store(A, 3000, ann(1, 1000, 0));
    store(HALF_OF_A, 5000);
    store(new Series.Name(CLASS, "a", 2, 2), 5000);
    store(B, 5000, ann(2, 2000, 1000));
    assertThat(tail(0)).containsExactly("1", "2");
  }

  @Test
  void changesStayInOrderAfterTheClocksAreSetBack() throws IOException {
    store(A, 20_000, ann(1, 19_000, 0));
    store(B, 20_000);
    store(A, 20_000, afterOneInB(ann(3, 13_000, 12_000)));
    store(A, 20_000, afterOneInB(ann(5, 15_000, 14_000)));
    store(B, 20_000, ann(2, 12_000, 19_000));
    store(B, 20_000, ann(4, 14_000, 13_000));
    assertThat(tail(0)).containsExactly("1", "2", "3", "4", "5");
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
  void aNewStartAfterALossWaitsForTheSavesThatWereLost() throws IOException {
    FeedChange.Builder anew = ann(2, 2000, 0).toBuilder();
    anew.getStampBuilder().getEntryBuilder().setGeneration(Epochs.generationOfEra(1));
    store(A, 3000, anew.build());
    store(B, 3000, ann(1, 1000, 0));
    assertThat(tail(0)).containsExactly("1", "2");
  }

  @Test
  void soDoesASaveThatGoesOnFromAnOlderState() throws IOException {
    FeedChange.Builder onward = ann(3, 3000, 1000).toBuilder();
    onward.getStampBuilder().getEntryBuilder().setGeneration(Epochs.generationOfEra(1) + 1);
    store(A, 1500, ann(1, 1000, 0));
    store(A, 4000, ann(2, 2000, 1000));
    store(B, 4000, onward.build());
    assertThat(tail(0)).containsExactly("1", "2", "3");
  }

  @Test
  void aBatchThatAnErasureRewroteIsStillTaken() throws IOException {
    store(A, 3000, ann(1, 1000, 0));
    archive.noteErased(CLASS, "ann", new Visit.Reach(1, 0));
    new Upkeep(archive).scrub(CLASS, List.of("ann"));
    assertThat(archive.append(A, 1, List.of(), Coverage.NOTHING)).isFalse();
    assertThat(archive.series(A).covered()).isEmpty();
    assertThat(archive.positions(archive.series(A))).isEqualTo(Map.of(7L, 1L));
  }

  @Test
  void anErasureAppliesToTheBasesBeforeItWhateverTheClocksSay() throws IOException {
    Change before = Change.inBase(atCut(ann(1, 0, 0)), "a", Long.MAX_VALUE);
    archive.noteErased(CLASS, "ann", new Visit.Reach(1, 0));
    Change after = Change.inBase(atCut(ann(2, 0, 0)), "a", 1);
    assertThat(archive.erasures().hide(CLASS, before)).isTrue();
    assertThat(archive.erasures().hide(CLASS, after)).isFalse();
    archive.noteErased(CLASS, "ann", new Visit.Reach(2, 0));
    assertThat(archive.erasures().hide(CLASS, after)).isTrue();
  }

  @Test
  void aBatchThatWasPulledBeforeAnErasureIsStoredWithoutItsStates() throws IOException {
    store(A, 500);
    Archive elsewhere = Archive.open(folder.resolve("archive").toString());
    elsewhere.noteErased(CLASS, "ann", new Visit.Reach(1, 0));
    new Upkeep(elsewhere).scrub(CLASS, List.of("ann"));
    store(A, 3000, ann(1, 1000, 0));
    assertThat(archive.read(archive.series(A).pieces().getLast().item(), null, true).next())
        .isNull();
  }

  @Test
  void theEndOfAClustersFirstStayIsNotTheEndOfItsSecond() throws IOException {
    joined = List.of("a");
    seats = Map.of("b", new Coverage.Seat(2, 0));
    store(B, 3000);
    store(A, 50_000);
    assertThat(tail(0)).isEmpty();
    seats = Map.of("b", new Coverage.Seat(3, 2));
    store(A, 60_000);
    assertThat(tail(0)).containsExactly("gap in b from 3000");
  }

  @Test
  void anOlderArchiversEndCountsIfTheClusterHasHadOneSeat() throws IOException {
    seats = Map.of("a", new Coverage.Seat(1, 1), "b", new Coverage.Seat(2, 1));
    store(A, 2000);
    joined = List.of("a");
    store(A, 50_000);
    seats = Map.of();
    store(B, 3000);
    assertThat(tail(0)).isEmpty();
    seats = Map.of("a", new Coverage.Seat(1, 3), "b", new Coverage.Seat(3, 3));
    store(A, 60_000);
    assertThat(tail(0)).containsExactly("gap in b from 3000");
  }

  @Test
  @ExpectedToFail(
      value = "old-archiver-never-ends-retired: its end does not say which stay it is of",
      withExceptions = AssertionError.class)
  void orTwo() throws IOException {
    seats = Map.of("a", new Coverage.Seat(1, 1), "b", new Coverage.Seat(3, 1));
    store(A, 2000);
    joined = List.of("a");
    store(A, 50_000);
    seats = Map.of();
    store(B, 3000);
    assertThat(tail(0)).isEmpty();
  }

  @Test
  void aChangeWaitsForAClusterThatHadEndedAndJoinedAgain() throws IOException {
    joined = List.of("b");
    store(B, 400);
    store(A, 500);
    joined = SEATS;
    store(B, 3000, ann(2, 2000, 1000));
    store(A, 3000, ann(1, 1000, 0));
    assertThat(tail(0)).containsExactly("1", "2");
  }

  @Test
  void aLastStateThatOnlyABaseFoundFollowsTheGapUnlessALaterOneHasCome() throws IOException {
    store(A, 1500, ann(1, 1000, 0));
    store(B, 1500);
    BaseWriter base = afterAGap(Map.of());
    base.writer(CLASS, "b").appendRecords(List.of(atCut(ann(2, 2000, 1000))));
    base.seal(cutAt(0));
    assertThat(tail(0)).containsExactly("1");
    store(A, 3000);
    store(B, 3000);
    assertThat(tail(0)).containsExactly("1", "2");
    assertThat(archive.past(CLASS, "ann", 0, 9000, false).changes()).hasSize(2);
    assertThat(printed(cursorIn(printed("").getLast()))).isEmpty();
    store(B, 5000, ann(3, 4000, 2000));
    assertThat(tail(0)).containsExactly("1", "3");
  }

  @Test
  void anObjectThatWentDuringAGapIsToldAsDeleted() throws IOException {
    new Bases(archive).seal(new Base(1, cutAt(-1), Map.of(), 1, Map.of(), null));
    store(A, FAR_MS, ann(1, 1000, 0), ann(1, 1000, 0).toBuilder().setId("~group-1-1").build());
    store(B, FAR_MS);
    afterAGap(Map.of()).seal(cutAt(0));
    LostDeletions.addOwed(archive, NO_TOMBSTONES);
    assertThat(printed(""))
        .extracting(line -> line.get("id").asString() + " " + line.get("kind").asString())
        .containsExactly("ann write", "~group-1-1 write", "ann delete", "~group-1-1 delete");
  }

  @Test
  void soItIsIfAnOlderArchiversBaseWasTheLastToHaveIt() throws IOException {
    FeedChange minted = ann(0, 0, 0).toBuilder().setId("~group-1-1").build();
    var bases = new Bases(archive);
    bases.addRun(
        1,
        CLASS,
        0,
        Stream.of(ann(0, 0, 0), minted).map(each -> Change.inBase(atCut(each), "a", 1)).toList());
    bases.seal(new Base(1, cutAt(0), Map.of(A.toString(), 1L), 1, Map.of(CLASS, 1), null));
    store(A, FAR_MS, ann(2, 1000, 0), ann(2, 1000, 0).toBuilder().setId(minted.getId()).build());
    store(B, FAR_MS);
    afterAGap(Map.of(A.toString(), 1L)).seal(cutAt(0));
    LostDeletions.addOwed(archive, NO_TOMBSTONES);
    assertThat(printed(""))
        .extracting(line -> line.get("id").asString() + " " + line.get("kind").asString())
        .containsExactly("ann write", "~group-1-1 write", "ann delete", "~group-1-1 delete");
  }

  @Test
  void aDeletionInAGapIsOrderedAfterItsNamesExpiredChanges() throws IOException {
    var bases = new Bases(archive);
    bases.addRun(1, CLASS, 0, List.of(Change.inBase(atCut(ann(0, 0, 0)), "a", 1)));
    bases.seal(new Base(1, cutAt(0), Map.of(A.toString(), 1L), 1, Map.of(CLASS, 1), null));
    store(A, 1200, ann(2, 1000, 0));
    store(A, FAR_MS);
    store(B, FAR_MS);
    String handled = printed("").getFirst().get("order").asString();
    Files.delete(fileOf(archive.series(A).pieces().getFirst()));
    afterAGap(Map.of(A.toString(), 2L)).seal(cutAt(0));

    LostDeletions.addOwed(archive, (_, id) -> id.equals("ann") ? 3 : 0);

    assertThat(printed(""))
        .singleElement()
        .extracting(line -> line.get("order").asString())
        .matches(order -> order.compareTo(handled) > 0);
  }

  @Test
  void theSeatAndNoClockTellsTheStaysOfAClusterThatJoinsAgainAfterABase() throws IOException {
    seats = Map.of("b", new Coverage.Seat(3, 1));
    base(HOUR_MS, Set.of("b"), ann(2, 2000, 0), bob(1, 1000, 0));
    store(A, FAR_MS);
    store(
        B,
        FAR_MS,
        atSeat(2, outsideTheCut(ann(1, HOUR_MS + 1, 0))),
        atSeat(3, outsideTheCut(bob(2, 2000, 1000))));

    assertThat(moment(2 * HOUR_MS, 0)).containsExactlyInAnyOrder("ann 2", "bob 2");
  }

  @Test
  void aMomentNamesTheReceiversOfLettersThatWereWaitingInAnErasedObject() throws IOException {
    base(500, Set.of(), bob(1, 100, 0));
    store(A, FAR_MS, sending(ann(1, 1000, 0)), ann(2, 2000, 1000));
    store(B, FAR_MS);

    new UnsentLetters(archive).note(CLASS, "ann", 9000);
    archive.noteErased(CLASS, "ann", new Visit.Reach(2, 0));
    new Upkeep(archive).scrub(CLASS, List.of("ann"));

    assertThat(List.of(unreachedAt(900), unreachedAt(1500), unreachedAt(2100)))
        .containsExactly(List.of(), List.of("inventory/bob"), List.of());
  }

  private List<String> unreachedAt(long atMs) throws IOException {
    Path dir = Files.createDirectory(folder.resolve("at-" + atMs));
    var built = new Moment(archive, Instant.ofEpochMilli(atMs)).build(dir);
    return requireNonNull(requireNonNull(built.manifest().moment()).unreached());
  }

  private static FeedChange atSeat(int seat, FeedChange change) {
    FeedChange.Builder moved = change.toBuilder();
    moved.getStampBuilder().getEntryBuilder().setSeat(seat);
    return moved.build();
  }

  @Test
  void aDeletionInAGapIsToldThoughTheArchiverDiedBeforeStoringIt() throws IOException {
    var bases = new Bases(archive);
    bases.seal(new Base(1, cutAt(-1), Map.of(), 1, Map.of(), null));
    store(A, 1500, ann(1, 1000, 0));
    store(B, FAR_MS);
    gaps = List.of(new Gap("a", 1500, 2500, 2));
    store(A, FAR_MS);
    Map<String, Long> batches = Map.of(A.toString(), 2L);

    Path obstacle = Files.createFile(folder.resolve("archive/changes/inventory/,last"));
    afterAGap(batches).seal(cutAt(0));
    assertThatThrownBy(() -> LostDeletions.addOwed(archive, NO_TOMBSTONES))
        .isInstanceOf(FileAlreadyExistsException.class);
    Files.delete(obstacle);
    LostDeletions.addOwed(Archive.open(folder.resolve("archive").toString()), NO_TOMBSTONES);
    LostDeletions.addOwed(archive, NO_TOMBSTONES);

    assertThat(new LastStates(archive, CLASS).files()).hasSize(1);
    assertThat(printed(""))
        .extracting(line -> line.get("kind").asString())
        .containsExactly("write", "delete");
  }

  @Test
  void andThoughTheSearchForAnEarlierGapsDeletionsFails() throws IOException {
    var bases = new Bases(archive);
    base(1, Set.of(), bob(1, 0, 0));
    new LostDeletions(archive, bases.all().getFirst(), CLASS).oweSince(0);
    Files.writeString(folder.resolve("archive/bases/1/inventory/0.0.parquet"), "torn");
    base(2, Set.of(), ann(1, 0, 0));
    store(A, FAR_MS, ann(1, 1000, 0));
    store(B, FAR_MS);
    afterAGap(Map.of()).seal(cutAt(0));

    assertThatThrownBy(() -> LostDeletions.addOwed(archive, NO_TOMBSTONES))
        .hasMessageContaining("is damaged");

    assertThat(printed(""))
        .extracting(line -> line.get("kind").asString())
        .containsExactly("write", "delete");
  }

  @Test
  void aLetterToAnErasedObjectSetsNobodyBackWhateverTheClocksSay() throws IOException {
    // The clock of the one who erases is an hour behind all others.
    long cutMs = System.currentTimeMillis() + HOUR_MS;
    base(cutMs, Set.of(), ann(1, 1000, 0), bob(1, 1000, 0));
    store(A, FAR_MS, booking(bob(1, cutMs + 1000, 1000)), sending(ann(2, cutMs + 2000, 1000)));
    store(B, FAR_MS);
    archive.noteErased(CLASS, "bob", new Visit.Reach(1, 0));

    assertThat(moment(cutMs + 3000, 0)).containsExactly("ann 2");
  }

  @Test
  void aLetterToTheNextObjectOfThatNameIsNotSplitByItsHostsClock() throws IOException {
    base(2000, Set.of(), ann(1, 1000, 0), bob(1, 1000, 0));
    archive.noteErased(CLASS, "bob", new Visit.Reach(1, 0));
    store(A, FAR_MS, bob(2, 3000, 0), sending(ann(2, 4000, 1000)));
    store(B, HOUR_MS);
    store(B, FAR_MS, booking(bob(3, HOUR_MS + 3500, 3000)));

    assertThat(moment(5000, 1)).containsExactlyInAnyOrder("ann 1", "bob 2");
  }

  @Test
  void aMomentPassesOverABaseThatLacksAFile() throws IOException {
    base(2000, Set.of(), ann(1, 1000, 0));
    base(3000, Set.of(), ann(1, 1000, 0));
    store(A, FAR_MS, ann(2, 4000, 1000));
    store(B, FAR_MS);
    Files.delete(folder.resolve("archive/bases/3000/inventory/0.0.parquet"));

    assertThat(moment(5000, 0)).containsExactly("ann 2");
  }

  @Test
  void aDecisionInABaseWaitsForNoPartThatARestoreHadReplaced() {
    Envelope.Builder envelope = Envelope.newBuilder();
    envelope.getDecidedBuilder().setTicket(5).addOthers(Requests.name(CLASS, "bob"));
    Envelope decided = envelope.build();
    envelope.getDecidedBuilder().setAllSure(true);
    var causes = new Causes(_ -> false);
    causes.add(Requests.name(CLASS, "ann"), 0, Envelope.getDefaultInstance(), decided, false);
    causes.add(Requests.name(CLASS, "ann"), 1, decided, envelope.build(), false);

    assertThat(causes.settle()).as("objects set back").isZero();
  }

  @Test
  void aClusterThatJoinsAfterABaseIsInItsMomentsThoughItsClockIsBehind() throws IOException {
    base(HOUR_MS, Set.of(), ann(1, 1000, 0));
    store(A, FAR_MS);
    store(B, FAR_MS, outsideTheCut(ann(2, 2000, 1000)));

    assertThat(moment(2 * HOUR_MS, 0)).containsExactly("ann 2");
  }

  @Test
  void andOneThatHadLeftIsNotThoughItsClockWasAhead() throws IOException {
    seats = Map.of("b", new Coverage.Seat(2, 0));
    base(3000, Set.of("b"), ann(2, 2000, 0));
    store(A, FAR_MS);
    store(B, FAR_MS, outsideTheCut(ann(1, HOUR_MS, 0)));

    assertThat(moment(2 * HOUR_MS, 0)).containsExactly("ann 2");
  }

  @Test
  void aMomentIsRefusedIfTheClocksDifferedByOverATenthOfASecond() throws IOException {
    base(2000, Set.of(), ann(1, 1000, 0), bob(1, 1000, 0));
    // Ann is saved at 3000 by a host whose clock is 2 s ahead, and then Bob.
    skews = List.of(new Skew(2000, 6000, 2000, true, 1), new Skew(6000, FAR_MS, 100, true, 1));
    store(A, FAR_MS, ann(2, 5000, 1000));
    store(B, FAR_MS, bob(2, 3500, 1000));

    assertThat(build(1, 4000, "")).contains("differed by 2000 ms", "--by-clock");
    assertThat(build(0, 4000, " --by-clock")).contains("differed by 2000 ms", "2 objects");
    assertThat(build(0, 9000, "")).contains("differed by 100 ms", "2 objects");
  }

  /** The limit: in another run, with the same calls, Bob's save would not follow from Ann's. */
  @Test
  void aMomentCanSplitSavesThatAreCloserThanTheClocks() throws IOException {
    base(2000, Set.of(), ann(1, 1000, 0), bob(1, 1000, 0));
    // Ann is saved at 3950 by a host whose clock is 80 ms ahead, and then Bob.
    skews = List.of(new Skew(2000, FAR_MS, 80, true, 1));
    store(A, FAR_MS, ann(2, 4030, 1000));
    store(B, FAR_MS, bob(2, 3990, 1000));

    assertThat(build(0, 4000, "")).contains("differed by 80 ms");
    assertThat(moment(4000, 0)).containsExactlyInAnyOrder("ann 1", "bob 2");
  }

  @Test
  void aMomentSaysSoIfNobodyComparedTheClocks() throws IOException {
    base(2000, Set.of(), ann(1, 1000, 0));
    store(A, FAR_MS);
    store(B, FAR_MS);

    assertThat(build(0, 4000, "")).contains("is not known");
  }

  @Test
  void aCursorFileIsRefusedOnAPipeWithTheCursorThatItHas() throws Exception {
    store(A, FAR_MS, ann(1, 1000, 0));
    store(B, FAR_MS);
    Path lines = folder.resolve("lines");
    assertThat(tailWithCursorFile(Redirect.to(lines.toFile())).waitFor()).isZero();
    assertThat(lines).content().hasLineCount(1);
    store(A, FAR_MS, ann(2, 2000, 1000));

    Process piped = tailWithCursorFile(Redirect.PIPE);
    assertThat(piped.getInputStream()).isEmpty();
    String refusal = piped.errorReader().readAllAsString().strip();
    assertThat(piped.waitFor()).isEqualTo(2);

    assertThat(printed(refusal.replaceFirst("(?s).*--after ", "")))
        .extracting(line -> line.get("version").asInt())
        .containsExactly(2);
    assertThat(tailWithCursorFile(Redirect.to(lines.toFile())).waitFor()).isZero();
    assertThat(lines).content().hasLineCount(1).contains("\"version\":2");
  }

  @Test
  void aConsumerGoesOnFromTheLastLineThatItHandled() throws IOException {
    store(A, FAR_MS, ann(1, 1000, 0));
    store(A, FAR_MS, ann(2, 2000, 1000));
    assertThat(printed(cursorIn(printed("").getFirst())))
        .extracting(line -> line.get("version").asInt())
        .containsExactly(2);
    assertThat(HistoryTest.run(2, tailAfter("!"))).contains("not a cursor");
  }

  @Test
  void aCursorGoesBackWithAnArchiveThatWasPutBack() throws IOException {
    store(A, FAR_MS, ann(1, 1000, 0));
    store(A, FAR_MS, ann(2, 2000, 1000));
    String cursor = cursorIn(printed("").getLast());
    Files.delete(fileOf(archive.series(A).pieces().getLast()));
    run = Map.of(2L, 12L);
    store(A, FAR_MS, ann(3, 3000, 2000));
    assertThat(printed(cursor)).extracting(line -> line.get("version").asInt()).containsExactly(3);
  }

  @Test
  void aDamagedFooterStopsOnlyThoseWhoNeedItsFile() throws IOException {
    store(A, FAR_MS, ann(1, 1000, 0));
    String cursor = cursorIn(printed("").getLast());
    store(A, FAR_MS, ann(2, 2000, 1000));
    Files.writeString(fileOf(archive.series(A).pieces().getFirst()), "torn");
    assertThat(printed(cursor)).hasSize(1);
    assertThat(archive.timeline(archive.series(CLASS)).of(A).gaps()).hasSize(1);
    assertThatThrownBy(() -> tail(0))
        .hasMessageContaining("is damaged")
        .hasMessageContaining("delete it");
  }

  private String build(int status, long atMs, String options) throws IOException {
    return HistoryTest.run(
        status,
        "history build --archive %s --at %s %s%s"
            .formatted(
                folder.resolve("archive"),
                Instant.ofEpochMilli(atMs),
                Files.createTempDirectory(folder, "built"),
                options));
  }

  private Process tailWithCursorFile(Redirect output) throws IOException {
    var command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
    command.addAll(
        List.of((tailAfter("") + " --cursor " + folder.resolve("cursor")).split(" ", -1)));
    return new ProcessBuilder(command).redirectOutput(output).start();
  }

  private BaseWriter afterAGap(Map<String, Long> batches) {
    Map<Long, List<Gap>> gap = Map.of(0L, List.of(new Gap("a", 1500, 2500, 2)));
    return new BaseWriter(archive, batches, Set.of(), 1, gap, () -> {});
  }

  private void base(long cutMs, Set<String> owing, FeedChange... objects) throws IOException {
    String json =
        """
        {"taken": "%s", "clusters": ["a"], "classes": {"inventory": {"replicas": 1, "survive": "rack"}},
         "parts": [], "losses": {"ids": []}, "feeds": {"0": -1}, "seats": 2}
        """
            .formatted(Instant.ofEpochMilli(cutMs));
    BackupFolder.Manifest cut = Json.TOLERANT.readValue(json, BackupFolder.Manifest.class);
    var bases = new Bases(archive);
    bases.addRun(
        cutMs,
        CLASS,
        0,
        Stream.of(objects).map(each -> Change.inBase(atCut(each), "a", cutMs)).toList());
    bases.seal(new Base(cutMs, cut, Map.of(), 1, Map.of(CLASS, 1), owing));
  }

  /** Each object's id and version, if just so many objects are set back. */
  private List<String> moment(long atMs, int setBack) throws IOException {
    Path dir = Files.createDirectory(folder.resolve("moment"));
    var objects = new ArrayList<String>();
    Moment.Built built = new Moment(archive, Instant.ofEpochMilli(atMs)).build(dir);
    assertThat(built.setBack()).as("objects set back").isEqualTo(setBack);
    for (ClassSize part : built.manifest().parts()) {
      Files.readAllLines(dir.resolve(CLASS + "," + part.cluster() + ".jsonl")).stream()
          .map(Json.TOLERANT::readTree)
          .forEach(line -> objects.add(line.get("id").asString() + " " + line.get("version")));
    }
    return objects;
  }

  private static FeedChange bob(int version, long timeMs, long previousMs) {
    return ann(version, timeMs, previousMs).toBuilder().setId("bob").build();
  }

  private static FeedChange booking(FeedChange change) {
    Envelope.Builder booked = Envelope.newBuilder();
    booked.addBookingsBuilder().setTicket(5).getFromBuilder().setClassName(CLASS).setId("ann");
    return change.toBuilder().setEnvelope(booked.build().toByteString()).build();
  }

  private static FeedChange sending(FeedChange change) {
    Envelope.Builder sent = Envelope.newBuilder();
    sent.addOutboxBuilder().setTicket(5).getToBuilder().setClassName(CLASS).setId("bob");
    return change.toBuilder().setEnvelope(sent.build().toByteString()).build();
  }

  private static FeedChange outsideTheCut(FeedChange change) {
    FeedChange.Builder moved = change.toBuilder();
    moved.getStampBuilder().getEntryBuilder().getPositionBuilder().setFeed(9);
    return moved.build();
  }

  private static BackupFolder.Manifest cutAt(long serial) {
    String json =
        """
        {"taken": "1970-01-01T00:00:03Z", "classes": {"inventory": {"replicas": 1, "survive": "rack"}}, "feeds": {"0": %d}}
        """
            .formatted(serial);
    return Json.TOLERANT.readValue(json, BackupFolder.Manifest.class);
  }

  private Path fileOf(Series.Piece piece) {
    return folder.resolve("archive").resolve(piece.item().name());
  }

  private String tailAfter(String cursor) {
    return "history tail inventory --once --archive %s --after %s"
        .formatted(folder.resolve("archive"), cursor);
  }

  private List<JsonNode> printed(String cursor) {
    return HistoryTest.run(0, tailAfter(cursor))
        .lines()
        .map(Json.TOLERANT::readTree)
        .filter(line -> line.has("id"))
        .toList();
  }

  private static String cursorIn(JsonNode line) {
    return line.get("cursor").asString();
  }

  private static CutRecord atCut(FeedChange last) {
    return CutRecord.newBuilder()
        .setObject(SavedObject.newBuilder().setId(last.getId()).setVersion(last.getVersion()))
        .setGeneration(last.getStamp().getEntry().getGeneration())
        .setStamp(last.getStamp())
        .build();
  }

  private List<String> tail(long nowMs) throws IOException {
    var lines = new ArrayList<String>();
    tailInto(lines).at(nowMs).catchUp(() -> {});
    return lines;
  }

  private Tail tailInto(List<String> lines) {
    return new Tail(
        archive,
        CLASS,
        Tail.Position.START,
        row -> lines.add(Long.toString(row.version())),
        gap -> lines.add("gap in %s from %d".formatted(gap.cluster(), gap.fromMs())));
  }

  private static FeedChange afterOneInB(FeedChange change) {
    FeedChange.Builder moved = change.toBuilder();
    moved.getStampBuilder().getEntryBuilder().setPreviousSeat(2);
    return moved.build();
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
        new Coverage(
            0,
            throughMs,
            !joined.contains(name.cluster()),
            0,
            joined,
            gaps,
            Map.of("a", 0L, "b", 0L),
            Map.of(),
            seats,
            run,
            Map.of(7L, batch),
            null,
            null,
            skews));
  }
}
