package io.tenure.sim.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.store.Store;
import io.tenure.core.wire.ShardEntry;
import io.tenure.sim.world.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StoreModelTest {
  private static final int SEEDS = Integer.getInteger("store.seeds", 50);
  private static final int PAGE = 4096;

  /**
   * What a restart recovered outlives the next crash too. Only where a crash garbles pages can it
   * undo what had never synced, since a restart writes that again.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCrashLeavesTheStoreAsItWasAfterSomeCallSinceTheLastSync(boolean garbling) {
    long compactions = 0;
    long torn = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      var rig = new Rig(seed, 4L << (20 + seed % 4));
      if (garbling) {
        rig.machine.disk().garbleTornPages();
      }
      var traffic = new Traffic(rig);
      List<Map<Long, Model>> unsynced = List.of();
      for (int life = 0; life < 12; life++) {
        List<Map<Long, Model>> possible = run(rig, traffic, unsynced, rig.random.nextInt(500));
        assertShows(rig, traffic.models);
        rig.machine.restart();
        Map<Long, Model> recovered = contents(rig);
        var match = possible.stream().filter(models -> explains(models, recovered)).findFirst();
        assertThat(match).as("seed %d, life %d", seed, life).isPresent();
        unsynced = possible.subList(0, garbling ? possible.indexOf(match.orElseThrow()) : 0);
        traffic.models.clear();
        traffic.models.putAll(match.orElseThrow());
        traffic.models.forEach((id, model) -> rig.replica(id).commit(model.committed()));
      }
      rig.rest();
      long sweptWhenIdle = rig.world.probe("store_swept");
      rig.rest();
      assertThat(rig.world.probe("store_swept"))
          .as("seed %d sweeps on", seed)
          .isEqualTo(sweptWhenIdle);
      assertThat(rig.world.probe("store_log_gap")).as("torn writes taken for damage").isZero();
      compactions += rig.world.probe("store_swept");
      torn += rig.world.probe("store_torn_write");
    }
    assertThat(compactions).isGreaterThan(SEEDS);
    assertThat(torn).isGreaterThan(SEEDS / 2);
  }

  @ParameterizedTest
  @CsvSource({"true, 10", "false, 2"})
  void afterDamageAReplicaIsAbsentOrAnswersRightlyOrRefuses(boolean onlyBits, int keptPerLost) {
    long lost = 0;
    long kept = 0;
    long met = 0;
    for (int seed = 0; seed < 4 * SEEDS; seed++) {
      var rig = new Rig(seed, 4L << (20 + seed % 4));
      var traffic = new Traffic(rig);
      run(rig, traffic, List.of(), 200 + rig.random.nextInt(600));
      rig.rest();
      List<String> files = rig.machine.disk().corruptible();
      for (int flips = 1 + rig.random.nextInt(4); flips > 0; flips--) {
        rig.machine.disk().corrupt(files.get(rig.random.nextInt(files.size())), onlyBits);
      }
      for (int life = 0; life < 2; life++) {
        rig.machine.restart();
        for (Store.Replica replica : rig.store().replicas()) {
          assertNothingWrong(replica, traffic.models.get(replica.id()), seed);
          kept++;
        }
        rig.rest();
      }
      lost += rig.world.probe("store_replica_lost");
      met += rig.world.probe("store_log_gap");
    }
    assertThat(met).isPositive();
    assertThat(lost).isGreaterThanOrEqualTo(onlyBits ? 0 : 1).isLessThan(kept / keptPerLost);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true", "true,true"})
  void noOneBadPageCostsAReplica(boolean rested, boolean withAHeader) {
    long restored = 0;
    for (int seed = 0; seed < 4 * SEEDS; seed++) {
      var rig = new Rig(seed, 16L << (20 + seed % 4));
      var traffic = new Traffic(rig);
      run(rig, traffic, List.of(), 200 + rig.random.nextInt(3000));
      rig.sync();
      // What follows a copied tail in one write is echoed only by the next.
      rig.put(Traffic.REPLICAS, 1, 10);
      rig.sync();
      if (rested) {
        rig.rest();
      }
      rig.machine.kill();
      spoilAPage(rig, withAHeader);
      for (int life = 0; life < 2; life++) {
        rig.machine.restart();
        assertThat(rig.world.probe("store_replica_lost")).as("seed %d", seed).isZero();
        for (var each : traffic.models.entrySet()) {
          assertNothingWrong(rig.replica(each.getKey()), each.getValue(), seed);
        }
        rig.rest();
      }
      restored += rig.world.probe("store_frames_restored");
    }
    assertThat(restored).isGreaterThan(SEEDS / 2);
  }

  /** The last write's frames may have no echo yet. */
  @Test
  void aBadPageRightAfterASyncLeavesAReplicaAbsentOrRight() {
    int kept = 0;
    for (int seed = 0; seed < 4 * SEEDS; seed++) {
      var rig = new Rig(seed, 16L << 20);
      var traffic = new Traffic(rig);
      run(rig, traffic, List.of(), 40 + rig.random.nextInt(40));
      rig.put(Traffic.REPLICAS, 1, 20_000);
      rig.sync();
      rig.machine.kill();
      spoilAPage(rig, false);
      rig.machine.start();
      for (Store.Replica replica : rig.store().replicas()) {
        if (traffic.models.containsKey(replica.id())) {
          assertNothingWrong(replica, traffic.models.get(replica.id()), seed);
          kept++;
        }
      }
    }
    assertThat(kept).isGreaterThan(4 * SEEDS);
  }

  private static void spoilAPage(Rig rig, boolean withAHeader) {
    SimDisk disk = rig.machine.disk();
    List<String> files =
        disk.list().stream()
            .filter(name -> name.startsWith("log-") && disk.contents(name).size() > PAGE)
            .toList();
    String file = files.get(rig.random.nextInt(files.size()));
    long page = withAHeader ? 0 : rig.random.nextInt(1, disk.contents(file).size() / PAGE);
    disk.spoil(file, page * PAGE, PAGE, SimDisk.Spoiling.GARBLED);
  }

  /**
   * Returns each state that a crash now could leave.
   *
   * @param unsynced the states from the last finished sync to the one that was recovered
   */
  private static List<Map<Long, Model>> run(
      Rig rig, Traffic traffic, List<Map<Long, Model>> unsynced, int calls) {
    var history = new ArrayList<>(unsynced);
    history.add(new TreeMap<>(traffic.models));
    var synced = new int[1];
    for (int call = 0; call < calls; call++) {
      traffic.call();
      history.add(new TreeMap<>(traffic.models));
      int now = history.size() - 1;
      if (rig.random.nextInt(4) == 0) {
        rig.store().sync(() -> synced[0] = now);
      }
      if (rig.random.nextInt(3) == 0) {
        rig.world.runFor(
            Duration.ofNanos(
                rig.random.nextLong(rig.random.nextInt(100) == 0 ? 2_000_000_000 : 300_000)));
      }
    }
    return history.subList(synced[0], history.size());
  }

  private static Map<Long, Model> contents(Rig rig) {
    var contents = new TreeMap<Long, Model>();
    for (long id = 0; id < Traffic.REPLICAS; id++) {
      contents.put(id, Model.of(rig.replica(id)));
    }
    return contents;
  }

  private static boolean explains(Map<Long, Model> models, Map<Long, Model> recovered) {
    return recovered.entrySet().stream()
        .allMatch(one -> models.getOrDefault(one.getKey(), Model.EMPTY).explains(one.getValue()));
  }

  private static void assertShows(Rig rig, Map<Long, Model> models) {
    models.forEach(
        (id, model) -> {
          Store.Replica replica = rig.replica(id);
          assertThat(Model.of(replica)).isEqualTo(model.shown());
          assertThat(replica.records()).isEqualTo(model.live().size());
          assertThat(replica.keys().next(1000))
              .containsExactlyInAnyOrderElementsOf(
                  model.live().stream().map(ShardEntry::getKey).toList());
          for (ShardEntry record : model.records().values()) {
            assertThat(replica.head(record.getKey())).isEqualTo(headOf(record));
            assertThat(replica.body(record.getKey())).isEqualTo(record.getBody());
          }
        });
  }

  private static void assertNothingWrong(Store.Replica replica, Model model, int seed) {
    if (model.equals(Model.EMPTY)) {
      // A drop may be undone, as a deleted file's may.
      return;
    }
    assertThat(replica.meta()).as("seed %d", seed).isEqualTo(model.meta());
    assertThat(replica.last()).as("seed %d", seed).isEqualTo(model.last());
    replica.commit(model.committed());
    assertThat(replica.records()).isEqualTo(model.live().size());
    for (ShardEntry record : model.records().values()) {
      assertReadsOrRefuses(replica, record, () -> replica.head(record.getKey()), headOf(record));
      assertReadsOrRefuses(replica, record, () -> replica.body(record.getKey()), record.getBody());
    }
  }

  private static void assertReadsOrRefuses(
      Store.Replica replica, ShardEntry record, Supplier<ByteString> read, ByteString expected) {
    try {
      assertThat(read.get()).isEqualTo(expected);
    } catch (Refusal damaged) {
      assertThat(replica.damaged()).contains(record.getPosition());
    }
  }

  private static ByteString headOf(ShardEntry record) {
    return Model.isTombstone(record) ? null : record.getHead();
  }
}
