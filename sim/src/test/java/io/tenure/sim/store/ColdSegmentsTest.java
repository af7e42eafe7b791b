package io.tenure.sim.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.store.LogStore;
import io.tenure.core.store.Store;
import io.tenure.core.wire.ShardEntry;
import io.tenure.core.wire.ShardEntry.Kind;
import io.tenure.sim.world.SimDisk;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A compaction keeps the records that it moves apart from what clients write meanwhile. */
class ColdSegmentsTest {
  private static final int SEEDS = Integer.getInteger("store.seeds", 50);
  private static final int REPLICAS = 8;
  private static final int PAGE = 4096;

  /** A store whose objects are saved a few times at each use. */
  private static final class Host {
    final Rig rig;
    final SimDisk disk;
    final int objects;
    final Release floor;

    /** Each replica's entries, from its first position. */
    final List<List<ShardEntry>> entries = new ArrayList<>();

    long[] syncedThrough = new long[REPLICAS];
    long clientsBytes;
    int usesInATurn = 8;

    Host(long seed, int objects, Release floor) {
      this(new Rig(seed, 256L << 20), objects, floor);
    }

    Host(Rig rig, int objects, Release floor) {
      this.rig = rig;
      disk = rig.machine.disk();
      this.objects = objects;
      this.floor = floor;
      ((LogStore) rig.store()).noteFloor(floor);
      for (int id = 0; id < REPLICAS; id++) {
        entries.add(new ArrayList<>());
      }
      for (int object = 0; object < objects; object++) {
        change(object, Kind.PUT);
      }
      rig.sync();
    }

    void change(int object, Kind kind) {
      int bytes = rig.random.nextInt(rig.random.nextInt(4000) == 0 ? 300_000 : 4_000);
      ShardEntry entry = rig.commit(object % REPLICAS, kind, object, bytes);
      entries.get(object % REPLICAS).add(entry);
      clientsBytes += entry.getBody().size();
    }

    void play(int turns) {
      for (int turn = 0; turn < turns; turn++) {
        for (int use = 0; use < usesInATurn; use++) {
          int object = (int) (objects * Math.pow(rig.random.nextDouble(), 2.5));
          List.of(Kind.HEAD, Kind.PUT, Kind.PUT, Kind.PUT, Kind.HEAD)
              .forEach(kind -> change(object, kind));
        }
        long[] through = entries.stream().mapToLong(List::size).toArray();
        rig.store().sync(() -> syncedThrough = through);
        rig.world.runFor(Duration.ofNanos(rig.random.nextInt(usesInATurn * 250_000)));
      }
    }

    void playUntilOneIsBegun() {
      long before = rig.world.probe("store_cold_segment");
      for (int turn = 0; rig.world.probe("store_cold_segment") == before; turn++) {
        assertThat(turn).as("turns with no cold segment").isLessThan(2_000);
        play(1);
      }
    }

    void restart() {
      rig.restart();
      ((LogStore) rig.store()).noteFloor(floor);
    }

    /** Returns how many records were refused as damaged. */
    int assertRight(long seed) {
      int refused = 0;
      for (int id = 0; id < REPLICAS; id++) {
        Store.Replica replica = rig.replica(id);
        assertThat(replica.last()).as("seed %d", seed).isGreaterThanOrEqualTo(syncedThrough[id]);
        List<ShardEntry> kept = entries.get(id);
        kept.subList((int) replica.last(), kept.size()).clear();
        Map<ByteString, ByteString> heads = new HashMap<>();
        Map<ByteString, ByteString> bodies = new HashMap<>();
        kept.forEach(entry -> heads.put(entry.getKey(), entry.getHead()));
        kept.stream()
            .filter(entry -> entry.getKind() == Kind.PUT)
            .forEach(entry -> bodies.put(entry.getKey(), entry.getBody()));
        for (ByteString key : heads.keySet()) {
          try {
            assertThat(replica.head(key)).as("seed %d", seed).isEqualTo(heads.get(key));
            assertThat(replica.body(key)).as("seed %d", seed).isEqualTo(bodies.get(key));
          } catch (Refusal damaged) {
            assertThat(replica.damaged()).contains(replica.position(key));
            refused++;
          }
        }
      }
      return refused;
    }
  }

