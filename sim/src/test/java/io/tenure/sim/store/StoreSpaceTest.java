package io.tenure.sim.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.tenure.core.store.HighWater;
import io.tenure.core.store.Store;
import io.tenure.core.wire.ShardEntry;
import io.tenure.protocol.Limits;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class StoreSpaceTest {
  private static final long DISK_BYTES = 64 << 20;
  private static final long SLACK_BYTES = 1 << 20;

  private final Rig rig = new Rig(1, DISK_BYTES);

  @Test
  void endlessOverwritingKeepsDiskUseBounded() {
    long most = 0;
    for (int round = 0; round < 2000; round++) {
      for (int i = 0; i < 50; i++) {
        rig.put(i % 5, rig.random.nextInt(800), 1000);
      }
      rig.sync();
      most = Math.max(most, rig.machine.disk().usedBytes());
    }
    long live = rig.store().replicas().stream().mapToLong(Store.Replica::bytes).sum();
    assertThat(most).isLessThan(3 * live);
  }

  @Test
  void aDroppedReplicaFreesItsSpace() {
    for (int key = 0; key < 10_000; key++) {
      rig.put(key % 100 == 0 ? 2 : 1, key, 1000);
    }
    rig.sync();
    rig.replica(1).drop();
    rig.world.runFor(Duration.ofMinutes(1));
    assertThat(rig.machine.disk().usedBytes()).isLessThan(SLACK_BYTES);
    rig.restart();
    assertThat(rig.store().replicas()).extracting(Store.Replica::records).containsExactly(100L);
  }

  @Test
  void surplusFilesGoOneASecond() {
    for (int key = 0; key < 10_000; key++) {
      rig.put(1, key, 1000);
    }
    rig.sync();
    rig.replica(1).drop();
    int files = rig.machine.disk().list().size();
    rig.world.runFor(Duration.ofSeconds(20));
    assertThat(files - rig.machine.disk().list().size()).isBetween(10, 20);
  }

  @Test
  void aSweepDoesNotFillASlowDisksQueue() {
    var large = new Rig(1, 1L << 30);
    for (int key = 0; key < 5_000; key++) {
      large.put(key % 8 == 0 ? 2 : 1, key, 10_000);
    }
    large.sync();
    large.world.runFor(Duration.ofSeconds(5));
    long compactions = large.world.probe("store_swept");
    large.machine.disk().bandwidth(1 << 20);
    large.replica(1).drop();
    while (large.world.probe("store_swept") == compactions) {
      large.world.runFor(Duration.ofMillis(100));
      long began = large.world.nowNanos();
      large.put(2, 0, 100);
      large.sync();
      assertThat(Duration.ofNanos(large.world.nowNanos() - began))
          .isLessThan(Duration.ofMillis(500));
    }
  }

  @Test
  void recordsThatAreCreatedAndDeletedLeaveNothing() {
    for (int key = 0; key < 20_000; key++) {
      rig.put(1, key, 500);
      rig.commit(1, ShardEntry.Kind.TOMBSTONE, key, 0);
      if (key % 100 == 99) {
        rig.replica(1).forgetTombstones(rig.replica(1).committed());
        rig.sync();
      }
    }
    rig.world.runFor(Duration.ofMinutes(1));
    assertThat(rig.replica(1).bytes()).isZero();
    assertThat(rig.machine.disk().usedBytes()).isLessThan(SLACK_BYTES);
  }

  @Test
  void aFullStoreSaysSoAndRecoversWhenRecordsAreDeleted() {
    int keys = 0;
    while (rig.store().hasRoom()) {
      rig.put(1, keys++, 4000);
      rig.sync();
    }
    assertThat(rig.replica(1).bytes()).isGreaterThan(DISK_BYTES * 3 / 4);
    for (int key = 0; key < keys; key += 2) {
      rig.commit(1, ShardEntry.Kind.TOMBSTONE, key, 0);
    }
    rig.world.runFor(Duration.ofMinutes(1));
    assertThat(rig.store().hasRoom()).isTrue();
    assertThat(rig.machine.disk().freeBytes()).isGreaterThan(DISK_BYTES / 4);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 3, 4, 5})
  void itDoesNotSaySoForACompactionsCopies(long seed) {
    var filling = new Rig(seed, DISK_BYTES);
    for (int key = 0; filling.store().hasRoom(); key++) {
      filling.put(1, key, 4000);
      filling.sync();
    }
    assertThat(filling.replica(1).bytes()).isGreaterThan(DISK_BYTES * 4 / 5);
  }

  @Test
  @ExpectedToFail(
      value = "compaction-says-full: what a compaction must copy can reach the reserve",
      withExceptions = AssertionError.class)
  void norWheneverTheLastCompactionHappensToBegin() {
    for (long bytes = DISK_BYTES; bytes < 2 * DISK_BYTES; bytes += 1 << 20) {
      var filling = new Rig(2, bytes);
      for (int key = 0; filling.store().hasRoom(); key++) {
        filling.put(1, key, 4000);
        filling.sync();
      }
      assertThat(filling.replica(1).bytes()).isGreaterThan(bytes * 4 / 5);
    }
  }

  @Test
  void aReplayNeedsNoHeapForEachChange() {
    var large = new Rig(1, 16L << 30);
    for (int change = 1; change <= 100_000; change++) {
      large.put(1, 0, 8);
      if (change % 1_000 == 0) {
        large.sync();
      }
    }
    large.restart();
    assertThat(large.machine.reachableBytes()).isLessThan(4 << 20);
  }

  @Test
  void anIdleStoreWritesNothing() {
    rig.replica(1);
    rig.rest();
    assertThat(rig.machine.disk().list()).isEmpty();
    rig.put(1, 1, 100);
    rig.rest();
    var before = rig.machine.disk().contents("log-1");
    rig.machine.disk().onNextWrite(() -> fail("It wrote"));
    rig.world.runFor(Duration.ofHours(1));
    assertThat(rig.machine.disk().list())
        .filteredOn(name -> !name.startsWith(HighWater.PREFIX))
        .containsExactly("log-1", "mark-0", "mark-1");
    assertThat(before.size()).isLessThanOrEqualTo(4096);
  }

  @Test
  void theLargestBodyIsWrittenOnceHoweverOftenItsHeadChanges() {
    ShardEntry record = rig.put(1, 1, Limits.STATE_BYTES);
    for (int i = 0; i < 5000; i++) {
      rig.commit(1, ShardEntry.Kind.HEAD, 1, 0);
      rig.sync();
    }
    assertThat(rig.machine.disk().usedBytes()).isLessThan(Limits.STATE_BYTES + SLACK_BYTES);
    rig.restart();
    assertThat(rig.replica(1).body(record.getKey())).isEqualTo(record.getBody());
  }
}
