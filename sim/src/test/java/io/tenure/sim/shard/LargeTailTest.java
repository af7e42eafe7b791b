package io.tenure.sim.shard;

import static io.tenure.sim.shard.ShardCluster.SHARD;
import static io.tenure.sim.shard.ShardCluster.bytes;
import static io.tenure.sim.world.HeapGauge.STATES;
import static io.tenure.sim.world.HeapGauge.largestState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.Change;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.ShardId;
import io.tenure.core.store.Store;
import io.tenure.core.wire.ReplicaMeta;
import io.tenure.core.wire.ShardBatch;
import io.tenure.protocol.Limits;
import io.tenure.sim.world.HeapGauge;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Uncommitted entries whose states together are larger than the heap. */
final class LargeTailTest extends OnSpareHosts {
  LargeTailTest() {
    List.of(a, b, c, d).forEach(name -> cluster.machine(name).heap(HeapGauge.HEAP_BYTES));
    List.of(a, b, c, d).forEach(name -> cluster.machine(name).restart());
    cluster.world.runFor(Duration.ofSeconds(5));
    cluster.settle();
  }

  @Test
  void aSubstituteTakesTheReleasesOfManyLargeObjects() {
    saveMany(STATES);
    watch(a, b, d);
    cluster.machine(c).powerOff();
    Async<List<Done>> releases = releaseAll(STATES);
    cluster.place(a, b, d);

    cluster.world.await(releases);
    assertReleasedOn(d, STATES);
  }

  @Test
  void membersThatHaveTheStatesAreNotSentThemAgain() {
    saveMany(STATES);
    cluster.drop(ShardBatch.class, c);
    releaseAll(STATES);
    cluster.world.runFor(Duration.ofMillis(10));
    kill(a, b, c);
    cluster.world.network().heal();
    long[] sentBytes = {0};
    cluster
        .world
        .network()
        .watch(flight -> sentBytes[0] += flight.body() instanceof ShardBatch ? flight.bytes() : 0);
    List.of(a, b, c).forEach(name -> cluster.machine(name).start());
    watch(a, b, c);

    cluster.settle();
    assertReleasedOn(c, STATES);
    assertThat(sentBytes[0]).isLessThan(Limits.STATE_BYTES);
  }

  @Test
  void aHostStartsThoughEveryShardEndsInALargeSave() {
    List<ShardId> shards = IntStream.range(0, 40).mapToObj(n -> new ShardId(2, n)).toList();
    cluster.place(
        shards.stream().map(each -> ShardCluster.placement(each, 3, List.of(a, b, c))).toList());
    cluster.until(() -> shards.stream().allMatch(cluster::settled));
    for (ShardId shard : shards) {
      PrimaryHandle primary = Objects.requireNonNull(cluster.primary(shard));
      cluster.world.await(
          primary.commit(new Change.Save(bytes("k"), bytes("head"), largestState())));
    }
    HeapGauge.assertFits(cluster.machine(b));

    kill(a, b, c);
    List.of(a, b, c).forEach(name -> cluster.machine(name).start());
    watch(a, b, c);
    cluster.until(() -> shards.stream().allMatch(cluster::settled));
    for (ShardId shard : shards) {
      assertThat(cluster.host(a).store.replica(shard.packed()).body(bytes("k")))
          .isEqualTo(largestState());
    }
  }

  @Test
  void aLargeSaveLeavesTheBackupsTailsAtOnce() {
    saveMany(1);
    cluster.world.runFor(Duration.ofMillis(10));
    Store.Replica disk = cluster.host(b).store.replica(SHARD.packed());
    assertThat(disk.committed()).isEqualTo(disk.last());
  }