  /** Of a segment. */
  private record Header(String file, long number, int previousEnd) {
    static final int BYTES = 64;

    /** Oldest first. */
    static List<Header> all(SimDisk disk) {
      return disk.list().stream()
          .filter(file -> file.startsWith("log-"))
          .map(file -> of(file, disk.contents(file).substring(0, BYTES).asReadOnlyByteBuffer()))
          .sorted(Comparator.comparingLong(Header::number))
          .toList();
    }

    private static Header of(String file, ByteBuffer bytes) {
      return new Header(file, bytes.getLong(4), bytes.getInt(16));
    }
  }

  @Test
  void theLogThenWritesMuchLessBesideTheStates() {
    assertThat(overhead(Release.V0_5_1)).isLessThan(overhead(Release.V0_5) * 0.87);
  }

  @Test
  void aReleaseThatMayStillReadTheLogFindsNone() {
    var host = new Host(1, 2_000, Release.V0_5);
    host.play(1_000);

    assertThat(host.rig.world.probe("store_swept")).isGreaterThan(2);
    assertThat(host.rig.world.probe("store_cold_segment")).isZero();
  }

  @Test
  void aPowerCutAtAnyMomentOfACompactionLeavesNoDamageAndLosesNothingSynced() {
    for (int seed = 0; seed < SEEDS / 8; seed++) {
      var host = new Host(seed, 1_000, Release.CURRENT);
      host.disk.garbleTornPages();
      for (int life = 0; life < 8; life++) {
        host.playUntilOneIsBegun();
        host.play(host.rig.random.nextInt(1 << host.rig.random.nextInt(8)));
        assertThat(host.assertRight(seed)).as("seed %d", seed).isZero();
        host.rig.machine.powerOff();
        host.restart();
        assertThat(host.assertRight(seed)).as("seed %d", seed).isZero();
      }
      assertThat(host.rig.world.probe("store_log_gap")).as("seed %d", seed).isZero();
    }
  }

  @Test
  void noOneBadPageCostsAReplicaAndNoBadHeaderARecord() {
    for (int seed = 0; seed < SEEDS / 2; seed++) {
      var host = new Host(seed, 1_000, Release.CURRENT);
      host.playUntilOneIsBegun();
      host.play(10 + host.rig.random.nextInt(150));
      host.rig.sync();
      host.rig.machine.kill();
      List<String> files =
          host.disk.list().stream().filter(name -> name.startsWith("log-")).toList();
      String file = files.get(host.rig.random.nextInt(files.size()));
      int pages = Math.max(1, host.disk.contents(file).size() / PAGE);
      boolean header = seed % 2 == 0;
      long from = header ? 0 : (long) PAGE * host.rig.random.nextInt(pages);
      host.disk.spoil(file, from, header ? 64 : PAGE, SimDisk.Spoiling.GARBLED);

      host.restart();

      assertThat(host.rig.world.probe("store_replica_lost")).as("seed %d", seed).isZero();
      assertThat(host.assertRight(seed)).as("seed %d", seed).isLessThan(header ? 1 : 50);
    }
  }

