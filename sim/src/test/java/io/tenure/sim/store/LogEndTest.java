package io.tenure.sim.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.core.store.Store;
import io.tenure.core.wire.ShardEntry;
import io.tenure.sim.world.SimDisk;
import io.tenure.sim.world.SimDisk.Spoiling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a commit mark does for the two ends of the newest segment. */
class LogEndTest {
  private final Rig rig = new Rig(1, 1L << 30);
  private final SimDisk disk = rig.machine.disk();

  @ParameterizedTest
  @EnumSource(names = {"ZEROED", "GARBLED"})
  void theFirstSectorOfASegmentsFirstWriteIsMended(Spoiling how) {
    rig.put(1, 7, 100);
    rig.sync();
    rig.restart();
    ShardEntry record = rig.put(1, 7, 20_000);
    rig.sync();
    ByteString sector = disk.contents("log-2").substring(0, 512);
    disk.spoil("log-2", 0, 512, how);
    assertKeptForGood(record);
    assertThat(disk.contents("log-2").startsWith(sector)).as("mended on the disk").isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void aWriteThatGarblesItsFirstPageCostsNothingBeforeIt(Spoiling how) {
    rig.put(1, 1, 5_000);
    ShardEntry record = rig.put(1, 7, 1_000);
    rig.sync();
    rig.put(1, 8, 100);
    rig.store().sync(() -> {});
    disk.onNextWrite(rig.machine::powerOff);
    rig.world.runFor(Duration.ofMillis(1));
    disk.spoil("log-1", 4096, 4096, how);
    assertKeptForGood(record);
  }

  /** As in a new store, or one that was just upgraded from a release with no marks. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIsThatTakenForDamageBeforeTheFirstMark(boolean upgraded) {
    ShardEntry old = rig.put(1, 1, 100);
    if (upgraded) {
      rig.world.runFor(Duration.ofMillis(100));
      rig.restart();
    }
    ShardEntry hit = rig.put(2, 7, 1_000);
    rig.world.runFor(Duration.ofMillis(100));
    rig.put(3, 7, 1_000);
    rig.world.runFor(Duration.ofMillis(100));
    rig.machine.powerOff();
    assertThat(disk.list()).noneMatch(name -> name.startsWith("mark-"));
    String file = upgraded ? "log-2" : "log-1";
    disk.spoil(file, LogBytes.offsetOf(disk, file, hit.getHead()), 512, Spoiling.GARBLED);

    assertKeptForGood(old);
    assertThat(rig.world.probe("store_log_gap")).isZero();
    assertThat(rig.world.probe("store_replica_lost")).isZero();
  }

  @Test
  void aSmallWriteAndItsMarkTakeOneSyncsTimeAndEitherKeepsIt() {
    rig.put(1, 1, 100);
    rig.sync();
    disk.latency(Duration.ofMillis(10));
    ShardEntry record = null;
    long began = rig.world.nowNanos();
    for (int n = 0; n < 20; n++) {
      record = rig.put(1, 7, 5_000);
      rig.sync();
    }
    // A simulated sync takes 12.5 ms on average, and the slower of two takes 15.
    assertThat(Duration.ofNanos(rig.world.nowNanos() - began)).isLessThan(Duration.ofMillis(400));
    rig.machine.kill();
    disk.spoil("log-1", LogBytes.offsetOf(disk, "log-1", record.getHead()), 0, Spoiling.CUT_OFF);
    assertKeptForGood(record);
  }

  @Test
  void aMissingSegmentCostsOnlyTheReplicasThatChangedInIt() {
    for (int id = 1; id <= 1_000; id++) {
      rig.put(id, 7, 10);
    }
    rig.sync();
    rig.restart();
    rig.put(1, 7, 10);
    rig.sync();
    rig.machine.kill();
    disk.wipe("log-2"::equals);
    for (int life = 0; life < 3; life++) {
      rig.restart();
      assertThat(rig.store().replicas())
          .extracting(Store.Replica::id)
          .hasSize(999)
          .doesNotContain(1L);
      rig.sync();
    }
  }

  @Test
  void aGapBeforeAllThatTheMarkNamesCostsNoIdleReplica() {
    rig.put(5_000, 7, 10);
    ShardEntry hit = null;
    for (int id = 1; id <= 1_000; id++) {
      ShardEntry record = rig.put(id, 7, 100);
      hit = id == 500 ? record : hit;
      rig.sync();
    }
    int at = LogBytes.offsetOf(disk, "log-1", hit.getHead());
    disk.spoil("log-1", at, 4, Spoiling.GARBLED);
    rig.restart();
    assertThat(rig.store().replicas())
        .hasSize(1_001)
        .filteredOn(replica -> !replica.damaged().isEmpty())
        .extracting(Store.Replica::id)
        .containsExactly(500L);
  }

  /** A mark can name 240 replicas. With more, roll calls in the log must speak for the gap. */
  @ParameterizedTest
  @ValueSource(ints = {200, 240, 241, 400})
  void aLongGapAmongBusyReplicasCostsNoIdleOne(int busy) {
    ShardEntry idle = rig.put(5_000, 7, 10);
    rig.rest();
    var hit = new ArrayList<ShardEntry>();
    for (int turn = 0; turn < 4; turn++) {
      for (int id = 1; id <= busy; id++) {
        hit.add(rig.put(id, turn, 200));
      }
      rig.sync();
    }
    int at = LogBytes.offsetOf(disk, "log-1", hit.get(busy + 10).getHead());
    disk.spoil("log-1", at, 100_000, Spoiling.GARBLED);
    rig.restart();
    assertThat(rig.world.probe("store_log_gap")).isPositive();
    assertThat(rig.replica(5_000).body(idle.getKey())).isEqualTo(idle.getBody());
  }

  /** After a failed sync they can be read though the device lacks them, and look no different. */
  @Test
  void bytesThatNothingShowsToHaveSyncedAreWrittenAgainBeforeAnythingElse() {
    rig.put(1, 1, 100);
    rig.sync();
    ShardEntry unproven = rig.put(1, 7, 20_000);
    rig.world.runFor(Duration.ofMillis(100));
    rig.restart();
    List<ByteString> writes = new ArrayList<>();
    disk.watch(bytes -> writes.add(ByteString.copyFrom(bytes.duplicate())));
    rig.put(1, 8, 100);
    rig.sync();
    assertThat(LogBytes.indexOf(writes.getFirst(), unproven.getBody())).isNotNegative();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aWriteThatIsZeroedWithBothMarksLeavesNoOlderReplica(boolean beginsAFile, boolean deleted) {
    rig.put(1, 7, 100);
    rig.rest();
    if (beginsAFile) {
      rig.restart();
    }
    String file = beginsAFile ? "log-2" : "log-1";
    ShardEntry record = rig.put(1, 7, 100);
    rig.sync();
    loseMarks(deleted);
    int frame = LogBytes.offsetOf(disk, file, record.getHead()) - record.getKey().size() - 56;
    disk.spoil(file, beginsAFile ? 0 : frame, Integer.MAX_VALUE, Spoiling.ZEROED);
    for (int life = 0; life < 3; life++) {
      rig.restart();
      assertThat(rig.store().replicas()).isEmpty();
      rig.world.runFor(Duration.ofMillis(100L << (4 * life)));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLossOfBothMarksAloneCostsNothingThoughBlankSparesAreHeld(boolean deleted) {
    rig.store().keepFree(_ -> 1 << 20);
    for (int key = 0; key < 10; key++) {
      rig.put(2, key, 500_000);
    }
    ShardEntry record = rig.put(1, 7, 100);
    rig.rest();
    loseMarks(deleted);
    assertThat(disk.list())
        .anyMatch(
            name ->
                name.startsWith("log-")
                    && disk.contents(name).startsWith(ByteString.copyFrom(new byte[64])));
    assertKeptForGood(record);
  }

  private void loseMarks(boolean deleted) {
    rig.machine.kill();
    List<String> marks = List.of("mark-0", "mark-1");
    if (deleted) {
      disk.wipe(marks::contains);
    } else {
      marks.forEach(mark -> disk.spoil(mark, 0, 4096, Spoiling.GARBLED));
    }
  }

  private void assertKeptForGood(ShardEntry record) {
    for (int life = 0; life < 3; life++) {
      rig.restart();
      assertThat(rig.replica(1).body(record.getKey())).isEqualTo(record.getBody());
      for (int marks = 0; marks < 2; marks++) {
        rig.put(2, 7, 100);
        rig.sync();
      }
    }
  }
}