  @Test
  void aSlowDiskPutsOffTheStatesOfManyPrimaries() {
    List<String> others = cluster.machines.keySet().stream().filter(n -> !n.equals(d)).toList();
    var shards = new ArrayList<ShardId>();
    for (String other : others) {
      shards.add(new ShardId(2, shards.size()));
      cluster.place(List.of(ShardCluster.placement(shards.getLast(), 2, List.of(other, d))));
    }
    cluster.until(() -> shards.stream().allMatch(cluster::settled));
    cluster.machine(d).disk().bandwidth(200 << 20);
    watch(d);
    var saves = new ArrayList<Async<Done>>();
    for (ShardId shard : shards) {
      PrimaryHandle primary = Objects.requireNonNull(cluster.primary(shard));
      for (int n = 0; n < 4; n++) {
        saves.add(primary.commit(new Change.Save(bytes("k" + n), bytes("head"), largestState())));
      }
    }
    cluster.world.await(Async.all(saves));
    assertThat(cluster.world.probe("shard_run_put_off")).isPositive();
  }

  @Test
  void aDiskWithPartOfTheStartingTailDoesNotClaimTheTerm() throws InvalidProtocolBufferException {
    // A restart forgets the last commits, so these acknowledged saves are in every disk's tail.
    PrimaryHandle primary = cluster.primary();
    cluster.world.await(
        Async.all(
            IntStream.range(0, 3)
                .mapToObj(
                    n ->
                        primary.commit(
                            new Change.Save(bytes("k" + n), bytes("owned"), largestState())))
                .toList()));
    kill(a, b, c);
    cluster.place(List.of(ShardCluster.placement(SHARD, 3, List.of(a, b, d))));
    cluster
        .world
        .network()
        .drop(
            flight ->
                flight.body() instanceof ShardBatch batch
                    && (!flight.to().name().equals(d) || bringsLastSave(batch)));
    List.of(a, b).forEach(name -> cluster.machine(name).start());
    cluster.until(() -> cluster.host(d).store.replica(SHARD.packed()).last() == 2);
    cluster.world.runFor(Duration.ofMillis(100));
    Store.Replica part = cluster.host(d).store.replica(SHARD.packed());
    assertThat(ReplicaMeta.parseFrom(part.meta()).getTerm()).isZero();

    String leader = cluster.state(SHARD).getNext().getMembers(0).getHost();
    kill(a, b, d);
    cluster.world.network().heal();
    List.of(a, b, c, d).stream()
        .filter(name -> !name.equals(leader))
        .forEach(name -> cluster.machine(name).start());
    assertThat(cluster.read("k2")).hasSize(Limits.STATE_BYTES);
  }

  private static boolean bringsLastSave(ShardBatch batch) {
    return batch.getRunsList().stream()
        .flatMap(run -> run.getEntriesList().stream())
        .anyMatch(entry -> entry.getKey().equals(bytes("k2")));
  }

  private void watch(String... names) {
    List<Machine<ShardHost>> hosts = List.of(names).stream().map(cluster::machine).toList();
    HeapGauge.watch(cluster.world, hosts, Duration.ofMillis(10));
  }

  private void saveMany(int count) {
    for (int n = 0; n < count; n++) {
      cluster.world.await(
          cluster
              .primary()
              .commit(new Change.Save(bytes("k" + n), bytes("owned"), largestState())));
    }
  }

  private Async<List<Done>> releaseAll(int count) {
    PrimaryHandle primary = cluster.primary();
    return Async.all(
        IntStream.range(0, count)
            .mapToObj(n -> primary.commit(new Change.Amend(bytes("k" + n), bytes("free"))))
            .toList());
  }

  private void assertReleasedOn(String name, int count) {
    Store.Replica disk = cluster.host(name).store.replica(SHARD.packed());
    cluster.until(() -> disk.committed() == disk.last());
    for (int n = 0; n < count; n++) {
      assertThat(disk.head(bytes("k" + n))).isEqualTo(bytes("free"));
      assertThat(disk.body(bytes("k" + n))).isEqualTo(largestState());
    }
  }
}
