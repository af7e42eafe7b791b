package io.tenure.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.archive.files.Archive;
import io.tenure.archive.files.Barrier;
import io.tenure.archive.files.Change;
import io.tenure.archive.files.Coverage;
import io.tenure.archive.files.Gap;
import io.tenure.archive.files.Series;
import io.tenure.archive.files.Upkeep;
import io.tenure.core.record.Epochs;
import io.tenure.core.wire.FeedChange;
import io.tenure.core.wire.FeedEntry;
import io.tenure.core.wire.Stamp;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Made-up clusters with wrong clocks, whose archivers store when a test says. */
class FeedOrderTest {
  private static final String CLASS = "inventory";
  private static final List<String> SEATS = List.of("a", "b", "c");
  private static final long HOUR_MS = 3_600_000;

  private final Archive archive;
  private final Cluster a = new Cluster(1);
  private final Cluster b = new Cluster(2);
  private final Cluster c = new Cluster(3);
  private final Map<String, FeedEntry> lastChanges = new HashMap<>();
  private final Set<String> lines = new LinkedHashSet<>();
  private Tail tail;
  private long nowMs = 1000 * HOUR_MS;
  private int era;

  FeedOrderTest(@TempDir Path folder) throws IOException {
    archive = Archive.openOrMake(folder.toString(), "group");
    tail = tailFrom(Tail.Position.START);
    drainAll();
  }

  @Test
  void aChangeWaitsForOneThatIsNotStoredYetThoughAClockWasSetBack() throws IOException {
    a.aheadMs = -10_000;
    a.save("ann");
    b.save("ann");
    b.store();
    assertThat(read()).isEmpty();
    a.store();
    assertThat(read()).containsExactly("ann 1", "ann 2");
  }

  @Test
  void aMovedObjectsChangesGoOnAfterAClockJumpsAheadAndBack() throws IOException {
    a.aheadMs = HOUR_MS;
    a.store();
    a.save("ann");
    a.aheadMs = 0;
    b.save("ann");
    a.store();
    b.store();
    assertThat(read()).containsExactly("ann 1", "ann 2");
  }

  @Test
  void aClusterWhoseClockIsAnHourBehindIsStillWaitedFor() throws IOException {
    a.aheadMs = -HOUR_MS;
    a.drain();
    a.save("ann");
    b.save("ann");
    b.drain();
    assertThat(read()).isEmpty();
    a.store();
    assertThat(read()).containsExactly("ann 1", "ann 2");
  }

  @Test
  void aChangeWhosePositionIsNeverReachedGoesOnAtTheNextBarrier() throws IOException {
    a.save("ann");
    a.beginAnotherFeed();
    b.save("ann");
    b.store();
    a.store();
    assertThat(read()).isEmpty();
    a.drain();
    assertThat(read()).containsExactly("ann 2");
  }

  @Test
  void aClusterWhoseArchiverStopsIsNamedAndNoLongerWaitedFor() throws IOException {
    a.save("ann");
    b.save("ann");
    nowMs += 31_000;
    b.drain();
    c.drain();
    assertThat(read()).containsExactly("gap in a", "ann 2");
  }

  @Test
  void aRestoreWaitsForTheSavesThatItUndidWhereTheClockIsAhead() throws IOException {
    a.aheadMs = HOUR_MS;
    a.drain();
    a.save("ann");
    lastChanges.computeIfPresent(
        "ann", (_, last) -> FeedEntry.newBuilder().setSequence(last.getSequence()).build());
    b.change("ann", Stamp.Cause.RESTORE);
    b.drain();
    c.drain();
    assertThat(read()).isEmpty();
    a.drain();
    assertThat(read()).containsExactly("ann 1", "ann 2");
  }

