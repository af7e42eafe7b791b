package io.tenure.sim.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.store.Store;
import io.tenure.core.wire.ShardEntry;
import io.tenure.sim.world.SimDisk;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A log that is written fast has its marks follow their batches, with no copy of them. */
class HeavyLogTest {
  private static final int BODY_BYTES = 60_000;
  private static final int PAGE = 4096;

  private final Rig rig = new Rig(1, 1L << 34);
  private final SimDisk disk = rig.machine.disk();
  private long writtenBytes;

  @Test
  void itWritesEachStateOnceUntilItIsLightAgain() {
    burst();
    assertThat(writtenForEachByte()).isLessThan(1.3);

    rig.rest();
    assertThat(writtenForEachByte()).isGreaterThan(2);
  }

  @ParameterizedTest
  @EnumSource
  void damageToAllOfItsLastWriteDoesNotBringBackTheStateBefore(SimDisk.Spoiling how) {
    ShardEntry idle = rig.put(2, 1, 100);
    burst();
    ShardEntry last = rig.put(1, 1, BODY_BYTES);
    rig.sync();
    rig.machine.powerOff();
    String file = fileOf(last);
    int frame = LogBytes.offsetOf(disk, file, last.getHead()) - last.getKey().size() - 56;
    disk.spoil(file, frame, disk.contents(file).size() - frame, how);

    rig.restart();

    assertThat(rig.replica(2).body(idle.getKey())).isEqualTo(idle.getBody());
    assertThat(rig.store().replicas())
        .filteredOn(replica -> replica.id() == 1)
        .allSatisfy(replica -> assertThat(replica.damaged()).contains(last.getPosition()));
  }

  @Test
  void aPowerCutAtAnyMomentLeavesNoDamageAndLosesNothingSynced() {
    disk.garbleTornPages();
    int kept = 0;
    for (int cut = 0; cut < 30; cut++) {
      burst();
      ShardEntry synced = rig.put(1, 1, BODY_BYTES);
      rig.sync();
      ShardEntry open = rig.put(1, 1, BODY_BYTES);
      var told = new boolean[1];
      rig.store().sync(() -> told[0] = true);
      rig.world.runFor(SimDisk.USUAL_LATENCY.multipliedBy(cut).dividedBy(8));
      rig.machine.powerOff();
      rig.restart();

      Store.Replica replica = rig.replica(1);
      kept += replica.last() == open.getPosition() ? 1 : 0;
      assertThat(replica.body(open.getKey()))
          .isIn(open.getBody(), (told[0] ? open : synced).getBody());
    }
    assertThat(kept).isBetween(1, 29);
    assertThat(rig.world.probe("store_log_gap")).isZero();
  }

  @Test
  void aMarkThatFollowedItsBatchMendsThePageThatTheNextWriteGarbles() {
    burst();
    ShardEntry last = rig.put(1, 1, BODY_BYTES);
    rig.sync();
    rig.put(2, 1, BODY_BYTES);
    rig.store().sync(() -> {});
    disk.onNextWrite(rig.machine::powerOff);
    rig.world.runFor(Duration.ofMillis(1));
    String file = fileOf(last);
    int end = LogBytes.offsetOf(disk, file, last.getBody()) + BODY_BYTES;
    disk.spoil(file, end - end % PAGE, PAGE, SimDisk.Spoiling.GARBLED);

    rig.restart();

    assertThat(rig.replica(1).body(last.getKey())).isEqualTo(last.getBody());
  }

  /** A small disk has small segments, each of which ends a batch. */
  @Test
  void aBacklogOfBatchesTakesOneSyncsTimeForEach() {
    var small = new Rig(1, 256L << 20);
    small.machine.disk().latency(Duration.ofMillis(10));
    for (int batch = 0; batch < 40; batch++) {
      small.put(1, batch, 300_000);
      small.store().sync(() -> {});
      small.world.runFor(Duration.ofMillis(1));
    }
    long began = small.world.nowNanos();
    small.sync();

    assertThat(Duration.ofNanos(small.world.nowNanos() - began)).isLessThan(Duration.ofMillis(800));
  }

  /** The marks' files grow at its start, while the log is still light. */
  private void burst() {
    for (int batch = 0; batch < 220; batch++) {
      rig.put(1, 1, BODY_BYTES);
      rig.sync();
    }
  }

  private double writtenForEachByte() {
    writtenBytes = 0;
    disk.watch(bytes -> writtenBytes += bytes.remaining());
    for (int batch = 0; batch < 20; batch++) {
      rig.put(1, 1, BODY_BYTES);
      rig.sync();
    }
    return writtenBytes / (20.0 * BODY_BYTES);
  }

  private String fileOf(ShardEntry entry) {
    return disk.list().stream()
        .filter(name -> name.startsWith("log-"))
        .filter(name -> LogBytes.indexOf(disk.contents(name), entry.getHead()) >= 0)
        .findFirst()
        .orElseThrow();
  }
}
