package io.tenure.sim.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.rpc.Refusal;
import io.tenure.core.store.Store;
import io.tenure.core.wire.ShardEntry;
import io.tenure.sim.world.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StoreDamageTest {
  private static final String LOG = "log-1";
  private static final int BODY_BYTES = 20;

  /** A header, a key, a head and a body. */
  private static final int FRAME_BYTES = 56 + 5 + 16 + BODY_BYTES;

  private final Rig rig = new Rig(1, 1L << 30);

  @Test
  void theScrubFindsDamageThatNobodyReadsAndACopyMendsIt() {
    ShardEntry record = rig.put(1, 7, 100);
    var reported = new ArrayList<Long>();
    rig.store().onDamage(replica -> reported.addAll(replica.damaged()));
    rig.rest();
    rig.flip(record.getBody());

    rig.world.runUntil(Duration.ofMinutes(2), () -> !reported.isEmpty());
    assertThat(reported).containsExactly(record.getPosition());
    assertThatThrownBy(() -> rig.replica(1).body(record.getKey())).isInstanceOf(Refusal.class);

    rig.replica(1).merge(record);
    rig.sync();
    rig.restart();
    assertThat(rig.replica(1).body(record.getKey())).isEqualTo(record.getBody());
    assertThat(rig.replica(1).damaged()).isEmpty();
  }

  @Test
  void damageInTheLastChangeIsNotTakenForATornWrite() {
    ShardEntry record = rig.put(1, 7, 100);
    rig.rest();
    rig.flip(record.getBody());
    rig.restart();
    assertThat(rig.replica(1).damaged()).containsExactly(record.getPosition());
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "true, 3", "false, 1", "false, 3"})
  void anyBadByteOfTheLastFrameIsMendedForGood(boolean marked, int bits) {
    for (int back = 1; back <= FRAME_BYTES; back++) {
      var each = new Rig(back, 1L << 30);
      ShardEntry record = each.put(1, 7, BODY_BYTES);
      each.sync();
      if (!marked) {
        loseMarks(each);
      }
      each.machine.disk().flip(LOG, endOf(each, record) - back, bits);
      for (int life = 0; life < 3; life++) {
        each.restart();
        assertThat(each.store().inDoubt()).isFalse();
        assertThat(each.replica(1).body(record.getKey())).isEqualTo(record.getBody());
        each.world.runFor(Duration.ofMillis(life));
      }
      long mends = each.world.probe("store_write_mended");
      each.rest();
      each.restart();
      assertThat(each.world.probe("store_write_mended")).isEqualTo(mends);
    }
  }

  @Test
  void aWriteIsMendedThoughAnotherWasQueuedBehindIt() {
    for (int writes = 3; writes < 60; writes++) {
      var each = new Rig(writes, 1L << 30);
      var records = new ArrayList<ShardEntry>();
      while (records.size() < writes) {
        records.add(each.put(1, records.size(), 2_000));
        each.store().sync(() -> {});
        each.world.runFor(Duration.ofNanos(records.size() == 1 ? 1_000_000 : 150_000));
      }
      each.sync();
      ShardEntry hit = records.get(writes - 2);
      each.flip(hit.getBody());
      each.restart();
      assertThat(each.replica(1).body(hit.getKey())).isEqualTo(hit.getBody());
    }
  }

  @Test
  void whenSyncsComeFasterThanTheDiskTheLastWriteIsMendedAndNoEarlierOneIsForgotten() {
    for (int writes = 3; writes < 60; writes++) {
      var each = new Rig(writes, 1L << 30);
      var records = new ArrayList<ShardEntry>();
      while (records.size() < writes) {
        records.add(each.put(1, records.size(), 2_000));
        each.store().sync(() -> {});
        each.world.runFor(Duration.ofNanos(records.size() == 1 ? 1_000_000 : 150_000));
      }
      each.sync();
      each.machine.kill();
      SimDisk.Snapshot sound = each.machine.disk().snapshot();
      for (ShardEntry hit : records.subList(writes - 3, writes)) {
        each.machine.kill();
        each.machine.disk().restore(sound);
        each.flip(hit.getBody());
        each.restart();
        assertThat(each.replica(1).last()).isEqualTo(writes);
        if (hit.equals(records.getLast()) || each.replica(1).damaged().isEmpty()) {
          assertThat(each.replica(1).body(hit.getKey())).isEqualTo(hit.getBody());
        } else {
          assertThat(each.replica(1).damaged()).containsExactly(hit.getPosition());
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aMarkMendsAnyBadByteOfTheLastFrameThatParityCannot(int bits) {
    for (int back = 1; back <= FRAME_BYTES; back++) {
      var each = new Rig(back, 1L << 30);
      ShardEntry record = each.put(1, 7, BODY_BYTES);
      each.sync();
      each.machine.disk().flip(LOG, endOf(each, record) - back, bits);
      spoilParity(each, record);
      each.restart();
      assertThat(each.replica(1).body(record.getKey())).isEqualTo(record.getBody());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void anyBadByteOfTheLastFrameThatCannotBeMendedLeavesTheStoreInDoubt(int bits) {
    for (int back = 1; back <= FRAME_BYTES; back++) {
      var each = new Rig(back, 1L << 30);
      ShardEntry record = each.put(1, 7, BODY_BYTES);
      each.sync();
      loseMarks(each);
      each.machine.disk().flip(LOG, endOf(each, record) - back, bits);
      spoilParity(each, record);
      each.restart();
      assertThat(each.store().inDoubt()).as("%d bytes from the end", back).isTrue();
    }
  }

  @Test
  void aCleanEndLeavesNoDoubtThoughFilesAreUsedAgain() {
    var small = new Rig(1, 4L << 20);
    for (int life = 0; life < 200; life++) {
      for (int writes = 0; writes < 10; writes++) {
        small.put(1, writes, small.random.nextInt(3000));
        small.sync();
      }
      small.rest();
      small.restart();
      assertThat(small.store().inDoubt()).as("life %d", life).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void noBadByteBelowACommitMarkMakesAReplicaOlderOrCostsAnother(int bits) {
    for (int back = 1; back <= FRAME_BYTES; back++) {
      int from = back;
      assertMarkedChangeIsNotForgotten(bits, end -> IntStream.of(end - from));
    }
  }

  @Test
  void norDoesTheLossOfAWholeMarkedWrite() {
    assertMarkedChangeIsNotForgotten(3, end -> IntStream.range(end - FRAME_BYTES, end + 512));
  }

  private static void assertMarkedChangeIsNotForgotten(
      int bits, IntFunction<IntStream> badOffsets) {
    var each = new Rig(1, 1L << 30);
    ShardEntry idle = each.put(2, 7, BODY_BYTES);
    each.put(1, 7, BODY_BYTES);
    each.rest();
    ShardEntry record = each.put(1, 7, BODY_BYTES);
    // Or the mark's copy would mend the record.
    ShardEntry filler = each.put(3, 7, 16_384);
    each.sync();
    // More bad sectors than the write's parity can mend.
    each.machine.disk().spoil(LOG, endOf(each, filler) - 12_000, 6_000, SimDisk.Spoiling.GARBLED);
    badOffsets.apply(endOf(each, record)).forEach(at -> each.machine.disk().flip(LOG, at, bits));
    for (int life = 0; life < 3; life++) {
      each.restart();
      assertThat(each.replica(2).body(idle.getKey())).isEqualTo(idle.getBody());
      if (each.world.probe("store_bit_corrected") > 0) {
        assertThat(each.replica(1).body(record.getKey())).isEqualTo(record.getBody());
      } else if (each.replica(1).last() > 0) {
        assertThat(each.replica(1).damaged()).containsExactly(record.getPosition());
      }
      each.world.runFor(Duration.ofMillis(100L << (4 * life)));
    }
  }

  private static void loseMarks(Rig rig) {
    rig.machine.kill();
    rig.machine.disk().wipe(name -> name.startsWith("mark-"));
  }

  /** It fills the first whole sector that is at least a header's length after the last record. */
  private static void spoilParity(Rig rig, ShardEntry last) {
    rig.machine.disk().corrupt(LOG, Math.ceilDiv(endOf(rig, last) + 56, 512) * 512L + 511);
  }

  private static int endOf(Rig rig, ShardEntry record) {
    return LogBytes.offsetOf(rig.machine.disk(), LOG, record.getBody()) + record.getBody().size();
  }

  @Test
  void damageIsNotTakenForATornWriteThoughTheDiskNeverRested() {
    rig.put(1, 1, 100);
    rig.sync();
    var records = new ArrayList<ShardEntry>();
    var synced = new ArrayList<ShardEntry>();
    // So many that the last write's parity, which is carried on for 32 KiB, cannot mend it.
    while (synced.size() < 400) {
      ShardEntry record = rig.put(1, 2 + records.size(), 100);
      records.add(record);
      rig.store().sync(() -> synced.add(record));
      rig.world.runFor(Duration.ofNanos(50_000));
    }
    ShardEntry hit = records.get(50);
    rig.flip(hit.getBody());
    rig.restart();
    assertThat(rig.replica(1).damaged()).containsExactly(hit.getPosition());
    assertThat(rig.replica(1).last()).isGreaterThanOrEqualTo(synced.getLast().getPosition());
  }

  @Test
  void anUncommittedFrameThatCannotSayWhoseItWasCostsOnlyItsOwnReplica() {
    ShardEntry idle = rig.put(1, 7, 100);
    rig.put(2, 7, 100);
    ShardEntry hit = rig.entry(ShardEntry.Kind.PUT, 2, Rig.key(7), 100);
    rig.replica(2).append(hit);
    rig.rest();
    rig.corrupt(hit.getHead());
    for (int life = 0; life < 2; life++) {
      rig.restart();
      assertThat(rig.store().replicas()).extracting(Store.Replica::id).containsExactly(1L);
      assertThat(rig.replica(1).body(idle.getKey())).isEqualTo(idle.getBody());
      rig.rest();
    }
  }

  @Test
  void anIdleStoreComesToRestThoughARecordStaysDamaged() {
    ShardEntry record = rig.put(1, 7, 100);
    rig.commit(1, ShardEntry.Kind.HEAD, 7, 0);
    rig.rest();
    // The record is now in a sealed segment, so a compaction moves its head.
    rig.restart();
    rig.put(1, 9, 100);
    rig.sync();
    rig.flip(record.getBody());
    rig.world.runFor(Duration.ofMinutes(2));
    assertThat(rig.replica(1).damaged()).hasSize(1);
    rig.put(1, 8, 100);
    rig.world.runFor(Duration.ofSeconds(10));
    assertThat(rig.world.probe("store_swept")).isBetween(1L, 2L);
  }

  @Test
  void aCompactionThatMeetsDamageKeepsWhatIsSoundOfEachRecord() {
    var small = new Rig(1, 16L << 20);
    ShardEntry badBody = small.put(1, 1, 100);
    ShardEntry badHead = small.put(1, 2, 100);
    ShardEntry sound = small.put(1, 3, 100);
    small.sync();
    small.flip(badBody.getBody());
    small.corrupt(badHead.getHead());
    // So quickly that the scrub does not come first.
    while (small.world.probe("store_swept") < 3) {
      small.put(1, 9, 10_000);
      small.sync();
    }
    small.rest();
    small.restart();

    Store.Replica replica = small.replica(1);
    assertThat(replica.damaged()).containsExactly(badBody.getPosition(), badHead.getPosition());
    assertThat(replica.headsOfDamaged())
        .extracting(ShardEntry::getHead)
        .containsExactly(badBody.getHead());
    assertThat(replica.body(sound.getKey())).isEqualTo(sound.getBody());
  }

  @ParameterizedTest
  @ValueSource(strings = {"log-2", "log-3"})
  void aLostSegmentMakesNoReplicaOlder(String lost) {
    // Each restart begins a segment. Only a mark tells that the last is missing.
    for (int life = 1; life <= 3; life++) {
      rig.restart();
      rig.put(1, 7, 100);
      rig.put(life + 1, 7, 100);
      rig.put(life + 1, 8, 100);
      rig.sync();
    }
    rig.machine.kill();
    rig.machine.disk().wipe(lost::equals);
    rig.restart();

    assertThat(rig.replica(1).last()).isZero();
    assertThat(rig.store().replicas()).allMatch(replica -> replica.last() == 2);
  }

  @Test
  void aCopyStopsBeforeADamagedRecord() {
    ShardEntry first = rig.put(1, 1, 100);
    ShardEntry second = rig.put(1, 2, 100);
    rig.put(1, 3, 100);
    rig.sync();
    rig.flip(second.getBody());
    Store.Page page = rig.replica(1).copy(0, 3, 1 << 20);
    assertThat(page.records()).containsExactly(first);
    assertThat(page.through()).isEqualTo(1);
  }

  @Test
  void aHeadForNoRecordIsDamageAndNotAnEmptyObject() {
    ShardEntry head = rig.commit(1, ShardEntry.Kind.HEAD, 7, 0);
    assertThatThrownBy(() -> rig.replica(1).body(head.getKey())).isInstanceOf(Refusal.class);
  }

  @Test
  void aScanThatMeetsDamageCanGoOnOnceItIsMended() {
    ShardEntry record = rig.put(1, 1, 100);
    rig.put(1, 2, 100);
    rig.sync();
    rig.corrupt(record.getHead());
    Store.Keys keys = rig.replica(1).keys();
    assertThatThrownBy(() -> keys.next(10)).isInstanceOf(Refusal.class);
    rig.replica(1).merge(record);
    assertThat(keys.next(10)).containsExactlyInAnyOrder(Rig.key(1), Rig.key(2));
  }
}