  /** At their usual size, one is as long as a replay looks ahead for the second copies. */
  @Test
  void aBadPageRightBeforeALargeOneCostsNoReplica() {
    var host = new Host(new Rig(2, 8L << 30), 40_000, Release.CURRENT);
    host.disk.fillUntilFree(220 << 20);
    host.usesInATurn = 40;
    host.playUntilOneIsBegun();
    host.play(2);
    host.rig.sync();
    List<Header> headers = Header.all(host.disk);
    int next = headers.stream().map(Header::previousEnd).toList().indexOf(Header.BYTES);
    Header cold = headers.get(next - 1);
    long swept = host.rig.world.probe("store_swept");
    while (host.disk.contents(cold.file()).size() < 8 << 20) {
      assertThat(host.rig.world.probe("store_swept")).isEqualTo(swept);
      host.rig.world.runFor(Duration.ofMillis(20));
    }
    assertThat(host.rig.world.probe("store_swept")).isEqualTo(swept);
    host.rig.machine.kill();
    int late = cold.previousEnd() - PAGE / 2;
    host.disk.spoil(
        headers.get(next - 2).file(), late - late % PAGE, PAGE, SimDisk.Spoiling.GARBLED);

    host.restart();

    assertThat(host.rig.world.probe("store_replica_lost")).isZero();
    assertThat(host.assertRight(1)).isLessThan(50);
  }

  @Test
  void theyTakeNoneOfWhatIsToBeKeptFree() {
    var host = new Host(1, 10_000, Release.CURRENT);
    long kept = 16 << 20;
    host.rig.store().keepFree(_ -> kept * 11 / 10);
    host.rig.rest();
    host.disk.fillUntilFree(kept + (24 << 20));
    var free = new LongSummaryStatistics();
    host.disk.watch(_ -> free.accept(host.disk.freeBytes()));

    host.play(2_000);

    assertThat(host.rig.world.probe("store_cold_segment")).isGreaterThan(10);
    assertThat(free.getMin()).isGreaterThan(kept);
    assertThat(host.assertRight(1)).isZero();
  }

  @Test
  void aDiskThatSomethingElseFillsMeanwhileOnlyHoldsThemUp() {
    var host = new Host(1, 2_000, Release.CURRENT);
    for (int turns = 0; turns < 8; turns++) {
      host.playUntilOneIsBegun();
      host.play(turns);
      long swept = host.rig.world.probe("store_swept");
      host.disk.fillUntilFree(0);
      host.rig.rest();
      assertThat(host.assertRight(turns)).isZero();

      host.disk.unfill();
      host.rig.rest();
      assertThat(host.rig.world.probe("store_swept")).isGreaterThan(swept);
    }
    host.restart();
    assertThat(host.assertRight(1)).isZero();
  }

  @Test
  void aPurgeThatMeetsOneLeavesNoReplacedState() {
    var host = new Host(1, 1_000, Release.CURRENT);
    for (int begun = 0; begun < 4; begun++) {
      host.playUntilOneIsBegun();
    }
    host.play(5);
    List<ByteString> replaced =
        host.rig.replica(0).keys().next(1_000).stream()
            .map(host.rig.replica(0)::body)
            .filter(body -> body.size() >= 32)
            .toList();
    for (int object = 0; object < 1_000; object += REPLICAS) {
      host.change(object, Kind.PUT);
    }
    var purged = new boolean[1];
    host.rig.store().purge(() -> purged[0] = true);
    for (int turn = 0; !purged[0]; turn++) {
      assertThat(turn).isLessThan(5_000);
      host.play(1);
    }

    for (String file : host.disk.list()) {
      ByteString contents = host.disk.contents(file);
      assertThat(replaced).allMatch(body -> LogBytes.indexOf(contents, body.substring(0, 32)) < 0);
    }
    assertThat(host.assertRight(1)).isZero();
  }

  /** What is written beside the clients' states, for each byte of those. */
  private static double overhead(Release floor) {
    var host = new Host(1, 8_000, floor);
    host.usesInATurn = 40;
    var written = new long[1];
    host.disk.watch(bytes -> written[0] += bytes.remaining());
    for (int lap = 0; lap < 9; lap++) {
      if (lap == 6) {
        written[0] = 0;
        host.clientsBytes = 0;
      }
      host.play(100);
      host.entries.forEach(List::clear);
    }
    return (double) written[0] / host.clientsBytes - 1;
  }
}
