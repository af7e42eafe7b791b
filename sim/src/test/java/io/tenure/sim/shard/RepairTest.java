package io.tenure.sim.shard;

import static io.tenure.sim.shard.ShardCluster.SHARD;
import static io.tenure.sim.shard.ShardCluster.bytes;
import static io.tenure.sim.shard.ShardCluster.members;
import static io.tenure.sim.shard.ShardCluster.placement;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.Change;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.CopyPage;
import io.tenure.core.wire.CopyRequest;
import io.tenure.core.wire.ShardEntry;
import io.tenure.sim.world.SimDisk;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RepairTest extends OnSpareHosts {
  @Test
  void aHostThatReturnsFetchesOnlyWhatItMissed() {
    fill(50, 100);
    cluster.copying = false;
    cluster.machine(c).kill();
    cluster.place(a, b, d);
    cluster.save("missed", "one");
    cluster.world.runFor(Duration.ofSeconds(50));

    var copied = new ArrayList<ShardEntry>();
    cluster
        .world
        .network()
        .drop(
            flight -> {
              if (flight.body() instanceof CopyPage page) {
                copied.addAll(page.getRecordsList());
              }
              return false;
            });
    cluster.machine(c).start();
    cluster.place(a, b, c);
    cluster.copying = true;
    cluster.settle();
    assertThat(copied).extracting(ShardEntry::getKey).containsExactly(bytes("missed"));
    cluster.until(() -> cluster.host(d).shards.replicasHeld() == 0);
  }

  @Test
  void aShardWaitsLongerForItsSubstituteWhileAPlanIsUnderWayButNotForEver() {
    cluster.leader().control.map().planningUntil(new Async<Done>());
    cluster.machine(c).kill();

    cluster.world.runFor(Duration.ofSeconds(2));
    assertThat(members(cluster.state(SHARD))).contains(c);
    cluster.world.runFor(Duration.ofSeconds(1));
    assertThat(members(cluster.state(SHARD))).containsExactly(a, b);
  }

  @Test
  void aPlannedMoveNeverLowersTheCompleteCopies() {
    fill(20, 50_000);
    cluster.place(List.of(placement(SHARD, 3, List.of(d, e, c))));
    cluster.world.runUntil(
        () -> {
          assertThat(cluster.state(SHARD).getCompleteCount()).isGreaterThanOrEqualTo(3);
          return cluster.settled(SHARD);
        });
    cluster.until(() -> cluster.host(a).shards.replicasHeld() == 0);
    cluster.until(() -> cluster.host(b).shards.replicasHeld() == 0);
    assertThat(cluster.read("key19")).hasSize(50_000);
  }

  @Test
  void noCopyIsDroppedWhenTheTargetOfAMoveDies() {
    fill(20, 50_000);
    cluster.copying = false;
    cluster.place(a, b, d);
    cluster.machine(d).kill();
    cluster.world.runFor(Duration.ofSeconds(10));
    assertThat(members(cluster.state(SHARD))).containsExactlyInAnyOrder(a, b, c);
    assertThat(cluster.onDisk(c, "key0")).hasSize(50_000);
  }

  @Test
  void aCopyOutlivesItsSourceAndLeaksNoReservation() {
    fill(40, 50_000);
    var sources = new ArrayList<String>();
    cluster
        .world
        .network()
        .drop(f -> f.body() instanceof CopyRequest && !sources.add(f.to().name()));
    cluster.place(List.of(placement(SHARD, 3, List.of(a, b, d))));
    cluster.world.runUntil(() -> sources.size() == 3);
    assertThat(cluster.host(d).reservations).isOne();

    cluster.machine(sources.getLast()).powerOff();
    cluster.until(() -> cluster.state(SHARD).getCompleteList().contains(d));
    assertThat(cluster.host(d).reservations).isZero();
    assertThat(cluster.onDisk(d, "key39")).hasSize(50_000);
  }

  @Test
  void theShardWithFewestCopiesIsRepairedFirst() {
    List<ShardId> shards = IntStream.range(0, 12).mapToObj(n -> new ShardId(2, n)).toList();
    ShardId endangered = shards.getLast();
    cluster.place(
        shards.stream()
            .map(id -> placement(id, 3, List.of(a, id.equals(endangered) ? e : b, c)))
            .toList());
    cluster.until(() -> shards.stream().allMatch(cluster::settled));
    for (ShardId shard : shards) {
      cluster.world.await(
          Objects.requireNonNull(cluster.primary(shard))
              .commit(new Change.Note(bytes("k"), bytes("h"))));
    }
    cluster.copying = false;
    cluster.machine(c).kill();
    cluster.machine(e).kill();
    cluster.place(shards.stream().map(id -> placement(id, 3, List.of(a, b, d))).toList());
    cluster.world.runFor(Duration.ofSeconds(3));

    var order = new ArrayList<ShardId>();
    cluster
        .world
        .network()
        .drop(
            f ->
                f.from().name().equals(d)
                    && f.body() instanceof CopyRequest request
                    && !order.add(ShardId.unpack(request.getShard())));
    cluster.copying = true;
    cluster.until(() -> shards.stream().allMatch(cluster::settled));
    assertThat(order).hasSize(12).startsWith(endangered);
  }

  @Test
  void tombstonesAreForgottenAndAnOldDiskBringsNoRecordBack() {
    cluster.save("kept", "one");
    cluster.save("gone", "two");
    cluster.save("later", "three");
    var beforeTheRemoval = cluster.machine(c).disk().snapshot();
    cluster.world.await(cluster.primary().commit(new Change.Remove(bytes("gone"))));
    cluster.world.runFor(Duration.ofSeconds(35));
    for (String name : List.of(a, b, c)) {
      assertThat(cluster.host(name).store.replica(SHARD.packed()).copy(0, 4, 1 << 20).records())
          .extracting(ShardEntry::getKey)
          .containsExactly(bytes("kept"), bytes("later"));
    }

    cluster.machine(c).kill();
    cluster.machine(c).disk().restore(beforeTheRemoval);
    cluster.machine(c).start();
    cluster.until(() -> cluster.world.probe("shard_behind_horizon") > 0);
    cluster.place(c, a, b);
    cluster.settle();
    assertThat(cluster.read("gone")).isNull();
    assertThat(cluster.read("kept")).isEqualTo("one");
  }

  @Test
  void aDamagedRecordIsNeverServedAndIsRebuilt() {
    String body = "a very particular sword ".repeat(10);
    cluster.save("k", body);
    fill(10, 5000);
    cluster.machine(a).restart();
    cluster.until(() -> cluster.host(a).shards.primary(SHARD) != null);
    damage(cluster.machine(a).disk(), body);

    assertThat(cluster.read("k")).isEqualTo(body);
    assertThat(cluster.world.probe("shard_record_damaged")).isPositive();
    cluster.until(() -> cluster.host(a).store.replica(SHARD.packed()).damaged().isEmpty());
    assertThat(cluster.onDisk(a, "k")).isEqualTo(body);
  }

  @Test
  void aMemberWithADamagedTailDeclinesToLeadUntilItIsMended() {
    String body = "a very particular sword ".repeat(10);
    cluster.place(a, b);
    cluster.save("k", body);
    fill(10, 5000);
    cluster.machine(b).restart();
    cluster.world.runFor(Duration.ofSeconds(3));
    cluster.settle();
    damage(cluster.machine(b).disk(), body);
    cluster.copying = false;
    cluster.world.network().drop(flight -> flight.body() instanceof CopyPage);
    cluster.world.await(cluster.primary().commit(new Change.Amend(bytes("k"), bytes("granted"))));

    cluster.place(b, a);
    cluster.until(() -> cluster.world.probe("shard_tail_unreadable") > 0);
    assertThat(cluster.read("k")).isEqualTo(body);
    cluster.copying = true;
    cluster.world.network().heal();
    cluster.settle();
    assertThat(cluster.onDisk(b, "k")).isEqualTo(body);
  }

  private static void damage(SimDisk disk, String text) {
    for (String file : disk.list()) {
      String contents = disk.contents(file).toString(StandardCharsets.ISO_8859_1);
      for (int at = contents.indexOf(text);
          at >= 0;
          at = contents.indexOf(text, at + text.length())) {
        disk.flip(file, at + 20, 1);
      }
    }
  }

  private void fill(int records, int size) {
    for (int n = 0; n < records; n++) {
      cluster.save("key" + n, "x".repeat(size));
    }
  }
}
