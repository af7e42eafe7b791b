package io.tenure.archive;

import static io.tenure.archive.HistoryTest.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.tenure.archive.files.Archive;
import io.tenure.archive.files.Bases;
import io.tenure.archive.files.Change;
import io.tenure.archive.files.Gap;
import io.tenure.archive.files.Series;
import io.tenure.archive.files.Timeline;
import io.tenure.cli.data.BackupFolder;
import io.tenure.cli.lab.Lab;
import io.tenure.client.Claim;
import io.tenure.client.Owned;
import io.tenure.client.Tenure;
import io.tenure.core.wire.FeedChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutageTest {
  private static final String TOPOLOGY =
      """
      clusters: {use: {hosts: 1}, deu: {hosts: 1}, jpn: {hosts: 1}}
      joined: [use, deu, jpn]
      shards: 2
      settings: {session-ttl: 4s, host-lease: 3s, standing: 8s}
      java-options: [-XX:TieredStopAtLevel=1]
      classes:
        inventory: {replicas: 1, survive: cluster, history: true}
      """;

  /** A quiet feed is stored every 10 s, and the archiver looks at the feeds every 3 s. */
  private static final long SLACK_MS = 10_000 + 2 * 3_000;

  @TempDir static Path folder;
  private static Lab lab;
  private static Thread archiver;
  private static long killedMs;
  private static long baseStoredMs;
  private static String baseTaken;

  @BeforeAll
  static void retireADarkCluster() throws IOException, InterruptedException {
    Path topology = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY);
    lab = Lab.temporary(topology, folder.resolve("lab"), _ -> {});
    String host = " --host " + lab.host("use/h1").http();
    Runnable archiving = () -> run(0, "archive " + folder.resolve("archive") + host);
    try (var game = Tenure.connect(lab.host("jpn/h1").address())) {
      Owned ann = game.activate("inventory", "ann", Claim.WAIT.orCreate());
      archiver = Thread.startVirtualThread(archiving);
      awaitBaseWith(3);
      archiver.interrupt();
      archiver.join();
      ann.delete();
    }
    run(0, "lab kill jpn/h1 --dir " + folder.resolve("lab"));
    killedMs = System.currentTimeMillis();
    archiver = Thread.startVirtualThread(archiving);
    Await.until(() -> run(0, "config retire jpn" + host));
    baseTaken = awaitBaseWith(2);
    baseStoredMs = System.currentTimeMillis();
  }

  @AfterAll
  static void stop() throws IOException, InterruptedException {
    try (Lab _ = lab) {
      if (archiver != null) {
        archiver.interrupt();
        archiver.join();
      }
    }
  }

  @Test
  void momentsAreBuiltAgainOnceADarkClusterIsRetired() throws InterruptedException {
    Await.until(
        () ->
            run(
                0,
                "history build --at %s %s --archive %s"
                    .formatted(baseTaken, folder.resolve("moment"), folder.resolve("archive"))));
  }

  @Test
  void theGapOfARetiredDarkClusterEnds() throws IOException, InterruptedException {
    Archive archive = Archive.open(folder.resolve("archive").toString());
    long inAnHourMs = System.currentTimeMillis() + 3_600_000;
    Await.until(
        () -> {
          Timeline timeline =
              assertDoesNotThrow(() -> archive.timeline(archive.series("inventory")));
          assertThat(timeline.openGaps(inAnHourMs)).extracting(Gap::cluster).doesNotContain("jpn");
          assertThat(timeline.closedGaps())
              .filteredOn(gap -> gap.cluster().equals("jpn") && gap.fromMs() > 0)
              .singleElement()
              .matches(
                  gap ->
                      gap.contains(killedMs)
                          && gap.contains(Instant.parse(baseTaken).toEpochMilli()));
        });

    var series = new Series.Name("inventory", "jpn", 1, 1);
    long endedMs = archive.timeline(archive.series("inventory")).of(series).storedMs();
    long dueMs = Math.max(killedMs + Timeline.BEHIND_MS, baseStoredMs);
    assertThat(endedMs - dueMs)
        .as("ms after the next base, or after readers are first told of the gap")
        .isLessThan(SLACK_MS);
  }

  @Test
  void itsLateChangesStillComeBeforeTheBaseAfterThatGap() throws IOException, InterruptedException {
    Archive archive = Archive.open(folder.resolve("archive").toString());
    Change late = Change.of(FeedChange.getDefaultInstance(), "jpn", List.of(), 1);
    Await.until(
        () ->
            assertDoesNotThrow(
                () -> {
                  List<Series> all = archive.series("inventory");
                  assertThat(archive.timeline(all).throughMs("jpn")).isEqualTo(Long.MAX_VALUE);
                  Series ended = archive.series(new Series.Name("inventory", "jpn", 1, 1));
                  assertThat(new Bases(archive).all().getLast().batchOf(ended))
                      .isEqualTo(ended.lastBatch());
                }));
    assertThat(new Bases(archive).all().getLast().precedes(late)).isFalse();
  }

  @Test
  void aDeletionWithinThatGapReachesTheFeed() throws InterruptedException {
    String tail = "history tail inventory --once --archive " + folder.resolve("archive");
    Await.until(() -> assertThat(run(0, tail)).containsPattern("\"ann\".*\"kind\":\"delete\""));
  }

  /** Gives its time. */
  private static String awaitBaseWith(int clusters) throws InterruptedException {
    Await.until(() -> assertThat(latestBase().parts()).hasSize(clusters));
    return latestBase().taken();
  }

  private static BackupFolder.Manifest latestBase() {
    return assertDoesNotThrow(
        () ->
            new Bases(Archive.open(folder.resolve("archive").toString()))
                .all()
                .getLast()
                .manifest());
  }
}
