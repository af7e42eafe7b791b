package io.tenure.sim.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.wire.ShardEntry;
import io.tenure.sim.world.SimDisk;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A store whose batches are often large has marks that copy them too. */
class GrownMarksTest {
  private final Rig rig = new Rig(1, 1L << 34);
  private final SimDisk disk = rig.machine.disk();

  @BeforeEach
  void grow() {
    for (int batch = 0; batch < 40; batch++) {
      rig.put(1, 1, 30_000);
      rig.sync();
    }
    assertThat(disk.contents("mark-0").size()).isGreaterThan(128 << 10);
  }

  @Test
  void theyMendAllOfSuchAWrite() {
    ShardEntry last = rig.put(1, 1, 100_000);
    rig.sync();
    int offset = LogBytes.offsetOf(disk, "log-1", last.getBody());
    disk.spoil("log-1", offset - 100, 100_000, SimDisk.Spoiling.GARBLED);
    rig.restart();

    assertThat(rig.replica(1).body(last.getKey())).isEqualTo(last.getBody());
  }

  @Test
  void aPowerCutInOneLeavesNoDamageAndLosesNothingSynced() {
    int kept = 0;
    for (int cut = 0; cut < 60; cut++) {
      ShardEntry synced = rig.put(1, 1, 60_000);
      rig.sync();
      ShardEntry open = rig.put(1, 1, 60_000);
      rig.store().sync(() -> {});
      rig.world.runFor(Duration.ofNanos(cut * 40_000L));
      rig.machine.powerOff();
      rig.restart();

      kept += rig.replica(1).last() == open.getPosition() ? 1 : 0;
      assertThat(rig.replica(1).body(open.getKey())).isIn(synced.getBody(), open.getBody());
    }
    assertThat(kept).isBetween(1, 59);
  }
}
