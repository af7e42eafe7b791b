package io.tenure.sim.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.store.Store;
import io.tenure.core.wire.ShardEntry;
import io.tenure.core.wire.ShardEntry.Kind;
import io.tenure.sim.store.LogBytes.Found;
import io.tenure.sim.world.SimDisk;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A frame that replay cannot read is restored from its echo, and its replica is kept. */
class EchoTest {
  private static final int PAGE = 4096;

  private final Rig rig = new Rig(1, 1L << 30);
  private final SimDisk disk = rig.machine.disk();

  @Test
  void theLatestMetadataComesBackAndNotTheOneBefore() {
    rig.replica(1).setMeta(Rig.key(1));
    rig.put(1, 1, 5_000);
    rig.replica(1).setMeta(Rig.key(2));
    rig.put(2, 1, 20_000);
    rig.rest();
    spoilPagesFrom(LogBytes.frames(disk, 1, LogBytes.META).getLast(), 1);
    rig.restart();

    assertThat(rig.replica(1).meta()).isEqualTo(Rig.key(2));
  }

  @Test
  void aRestoredChangeStaysWholeOnceReplayNoLongerMeetsItsEcho() {
    // They make the segment too full for a compaction to empty it otherwise.
    IntStream.range(0, 20).forEach(key -> rig.put(1, key, 20_000));
    ShardEntry hit = rig.entry(Kind.PUT, rig.replica(1).last() + 1, Rig.key(7), 5_000);
    rig.replica(1).append(hit);
    rig.rest();
    disk.corrupt("log-1", LogBytes.offsetOf(disk, "log-1", hit.getHead()));
    rig.restart();
    rig.rest();
    compact();
    compact();
    long restored = rig.world.probe("store_frames_restored");
    rig.restart();

    assertThat(rig.world.probe("store_frames_restored")).isPositive().isEqualTo(restored);
    assertThat(rig.replica(1).body(hit.getKey())).isEqualTo(hit.getBody());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 60, 120, 170})
  void fourBadPagesOfALargeCheckpointCostNothing(int frame) {
    List<ShardEntry> records =
        IntStream.range(0, 20_000).mapToObj(key -> rig.put(1, key, 10)).toList();
    compact();
    spoilPagesFrom(LogBytes.frames(disk, 1, LogBytes.ROWS).get(frame), 4);
    rig.restart();

    assertThat(rig.world.probe("store_frames_restored")).isPositive();
    assertAllAreRead(records);
  }

  /** A fold is only as wide as the fronts in four pages, and those may be long. */
  @Test
  void anyFourBadPagesOfALargeWriteCostNoReplica() {
    rig.put(1, 1, 10);
    for (int key = 0; key < 600; key++) {
      Store.Replica replica = rig.replica(2 + key % 7);
      int bodyBytes = key % 100 < 40 ? 0 : rig.random.nextInt(1_000);
      ShardEntry entry = rig.entry(Kind.PUT, replica.last() + 1, Rig.key(key), bodyBytes);
      replica.append(entry.toBuilder().setHead(rig.bytes(key % 100 == 20 ? 15_000 : 16)).build());
    }
    rig.sync();
    rig.put(1, 1, 20_000);
    rig.rest();
    rig.machine.kill();
    SimDisk.Snapshot sound = disk.snapshot();
    int echo = LogBytes.frames(disk, 0, LogBytes.ECHO).getFirst().offset();
    for (int at = PAGE; at + 4 * PAGE <= echo; at += PAGE) {
      disk.restore(sound);
      disk.spoil("log-1", at, 4 * PAGE, SimDisk.Spoiling.GARBLED);
      rig.machine.start();
      assertThat(rig.store().replicas()).as("from %d", at).hasSize(8);
      rig.machine.kill();
    }
    assertThat(rig.world.probe("store_frames_restored")).isGreaterThan(40);
  }

  @Test
  void rowsThatACrashLeftWithNoEchoAreNotNeeded() {
    List<ShardEntry> records =
        IntStream.range(0, 20_000).mapToObj(key -> rig.put(1, key, 10)).toList();
    beginCompaction();
    long usedBytes = disk.usedBytes();
    rig.world.runUntil(() -> disk.usedBytes() > usedBytes + 400_000);
    rig.sync();
    rig.machine.kill();
    List<Found> rows = LogBytes.frames(disk, 1, LogBytes.ROWS);
    spoilPagesFrom(rows.get(rows.size() - 20), 1);
    rig.restart();

    assertThat(rig.world.probe("store_frame_ruined")).isPositive();
    assertAllAreRead(records);
  }

  @Test
  void aReplicaWhoseRowsAndTheirEchoAreRuinedIsDropped() {
    IntStream.range(0, 2_000).forEach(key -> rig.put(1, key, 10));
    compact();
    rig.put(2, 1, 20_000);
    rig.rest();
    ruinEchoes();
    spoilPagesFrom(LogBytes.frames(disk, 1, LogBytes.ROWS).get(4), 1);
    rig.restart();

    assertThat(rig.store().replicas()).extracting(Store.Replica::id).containsExactly(2L, 9L);
  }

  /** A mark's copy has only the last page. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHeadThatReachesIntoTheLastPageOutlastsThePageBefore(boolean committed) {
    rig.put(2, 1, 10);
    rig.put(1, 1, 5_000);
    ShardEntry hit = rig.entry(Kind.PUT, 2, Rig.key(7), 0);
    rig.replica(2).append(hit.toBuilder().setHead(rig.bytes(3_000)).build());
    rig.replica(2).commit(committed ? 2 : 1);
    rig.sync();
    rig.put(1, 2, 10);
    rig.sync();
    rig.machine.kill();
    disk.spoil("log-1", PAGE, PAGE, SimDisk.Spoiling.GARBLED);
    rig.restart();

    assertThat(rig.replica(2).last()).isEqualTo(2);
  }

  /** As one that an earlier release wrote. */
  @Test
  void aCheckpointWithNoEchoIsWrittenAgainOnce() {
    rig.put(1, 1, 10);
    compact();
    rig.put(2, 1, 20_000);
    rig.put(2, 2, 10);
    rig.rest();
    ruinEchoes();
    long before = rig.world.probe("store_swept");
    for (int life = 0; life < 3; life++) {
      rig.restart();
      rig.rest();
    }

    assertThat(rig.world.probe("store_swept")).isEqualTo(before + 1);
  }

  /** A mark names only the replicas that changed last, so the others depend on those calls. */
  @Test
  void aBadPageOfRollCallsCostsNoIdleReplica() {
    IntStream.rangeClosed(1, 600).forEach(id -> rig.put(id, 1, 10));
    rig.rest();
    rig.put(1, 2, 5_000);
    rig.replica(1).setMeta(Rig.key(1));
    for (int key = 3; key < 40; key++) {
      rig.put(1, key, 10);
      rig.rest();
    }
    IntStream.rangeClosed(1, 300).forEach(id -> rig.put(id, 1, 10));
    rig.rest();
    spoilPagesFrom(LogBytes.frames(disk, 1, LogBytes.META).getLast(), 1);
    rig.restart();

    assertThat(rig.store().replicas()).hasSize(600);
  }

  private void assertAllAreRead(List<ShardEntry> records) {
    records.forEach(
        each -> assertThat(rig.replica(1).body(each.getKey())).isEqualTo(each.getBody()));
  }

  private void compact() {
    long before = beginCompaction();
    rig.world.runUntil(() -> rig.world.probe("store_swept") > before);
  }

  /** In a new segment, by letting the store find damage. Returns how many had ended before. */
  private long beginCompaction() {
    rig.sync();
    rig.restart();
    ShardEntry rotten = rig.put(9, 1, 5_000);
    rig.rest();
    long before = rig.world.probe("store_swept");
    rig.flip(rotten.getBody());
    rig.replica(9).copy(0, rotten.getPosition(), PAGE);
    rig.world.runFor(Duration.ofMillis(1));
    rig.put(9, 1, 10);
    return before;
  }

  private void spoilPagesFrom(Found frame, int pages) {
    disk.spoil(
        frame.file(),
        frame.offset() - frame.offset() % PAGE,
        pages * PAGE,
        SimDisk.Spoiling.GARBLED);
  }

  private void ruinEchoes() {
    LogBytes.frames(disk, 0, LogBytes.ECHO)
        .forEach(echo -> disk.corrupt(echo.file(), echo.offset() + LogBytes.HEADER_BYTES));
  }
}
