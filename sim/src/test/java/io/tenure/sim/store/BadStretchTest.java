package io.tenure.sim.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.wire.ShardEntry;
import io.tenure.sim.world.SimDisk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Several pages in a row are ruined, with the echoes and the ledger's lines that lie in them. */
class BadStretchTest {
  private static final int PAGE = 4096;
  private static final int REPLICAS = 5;
  private static final int SAVES = 2_000;

  @Test
  @ExpectedToFail(
      value = "ruined-frame-loses-shard: echoes and the ledger lie next to their frames",
      withExceptions = AssertionError.class)
  void aStretchThatTheLogHasLeftBehindCostsItsRecordsAndNoReplica() {
    for (int seed = 0; seed < 10; seed++) {
      var rig = new Rig(seed, 4L << 30);
      List<ShardEntry> saved = fill(rig);
      rig.machine.kill();
      long offset = (long) PAGE * rig.random.nextInt(1, 50);
      rig.machine.disk().spoil("log-1", offset, 4 * PAGE, SimDisk.Spoiling.GARBLED);
      rig.restart();

      assertThat(rig.world.probe("store_replica_lost")).as("seed %d", seed).isZero();
      for (int save = SAVES / 2; save < SAVES; save++) {
        ShardEntry entry = saved.get(save);
        assertThat(rig.replica(save % REPLICAS).body(entry.getKey())).isEqualTo(entry.getBody());
      }
      for (int id = 0; id < REPLICAS; id++) {
        assertThat(rig.replica(id).records()).isEqualTo(SAVES / REPLICAS);
      }
    }
  }

  private static List<ShardEntry> fill(Rig rig) {
    var saved = new ArrayList<ShardEntry>();
    for (int save = 0; save < SAVES; save++) {
      saved.add(rig.put(save % REPLICAS, save, 300));
      if (rig.random.nextInt(20) == 0) {
        rig.replica(save % REPLICAS).setMeta(rig.bytes(40));
      }
      if (rig.random.nextInt(4) == 0) {
        rig.sync();
      }
    }
    rig.sync();
    rig.rest();
    return saved;
  }
}
