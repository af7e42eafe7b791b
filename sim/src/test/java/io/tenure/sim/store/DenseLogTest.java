package io.tenure.sim.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.store.Store;
import io.tenure.core.wire.ShardEntry;
import io.tenure.core.wire.ShardEntry.Kind;
import io.tenure.sim.world.SimDisk;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * A dense host in small. Most of its records are tiny and at rest, and its thread is so busy that
 * the clients add 250 KB at each sync.
 */
class DenseLogTest {
  private static final int OBJECTS = 20_000;
  private static final int BODY_BYTES = 3000;
  private static final int CYCLES_A_TURN = 75;
  private static final int TURNS = 600;
  private static final long BOUND = 32 << 20;

  private final Rig rig = new Rig(1, 320L << 20);
  private final SimDisk disk = rig.machine.disk();
  private final Map<Integer, ShardEntry> saved = new HashMap<>();
  private final long liveBytes;

  DenseLogTest() {
    disk.latency(SimDisk.USUAL_LATENCY.plusNanos(1));
    rig.store().keepFree(_ -> BOUND * 110 / 100);
    for (int object = 0; object < OBJECTS; object++) {
      for (int record = 0; record < 5; record++) {
        rig.put(object % 64, record * OBJECTS + object, record == 0 ? BODY_BYTES : 0);
      }
      if (object % CYCLES_A_TURN == 0) {
        rig.sync();
      }
    }
    liveBytes = rig.store().replicas().stream().mapToLong(Store.Replica::bytes).sum();
  }

  @AfterEach
  void noMoveLostAnything() {
    assertThat(rig.store().replicas()).flatMap(Store.Replica::damaged).isEmpty();
    saved.forEach(
        (object, save) ->
            assertThat(rig.replica(object % 64).body(save.getKey())).isEqualTo(save.getBody()));
  }

  @Test
  void itsFilesStayWithinThreeTimesItsRecords() {
    var used = new LongSummaryStatistics();
    for (int turn = 0; turn < TURNS; turn++) {
      turn();
      used.accept(disk.usedBytes());
    }
    assertThat(used.getMax()).isLessThan(3 * liveBytes);
  }

  @Test
  void aCompactionOutrunsTheClientsNearABound() {
    rig.rest();
    disk.fillUntilFree(BOUND + liveBytes * 3 / 4);
    var free = new LongSummaryStatistics();
    for (int turn = 0; turn < TURNS; turn++) {
      turn();
      free.accept(disk.freeBytes());
    }
    assertThat(free.getMin()).isGreaterThan(BOUND);
  }

  private void turn() {
    for (int cycle = 0; cycle < CYCLES_A_TURN; cycle++) {
      int rank = (int) (OBJECTS * Math.pow(rig.random.nextDouble(), 2.5));
      int object = rank * 7919 % OBJECTS;
      rig.commit(object % 64, Kind.HEAD, object, 0);
      saved.put(object, rig.put(object % 64, object, BODY_BYTES));
      rig.commit(object % 64, Kind.HEAD, object, 0);
    }
    rig.sync();
  }
}
