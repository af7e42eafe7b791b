package io.tenure.sim.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.wire.ShardEntry;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class CompactionCrashTest {
  /** Nobody waits for the later writes, so only the compaction can ask for a mark. */
  @Test
  void aSavedRecordOutlastsPowerCutsJustAfterItsOldSegmentIsFreed() {
    long garbled = 0;
    for (int seed = 0; seed < 200; seed++) {
      var rig = new Rig(seed, 4L << 20);
      rig.machine.disk().garbleTornPages();
      ShardEntry saved = rig.put(1, 1, 100);
      rig.sync();
      while (rig.world.probe("store_swept") <= seed % 8) {
        rig.put(1, 2, rig.random.nextInt(3_000));
        rig.world.runFor(Duration.ofNanos(rig.random.nextInt(1_000_000)));
      }

      for (int cuts = 0; cuts < 20; cuts++) {
        rig.restart();
        assertThat(rig.world.probe("store_log_gap")).as("seed %d", seed).isZero();
        assertThat(rig.replica(1).body(saved.getKey())).isEqualTo(saved.getBody());
      }
      garbled += rig.world.probe("sim_page_garbled");
    }
    assertThat(garbled).isPositive();
  }

  @Test
  void noCompactionEndsWithoutANewMark() {
    var rig = new Rig(1, 4L << 20);
    var disk = rig.machine.disk();
    for (int key = 0; key < 2; key++) {
      rig.put(1, key, 100);
      rig.sync();
    }
    for (int swept = 0; swept < 8; swept++) {
      var marks = List.of(disk.contents("mark-0"), disk.contents("mark-1"));
      while (rig.world.probe("store_swept") <= swept) {
        rig.put(1, 2, rig.random.nextInt(3_000));
        rig.world.runFor(Duration.ofNanos(rig.random.nextInt(1_000_000)));
      }
      assertThat(List.of(disk.contents("mark-0"), disk.contents("mark-1"))).isNotEqualTo(marks);
    }
  }
}
