package io.tenure.sim.shard;

import static io.tenure.sim.shard.ShardCluster.SHARD;
import static io.tenure.sim.shard.ShardCluster.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.work.Permit;
import io.tenure.sim.world.SimDisk;
import io.tenure.sim.world.SimDisk.Spoiling;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The same block of the store goes bad on every member of a shard, right after its last save. */
class BadBlockTest {
  private static final int BLOCK = 4096;

  @ParameterizedTest
  @EnumSource
  void eachSaveIsServedOrRefused(Spoiling how) {
    int served = 0;
    for (String file : List.of("log-1", "log-2", "mark-0", "mark-1")) {
      for (int block = 0; block < (file.startsWith("log") ? 4 : 1); block++) {
        served += savesServedAfter(how, file, block);
      }
    }
    assertThat(served).isPositive();
  }

  private static int savesServedAfter(Spoiling how, String file, int block) {
    var cluster = new ShardCluster(1, 3);
    cluster.place("h1", "h2", "h3");
    var saved = new TreeMap<String, String>();
    saveSome(cluster, saved, "old");
    // A restart begins a segment.
    cluster.machines.values().forEach(machine -> machine.restart());
    cluster.world.runFor(Duration.ofSeconds(1));
    cluster.settle();
    saveSome(cluster, saved, "new");
    for (var machine : cluster.machines.values()) {
      machine.powerOff();
      SimDisk disk = machine.disk();
      assertThat(disk.list()).contains("log-2").doesNotContain("log-3");
      disk.spoil(file, (long) block * BLOCK, BLOCK, how);
    }
    cluster.machines.values().forEach(machine -> machine.start());
    if (!cluster.world.runWithin(Duration.ofSeconds(10), () -> cluster.primary(SHARD) != null)) {
      return 0;
    }
    PrimaryHandle primary = cluster.primary();
    int served = 0;
    for (Map.Entry<String, String> save : saved.entrySet()) {
      try {
        assertThat(primary.body(bytes(save.getKey()), Permit.WITHIN_STEP).toStringUtf8())
            .as("%s with block %d of %s %s", save.getKey(), block, file, how)
            .isEqualTo(save.getValue());
        served++;
      } catch (Refusal damaged) {
        assertThat(primary.head(bytes("none"))).isNull();
      }
    }
    return served;
  }

  private static void saveSome(ShardCluster cluster, Map<String, String> saved, String state) {
    for (int key = 0; key < 4; key++) {
      saved.put("k" + key, (state + key).repeat(key == 3 ? 2_500 : 300));
      cluster.save("k" + key, saved.get("k" + key));
    }
  }
}
