package io.tenure.sim.shard;

import static io.tenure.sim.shard.ShardCluster.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.PrimaryHandle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Changes that no player waits for share their syncs, where that costs nobody much. */
class SharedSyncsTest extends OnSpareHosts {
  private static final long MILLISECOND = 1_000_000;

  private final PrimaryHandle primary = cluster.primary();
  private int syncs;
  private int keys;

  SharedSyncsTest() {
    List.of(a, b, c).forEach(name -> cluster.machine(name).disk().watch(_ -> syncs++));
    cluster.save("first", "so that the logs are open");
  }

  @Test
  void aStreamOfPatientChangesNeedsFarFewerSyncs() {
    stream(false, 500);
    int hurried = syncs;
    syncs = 0;
    stream(true, 500);
    assertThat(syncs).isLessThan(hurried * 6 / 10);
  }

  @Test
  void aHurriedChangeWaitsNoLongerAmongPatientOnes() {
    long alone = timed(false);
    for (int round = 0; round < 20; round++) {
      stream(true, 50);
      var _ = save(true);
      cluster.world.runFor(Duration.ofNanos(100_000));
      assertThat(timed(false)).isLessThan(alone + MILLISECOND);
    }
  }

  @Test
  void aLoneCallerIsSeldomKeptWaiting() {
    stream(true, 100);
    long hurried = 0;
    long patient = 0;
    for (int round = 0; round < 300; round++) {
      patient += timed(true);
    }
    for (int round = 0; round < 300; round++) {
      hurried += timed(false);
    }
    assertThat(patient).isLessThan(hurried * 5 / 4);
  }

  private void stream(boolean patient, int changes) {
    var saves = new ArrayList<Async<Done>>();
    for (int n = 0; n < changes; n++) {
      saves.add(save(patient));
      cluster.world.runFor(Duration.ofNanos(700_000));
    }
    cluster.world.await(Async.all(saves));
  }

  private long timed(boolean patient) {
    long began = cluster.world.nowNanos();
    cluster.world.await(save(patient));
    return cluster.world.nowNanos() - began;
  }

  private Async<Done> save(boolean patient) {
    var key = bytes("k" + keys++);
    return patient
        ? primary.patiently(() -> primary.save(key, bytes("h"), bytes("b")))
        : primary.save(key, bytes("h"), bytes("b"));
  }
}
