package io.tenure.sim.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.core.store.Store;
import io.tenure.core.wire.ShardEntry;
import io.tenure.core.wire.ShardEntry.Kind;
import io.tenure.sim.world.SimDisk;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A store that its own records have filled. */
class FullDiskTest {
  private static final long BYTES = 8 << 20;
  private static final ByteString LONG_ID = ByteString.copyFrom(new byte[200]);

  /** So many take half of the bytes in a log with no garbage. */
  private static final int NAMES_IN_HALF = 10_240;

  private final Rig rig = new Rig(1, 1L << 30);
  private final SimDisk disk = rig.machine.disk();
  private ByteString headPadding = ByteString.EMPTY;

  /** Grants of small heads would fit in what is reserved for a compaction. Large ones do not. */
  @ParameterizedTest
  @CsvSource({
    "true,1000,0",
    "false,1000,0",
    "true,10,0",
    "false,10,0",
    "false,20000,0",
    "true,1000,1000",
    "false,1000,1000"
  })
  void everyRecordCanBeGrantedAndDeletedAndThenThereIsRoom(
      boolean quota, int bodyBytes, int moreHeadBytes) {
    headPadding = ByteString.copyFrom(new byte[moreHeadBytes]);
    if (quota) {
      disk.quota(BYTES);
    } else {
      disk.capacity(BYTES);
    }
    rig.restart();
    var used = new LongSummaryStatistics();
    disk.watch(_ -> used.accept(disk.usedBytes()));
    int records = 0;
    while (rig.store().hasRoom()) {
      change(Kind.PUT, records++, bodyBytes);
    }
    for (int visit = 0; visit < 2; visit++) {
      for (int n = 0; n < records; n++) {
        change(Kind.HEAD, n, 0);
        change(Kind.HEAD, n, 0);
      }
    }
    deleteAll(records);

    assertThat(rig.store().hasRoom()).isTrue();
    assertThat(used.getMax()).isLessThanOrEqualTo(BYTES);
    assertThat(rig.world.probe("sim_disk_overflowed")).isZero();
  }

  @Test
  void aLogThatIsPastItsQuotaComesBackWithinIt() {
    int records = 0;
    while (disk.usedBytes() < BYTES) {
      change(Kind.PUT, records++, 4000);
    }
    rig.sync();
    disk.quota(BYTES / 2);
    rig.restart();
    deleteAll(records);

    assertThat(rig.store().hasRoom()).isTrue();
    assertThat(disk.usedBytes()).isLessThan(BYTES / 2);
  }

  @Test
  @ExpectedToFail(
      value = "compaction-passes-quota: a compaction writes before it frees",
      withExceptions = AssertionError.class)
  void aLogThatIsAtItsQuotaDoesNotPassIt() {
    int records = 0;
    while (disk.usedBytes() < BYTES) {
      change(Kind.PUT, records++, 4000);
    }
    for (int n = 0; n < records; n++) {
      change(Kind.TOMBSTONE, n, 0);
    }
    rig.sync();
    long quota = disk.usedBytes();
    disk.quota(quota);
    var used = new LongSummaryStatistics();
    used.accept(quota);
    disk.watch(_ -> used.accept(disk.usedBytes()));
    rig.restart();
    rig.world.runFor(Duration.ofMinutes(1));

    assertThat(used.getMax()).isLessThanOrEqualTo(quota);
  }

  /** Release 0.3.0 let them in past today's reserve, and a deleted name keeps such a record. */
  @Test
  @ExpectedToFail(
      value =
          "upgraded-full-disk-stays-full: deleted names that fill half a small quota leave no room",
      withExceptions = AssertionError.class)
  void recordsWithNoBodyLeaveRoomInAQuotaThatTheyHalfFill() {
    disk.quota(BYTES);
    rig.restart();
    for (int n = 0; n < NAMES_IN_HALF; n++) {
      change(Kind.PUT, n, 0);
    }
    rig.world.runFor(Duration.ofMinutes(1));

    assertThat(rig.store().hasRoom()).isTrue();
  }

  private void deleteAll(int records) {
    for (int n = 0; n < records; n++) {
      change(Kind.HEAD, n, 0);
      change(Kind.TOMBSTONE, n, 0);
    }
    rig.store().replicas().forEach(replica -> replica.forgetTombstones(replica.committed()));
    rig.world.runFor(Duration.ofMinutes(1));
  }

  private void change(Kind kind, int n, int bodyBytes) {
    Store.Replica replica = rig.replica(n % 4);
    ShardEntry entry = rig.entry(kind, replica.last() + 1, Rig.key(n).concat(LONG_ID), bodyBytes);
    if (kind != Kind.TOMBSTONE) {
      entry = entry.toBuilder().setHead(entry.getHead().concat(headPadding)).build();
    }
    replica.append(entry);
    replica.commit(replica.last());
    if (n % 4 == 0) {
      rig.sync();
    }
  }
}
