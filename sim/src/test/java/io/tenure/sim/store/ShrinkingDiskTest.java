package io.tenure.sim.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.store.Store;
import io.tenure.core.wire.ShardEntry;
import io.tenure.sim.world.SimDisk;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Something else takes most of the disk, at various points between and within compactions. */
class ShrinkingDiskTest {
  private static final int RECORDS = 50_000;
  private static final int BODY_BYTES = 200;
  private static final long BOUND_BYTES = 80L << 20;

  private final Rig rig = new Rig(1, 1L << 30);

  @ParameterizedTest
  @ValueSource(ints = {300, 340, 380, 420, 460, 500, 540, 580})
  void aSweepUnderWayEndsBeforeTheBoundIsPassed(int roundsBefore) {
    rig.store().keepFree(reachable -> BOUND_BYTES * 110 / 100);
    for (int round = 0; round < roundsBefore; round++) {
      overwriteSome();
    }
    rig.machine.disk().fillUntilFree(BOUND_BYTES * 115 / 100);
    long leastFree = Long.MAX_VALUE;
    for (int round = 0; round < 200; round++) {
      overwriteSome();
      leastFree = Math.min(leastFree, rig.machine.disk().freeBytes());
    }
    assertThat(leastFree).isGreaterThan(BOUND_BYTES);
  }

  /** The margin is 3 MiB, and a checkpoint of these small records takes 7. */
  @ParameterizedTest
  @CsvSource({"0, false", "30, true", "60, false", "90, true", "120, false", "150, true"})
  void aCheckpointLargerThanTheMarginDoesNotPassTheBound(int roundsBefore, boolean restart) {
    var small = new Rig(1, 256L << 20);
    int records = 150_000;
    long bound = 20L << 20;
    Runnable bind = () -> small.store().keepFree(reachable -> bound * 110 / 100);
    IntConsumer writeRound =
        first -> {
          IntStream.range(first, first + 1000).forEach(n -> small.put(n % 50, n % records, 8));
          small.sync();
        };
    bind.run();
    int next = 0;
    for (; next < records + roundsBefore * 1000; next += 1000) {
      writeRound.accept(next);
    }
    small.world.runFor(Duration.ofMinutes(1));
    small.machine.disk().fillUntilFree(bound * 115 / 100);
    if (restart) {
      small.restart();
      bind.run();
    }
    long compactions = small.world.probe("store_swept");
    var free = new LongSummaryStatistics();
    small.machine.disk().watch(_ -> free.accept(small.machine.disk().freeBytes()));
    for (; small.world.probe("store_swept") < compactions + 8; next += 1000) {
      writeRound.accept(next);
    }
    assertThat(free.getMin()).isGreaterThan(bound);
  }

  /** No few segments then free as much as a checkpoint takes, so it must move many at once. */
  @Test
  void garbageThatLoadingSpreadEvenlyIsCollectedBeforeSavesAreRefused() {
    var loaded = new Rig(1, 2L << 30);
    int records = 100_000;
    long bound = 40L << 20;
    IntConsumer visit =
        n -> {
          loaded.put(n % 8, n, 70);
          loaded.commit(n % 8, ShardEntry.Kind.HEAD, n, 0);
          if (n % 20 == 0) {
            loaded.sync();
          }
        };
    for (int n = 0; n < records; n++) {
      loaded.put(8 + n % 8, n, 0);
      loaded.put(n % 8, n, 100);
      visit.accept(n);
    }
    loaded.rest();
    SimDisk disk = loaded.machine.disk();
    // A store sizes its segments for the disk that it starts on.
    disk.capacity(140L << 20);
    loaded.restart();
    loaded.store().keepFree(reachable -> bound * 110 / 100);
    visit.accept(0);
    loaded.rest();
    disk.fillUntilFree(bound * 115 / 100);
    var free = new LongSummaryStatistics();
    disk.watch(_ -> free.accept(disk.freeBytes() - loaded.store().owedBytes(0)));
    loaded.random.ints(records, 0, records).forEach(visit);
    assertThat(free.getMin()).isGreaterThan(bound);
  }

  /** The records are so small that a second head nearly doubles each. */
  @Test
  void grantsOfEveryRecordFitOnceSavesAreRefused() {
    var full = new Rig(1, 64L << 20);
    long bound = 10L << 20;
    SimDisk disk = full.machine.disk();
    full.store().keepFree(reachable -> bound * 110 / 100);
    var free = new LongSummaryStatistics();
    disk.watch(_ -> free.accept(disk.freeBytes()));
    var entry = ShardEntry.newBuilder().setHead(full.bytes(400));
    ObjIntConsumer<ShardEntry.Kind> change =
        (kind, n) -> {
          Store.Replica replica = full.replica(n % 8);
          replica.append(
              entry.setKind(kind).setKey(Rig.key(n)).setPosition(replica.last() + 1).build());
          replica.commit(replica.last());
          if (n % 20 == 0) {
            full.sync();
          }
        };
    int records = 0;
    while (disk.freeBytes() - full.store().owedBytes(0) > bound) {
      change.accept(ShardEntry.Kind.PUT, records++);
    }
    IntStream.range(0, records).forEach(n -> change.accept(ShardEntry.Kind.HEAD, n));
    assertThat(free.getMin()).isGreaterThan(bound);
  }

  /** Room that was lent can be taken by something else before the saves arrive. */
  @Test
  void savesUnderWayFitOnceTheDiskIsAtItsBound() {
    var half = new Rig(1, 64L << 20);
    long bound = 10L << 20;
    SimDisk disk = half.machine.disk();
    half.store().keepFree(reachable -> bound * 110 / 100);
    IntConsumer save =
        n -> {
          half.put(n % 8, n, 20_000);
          half.sync();
        };
    IntStream.range(0, 900).forEach(save);
    half.rest();
    disk.fillUntilFree(bound * 110 / 100);
    var free = new LongSummaryStatistics();
    free.accept(disk.freeBytes());
    disk.watch(_ -> free.accept(disk.freeBytes()));
    IntStream.range(900, 1200).forEach(save);
    assertThat(free.getMin()).isGreaterThan(bound);
  }

  private void overwriteSome() {
    for (int i = 0; i < 500; i++) {
      rig.put(1, rig.random.nextInt(RECORDS), BODY_BYTES);
    }
    rig.sync();
  }
}
