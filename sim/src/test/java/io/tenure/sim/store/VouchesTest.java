package io.tenure.sim.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Release;
import io.tenure.core.store.LogStore;
import io.tenure.core.store.Store;
import io.tenure.core.wire.ReplicaMeta;
import io.tenure.sim.store.LogBytes.Found;
import io.tenure.sim.world.SimDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Vouches share a frame, and are kept as well as any metadata. */
class VouchesTest {
  private static final int SEEDS = Integer.getInteger("store.seeds", 50);
  private static final int VOUCHES = 16;
  private static final int PAGE = 4096;

  private final Map<Long, ReplicaMeta> metas = new TreeMap<>();
  private Rig rig = new Rig(1, 1L << 30);

  @Test
  void theLogKeepsItsFirstFormatUntilItIsAllowedAnother() {
    ((LogStore) rig.store()).noteFloor(Release.V0_3_1);
    vouch(1, 5);
    rig.sync();
    assertThat(vouchFrames()).isEmpty();

    rig.restart();
    assertAllAreRight(true);
    vouch(3, 7);
    allowLatestFormat();
    vouch(1, 8);
    vouch(3, 9);
    rig.sync();
    assertThat(vouchFrames()).hasSize(1);
    rig.restart();
    assertAllAreRight(true);
  }

  @Test
  void whatHasSyncedOutlastsCrashesAndCompactions() {
    long compactions = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      begin(seed, 4L << 20);
      for (int life = 0; life < 5; life++) {
        run(400);
        rig.machine.restart();
        assertAllAreRight(true);
        allowLatestFormat();
      }
      compactions += rig.world.probe("store_swept");
    }
    assertThat(compactions).isGreaterThan(SEEDS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void oneBadPageCostsNoReplicaAndMoreLeaveNoneOlder(int pages) {
    for (int seed = 0; seed < 2 * SEEDS; seed++) {
      begin(seed, 1L << 30);
      run(1_000);
      rig.machine.kill();
      SimDisk disk = rig.machine.disk();
      List<Found> frames = vouchFrames();
      int at = frames.get(frames.size() - 1 - rig.random.nextInt(20)).offset();
      disk.spoil("log-1", at - at % PAGE, pages * PAGE, SimDisk.Spoiling.GARBLED);
      rig.machine.start();
      assertAllAreRight(pages == 1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatIsRuinedWithItsEchoCostsItsReplicaUnlessALaterOneFollows(boolean followed) {
    allowLatestFormat();
    rig.put(2, 1, 10);
    vouch(1, 5);
    rig.sync();
    rig.put(1, 1, 5_000);
    rig.rest();
    if (followed) {
      vouch(1, 6);
      rig.rest();
    }
    // Or a mark's copy of the last page would mend the echo.
    rig.put(2, 1, 20_000);
    rig.rest();
    SimDisk disk = rig.machine.disk();
    LogBytes.frames(disk, 0, LogBytes.ECHO)
        .forEach(echo -> disk.corrupt(echo.file(), echo.offset() + LogBytes.HEADER_BYTES));
    disk.corrupt("log-1", vouchFrames().getFirst().offset() + LogBytes.HEADER_BYTES);
    rig.restart();

    assertThat(rig.store().replicas()).hasSize(followed ? 2 : 1);
    assertAllAreRight(false);
  }

  private void begin(long seed, long diskBytes) {
    rig = new Rig(seed, diskBytes);
    metas.clear();
    allowLatestFormat();
  }

  private void run(int calls) {
    for (int call = 0; call < calls; call++) {
      long id = rig.random.nextInt(1, 7);
      int pick = rig.random.nextInt(100);
      if (pick < 45) {
        rig.put(id, rig.random.nextInt(20), rig.random.nextInt(1_000));
      } else if (pick < 80) {
        vouch(id, rig.replica(id).last() + rig.random.nextInt(2));
      } else if (pick < 85) {
        metas.put(id, ReplicaMeta.newBuilder().setTerm(call).build());
        rig.replica(id).setMeta(metas.get(id).toByteString());
      } else if (pick < 86) {
        metas.remove(id);
        rig.replica(id).drop();
      } else {
        rig.store().sync(() -> {});
        rig.world.runFor(Duration.ofNanos(rig.random.nextInt(1_000_000)));
      }
    }
    rig.sync();
  }

  private void vouch(long id, long from) {
    ReplicaMeta before = metas.getOrDefault(id, ReplicaMeta.getDefaultInstance());
    metas.put(id, before.toBuilder().setUnvouchedFrom(from).build());
    rig.replica(id).vouch(from);
  }

  private void assertAllAreRight(boolean present) {
    List<Long> kept = rig.store().replicas().stream().map(Store.Replica::id).toList();
    metas.forEach(
        (id, meta) -> {
          ByteString expected =
              present || kept.contains(id) ? meta.toByteString() : ByteString.EMPTY;
          assertThat(rig.replica(id).meta()).as("replica %d", id).isEqualTo(expected);
        });
  }

  private List<Found> vouchFrames() {
    return LogBytes.frames(rig.machine.disk(), 0, VOUCHES);
  }

  private void allowLatestFormat() {
    ((LogStore) rig.store()).noteFloor(Release.V0_4);
  }
}
