package io.tenure.sim.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.wire.ShardEntry;
import io.tenure.sim.world.SimDisk;
import org.junit.jupiter.api.Test;

class FlippedBitTest {
  /** A header, a key and a head. */
  private static final int FRONT_BYTES = 56 + 5 + 16;

  @Test
  void noOneBitOfAFramesFrontCostsItsRecordOrItsReplica() {
    for (int bit = 0; bit < FRONT_BYTES * 8; bit++) {
      var rig = new Rig(1, 1L << 30);
      ShardEntry hit = rig.put(1, 7, 100);
      rig.put(1, 8, 5_000);
      rig.rest();
      SimDisk disk = rig.machine.disk();
      int start = LogBytes.offsetOf(disk, "log-1", hit.getBody()) - FRONT_BYTES;
      disk.flip("log-1", start + bit / 8, 1 << (bit % 8));
      for (int life = 0; life < 2; life++) {
        assertThat(rig.replica(1).keys().next(10)).as("bit %d", bit).hasSize(2);
        assertThat(rig.replica(1).head(hit.getKey())).isEqualTo(hit.getHead());
        assertThat(rig.replica(1).body(hit.getKey())).isEqualTo(hit.getBody());
        rig.restart();
      }
    }
  }
}