  @Test
  void aChangeOfANewEraWaitsUntilEveryFeedIsDrainedInIt() throws IOException {
    c.save("ann");
    c.store();
    FeedEntry kept = lastChanges.get("ann");
    a.save("ann");
    era = 1;
    lastChanges.put("ann", kept.toBuilder().setSequence(2).build());
    b.save("ann");
    b.drain();
    c.drain();
    a.store(0); // It has heard of the era, but has a backlog.
    assertThat(read()).containsExactly("ann 1");
    a.drain();
    assertThat(read()).containsExactly("ann 1", "ann 2", "ann 3");
  }

  @Test
  void aChangeAfterAMoveWithinAGapWaitsForAClusterWhoseClockIsAhead() throws IOException {
    a.aheadMs = HOUR_MS;
    a.drain();
    a.save("ann");
    b.save("ann");
    b.lapse();
    b.save("ann");
    b.drain();
    c.drain();
    assertThat(read()).containsExactly("gap in b");
    a.drain();
    assertThat(read()).containsExactly("gap in b", "ann 1", "ann 3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChangeAfterAGapWaitsThoughTheLostOneIsDatedOutsideIt(boolean movesOn) throws IOException {
    a.save("ann");
    b.aheadMs = -HOUR_MS;
    b.save("ann");
    b.aheadMs = 0;
    b.lapse();
    (movesOn ? c : b).save("ann");
    c.store();
    b.drain();
    c.drain();
    assertThat(read()).containsExactly("gap in b");
    a.drain();
    assertThat(read()).containsExactly("gap in b", "ann 1", "ann 3");
  }

  @Test
  void aGapThatEveryClusterHasPassedHoldsNothingUp() throws IOException {
    b.save("ann");
    b.lapse();
    b.store();
    drainAll();
    b.save("ann");
    b.store();
    assertThat(read()).containsExactly("gap in b", "ann 2");
  }

  @Test
  void theFirstChangeAfterHistoryWasOffWaitsForThoseBefore() throws IOException {
    a.save("ann");
    lastChanges.put("ann", FeedEntry.newBuilder().setSequence(2).build());
    b.lapse();
    b.save("ann");
    b.drain();
    c.drain();
    assertThat(read()).containsExactly("gap in b");
    a.drain();
    assertThat(read()).containsExactly("gap in b", "ann 1", "ann 3");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void everyChangeComesInOrderWhateverTheClocksDo(int seed) throws IOException {
    var random = new Random(seed);
    List<String> players = List.of("ann", "bob", "cy", "dee");
    for (int step = 0; step < 400; step++) {
      Cluster cluster = List.of(a, b, c).get(random.nextInt(3));
      switch (random.nextInt(16)) {
        case 0 -> cluster.aheadMs = random.nextLong(-HOUR_MS, HOUR_MS) >> random.nextInt(20);
        case 1 -> cluster.parts = 1 + random.nextInt(2);
        case 2, 3, 4, 5 -> cluster.store(random.nextInt(cluster.unstored.size() + 1));
        case 6 -> cluster.drain();
        case 7 -> read();
        case 8 -> tail = tailFrom(tail.cursor());
        default -> cluster.save(players.get(random.nextInt(players.size())));
      }
    }
    drainAll();
    assertIsWholeAndInOrder(read());

    for (Series series : archive.series(CLASS)) {
      new Upkeep(archive).tend(series.name(), 0);
    }
    lines.clear();
    tail = tailFrom(Tail.Position.START);
    assertIsWholeAndInOrder(read());
  }

  private void assertIsWholeAndInOrder(Set<String> told) {
    assertThat(told).noneMatch(line -> line.startsWith("gap"));
    lastChanges.forEach(
        (id, last) ->
            assertThat(told)
                .filteredOn(line -> line.startsWith(id))
                .containsExactlyElementsOf(
                    IntStream.rangeClosed(1, (int) last.getSequence())
                        .mapToObj(version -> id + " " + version)
                        .toList()));
  }

  private void drainAll() throws IOException {
    for (Cluster each : List.of(a, b, c)) {
      each.drain();
    }
  }

  /** All lines so far, without repeats. */
  private Set<String> read() throws IOException {
    tail.at(nowMs).catchUp(() -> {});
    return lines;
  }

  private Tail tailFrom(Tail.Position cursor) {
    return new Tail(
        archive,
        CLASS,
        cursor,
        row -> lines.add(row.id() + " " + row.version()),
        gap -> lines.add("gap in " + gap.cluster()));
  }

  /** It has one shard, which the first part archives. */
  private final class Cluster {
    final int seat;
    final List<FeedChange> unstored = new ArrayList<>();
    long aheadMs;
    int parts = 1;
    private long feed;
    private long serial;
    private long storedSerial;
    private long coveredMs;
    private long highestMs;
    private boolean hasLapsed;
    private Barrier barrier = new Barrier(0, -1, Map.of());

    Cluster(int seat) {
      this.seat = seat;
      feed = seat;
    }

    void save(String id) {
      change(id, lastChanges.containsKey(id) ? Stamp.Cause.WRITE : Stamp.Cause.CREATE);
    }

    void change(String id, Stamp.Cause cause) {
      FeedEntry before = lastChanges.getOrDefault(id, FeedEntry.getDefaultInstance());
      FeedEntry.Builder entry =
          FeedEntry.newBuilder()
              .setTimeMs(++nowMs + aheadMs)
              .setGeneration(Epochs.generationOfEra(era))
              .setSequence(before.getSequence() + 1)
              .setSeat(seat)
              .setPreviousSeat(before.getSeat())
              .setPreviousMs(before.getTimeMs());
      entry.getPositionBuilder().setFeed(feed).setSerial(++serial);
      if (before.getPosition().getFeed() != feed) {
        entry.setPrevious(before.getPosition());
      }
      lastChanges.put(id, entry.build());
      unstored.add(
          FeedChange.newBuilder()
              .setId(id)
              .setVersion(entry.getSequence())
              .setStamp(Stamp.newBuilder().setCause(cause).setEntry(entry))
              .build());
    }

    void lapse() {
      unstored.clear();
      hasLapsed = true;
    }

    void beginAnotherFeed() {
      unstored.clear();
      feed += SEATS.size();
    }

    void drain() throws IOException {
      barrier = new Barrier(nowMs, era, archive.lastBatches(CLASS));
      store();
    }

    void store() throws IOException {
      store(unstored.size());
    }

    void store(int count) throws IOException {
      List<FeedChange> changes = unstored.subList(0, count);
      changes.forEach(each -> storedSerial = each.getStamp().getEntry().getPosition().getSerial());
      long fromMs = coveredMs;
      coveredMs = count == unstored.size() ? ++nowMs + aheadMs : coveredMs;
      highestMs = Math.max(highestMs, coveredMs);
      append(1, changes, hasLapsed ? fromMs : 0);
      for (int part = 2; part <= parts; part++) {
        append(part, List.of(), 0);
      }
      changes.clear();
      hasLapsed = false;
    }

    private void append(int part, List<FeedChange> changes, long gapFromMs) throws IOException {
      String cluster = SEATS.get(seat - 1);
      var name = new Series.Name(CLASS, cluster, part, parts);
      long batch = archive.series(name).lastBatch() + 1;
      archive.append(
          name,
          batch,
          changes.stream().map(each -> Change.of(each, cluster, SEATS, batch)).toList(),
          new Coverage(
              nowMs,
              highestMs,
              false,
              era,
              SEATS,
              gapFromMs == 0 ? List.of() : List.of(new Gap(cluster, gapFromMs, coveredMs, batch)),
              Map.of("a", 0L, "b", 0L, "c", 0L),
              Map.of(),
              Map.of(),
              Map.of(1L, 11L),
              part == 1 ? Map.of(feed, storedSerial) : Map.of(),
              highestMs - coveredMs,
              barrier,
              List.of()));
    }
  }
}
