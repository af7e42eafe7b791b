package io.tenure.sim.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.sim.world.SimDisk;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;

/** Above its bound and that bound's margin, a disk has room for twice its records. */
class TightDiskTest {
  private static final int OBJECTS = 20_000;
  private static final int BODY_BYTES = 3_200;
  private static final int SAVES_A_TURN = 25;
  private static final int TURNS = 2_400;
  private static final long KEPT = 110L << 20;

  private final Rig rig = new Rig(1, 400L << 20);
  private long writtenBytes;

  @Test
  void compactionWritesAFewTimesWhatClientsDoAndNeverInABurst() {
    SimDisk disk = rig.machine.disk();
    disk.capacity(KEPT + (137L << 20));
    rig.store().keepFree(_ -> KEPT);
    for (int object = 0; object < OBJECTS; object++) {
      rig.put(object % 64, object, BODY_BYTES);
      if (object % 50 == 0) {
        rig.sync();
      }
    }
    rig.rest();
    var free = new LongSummaryStatistics();
    disk.watch(
        data -> {
          writtenBytes += data.remaining();
          free.accept(disk.freeBytes());
        });

    var turns = new LongSummaryStatistics();
    for (int turn = 0; turn < TURNS; turn++) {
      writtenBytes = 0;
      saveSome();
      if (turn >= TURNS / 3) {
        turns.accept(writtenBytes);
      }
    }

    double clientsBytes = SAVES_A_TURN * BODY_BYTES;
    assertThat(turns.getAverage() / clientsBytes).isLessThan(3.5);
    assertThat(turns.getMax() / clientsBytes).isLessThan(20);
    assertThat(free.getMin()).isGreaterThan(KEPT);
  }

  private void saveSome() {
    for (int save = 0; save < SAVES_A_TURN; save++) {
      int rank = (int) (OBJECTS * Math.pow(rig.random.nextDouble(), 1.5));
      int object = rank * 7919 % OBJECTS;
      rig.put(object % 64, object, BODY_BYTES);
    }
    rig.sync();
    rig.world.runFor(Duration.ofMillis(10));
  }
}
