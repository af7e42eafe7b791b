package io.tenure.sim.shard;

import static io.tenure.sim.shard.ShardCluster.SHARD;
import static io.tenure.sim.shard.ShardCluster.bytes;
import static io.tenure.sim.shard.ShardCluster.placement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.Change;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ShardBatch;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CommitTest extends OnSpareHosts {
  @Test
  void aChangeIsNeitherShownNorAcknowledgedUntilEveryMemberHasIt() {
    var fault = cluster.drop(ShardBatch.class, c);
    Async<Done> save = cluster.startSave("k", "one");
    cluster.world.runFor(Duration.ofMillis(150));
    assertThat(save.isDone()).isFalse();
    assertThat(cluster.primary().head(bytes("k"))).isNull();

    fault.heal();
    cluster.world.await(save);
    assertThat(cluster.read("k")).isEqualTo("one");
  }

  @Test
  void allShardsShareOneBatchPerPeer() {
    List<ShardId> shards = IntStream.range(1, 101).mapToObj(n -> new ShardId(1, n)).toList();
    cluster.place(shards.stream().map(shard -> placement(shard, 3, List.of(a, b, c))).toList());
    cluster.until(() -> shards.stream().allMatch(cluster::settled));
    List<ShardBatch> batches = watchBatches();

    var saves = new ArrayList<Async<Done>>();
    for (ShardId shard : shards) {
      saves.add(
          Objects.requireNonNull(cluster.primary(shard))
              .commit(new Change.Save(bytes("k"), bytes("h"), bytes("b"))));
    }
    cluster.world.await(Async.all(saves));
    // One brings the entries, the next vouches for them, and the last says that they have
    // committed.
    assertThat(batches).extracting(ShardBatch::getRunsCount).hasSize(6).containsOnly(100);
    assertThat(batches.subList(2, 6))
        .flatExtracting(ShardBatch::getRunsList)
        .allMatch(run -> run.getEntriesCount() == 0);

    cluster.world.runFor(Duration.ofSeconds(2));
    batches.clear();
    cluster.world.runFor(Duration.ofSeconds(10));
    assertThat(batches).as("idle shards are silent").isEmpty();
  }

  @Test
  void aNewHeadTravelsWithoutTheBodyToCompleteMembers() {
    cluster.save("k", "x".repeat(10_000));
    var sizes = new ArrayList<Integer>();
    cluster
        .world
        .network()
        .drop(flight -> flight.body() instanceof ShardBatch && !sizes.add(flight.bytes()));
    cluster.world.await(cluster.primary().commit(new Change.Amend(bytes("k"), bytes("granted"))));
    assertThat(sizes).hasSize(2).allMatch(bytes -> bytes < 100);

    cluster.machine(a).kill();
    assertThat(cluster.read("k")).hasSize(10_000);
    assertThat(cluster.primary().head(bytes("k"))).isEqualTo(bytes("granted"));
  }

  @Test
  void aSaveIsSealedByItsVouchAndThatSoonAfter() {
    cluster.save("k", "one");
    cluster.world.runFor(Duration.ofMillis(2500));
    var writes = new ArrayList<Integer>();
    cluster.machine(a).disk().watch(bytes -> writes.add(bytes.remaining()));

    cluster.save("k", "two");
    assertThat(writes).as("the entry and the vouch, each with a mark").hasSize(4);
    cluster.world.runFor(Duration.ofMillis(15));
    assertThat(writes).as("and the other mark").hasSize(5);
  }

  @Test
  void aPatientHeadWaitsForItsSealThoughNothingFollowsIt() {
    cluster.save("k", "one");
    cluster.world.runFor(Duration.ofMillis(2500));
    cluster.machine(a).spaceWork(Duration.ofNanos(1));
    assertThat(cluster.primary().isCrowded()).isTrue();
    var writes = new ArrayList<Integer>();
    cluster.machine(a).disk().watch(bytes -> writes.add(bytes.remaining()));

    Async<Done> release =
        cluster.primary().commit(new Change.Amend(bytes("k"), bytes("free")), true);

    assertThat(cluster.world.runWithin(Duration.ofMillis(15), release::succeeded)).isTrue();
    assertThat(writes).as("the entry and both marks").hasSize(3);
  }

  @Test
  void tooMuchInFlightIsRefusedAtOnceAndTheRestCommits() {
    PrimaryHandle primary = cluster.primary();
    ByteString body = ByteString.copyFrom(new byte[4 << 20]);
    List<Async<Done>> saves =
        IntStream.range(0, 5)
            .mapToObj(n -> primary.commit(new Change.Save(bytes("k" + n), bytes("h"), body)))
            .toList();

    assertThatThrownBy(saves.getLast()::now)
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.OVERLOADED));
    cluster.world.await(Async.all(saves.subList(0, 4)));
    assertThat(primary.head(bytes("k4"))).isNull();
    cluster.world.await(primary.commit(new Change.Save(bytes("k4"), bytes("h"), body)));
  }

  @Test
  void aHostThatBreaksARuleIsNeverCountedTowardASave() {
    cluster.save("k", "one");
    cluster.host(c).objection = "freedisk > 1GiB";
    assertThat(outcome(cluster.startSave("k", "two"))).isEqualTo(ErrorCode.UNKNOWN);

    Async<Done> next = cluster.startSave("k", "three");
    assertThat(outcome(next)).isEqualTo(ErrorCode.RULES_UNMET);
    assertThatThrownBy(next::now).hasMessageContaining("freedisk > 1GiB");
    cluster.world.await(cluster.primary().commit(new Change.Amend(bytes("k"), bytes("released"))));

    cluster.place(a, b, d);
    cluster.world.await(cluster.startSave("k", "three"));
  }

  @Test
  void unmetRulesRefuseSavesAndNothingElse() {
    cluster.save("k", "one");
    cluster.machine(c).kill();
    cluster.place(
        List.of(placement(SHARD, 3, List.of(a, b)).toBuilder().setUnmet("one per rack").build()));
    cluster.settle();

    assertThatThrownBy(cluster.primary()::requireRules).hasMessage("one per rack");
    assertThat(outcome(cluster.startSave("k", "two"))).isEqualTo(ErrorCode.RULES_UNMET);
    assertThat(cluster.read("k")).isEqualTo("one");
    cluster.world.await(cluster.primary().commit(new Change.Remove(bytes("k"))));
    assertThat(cluster.read("k")).isNull();
  }

  @Test
  void aSaveThatEndsUpWithTwoCopiesIsNotAcknowledged() {
    PrimaryHandle spell = cluster.primary();
    cluster.machine(c).powerOff();
    assertThat(outcome(cluster.startSave("k", "one"))).isEqualTo(ErrorCode.UNKNOWN);
    assertThat(spell.serving()).isFalse();
    assertThat(cluster.primary().firstTerm()).isGreaterThan(spell.firstTerm());
    // The record is there now, and a repeat must still wait for a third copy.
    assertThat(outcome(cluster.startSave("k", "one"))).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void aDeposedPrimaryNeitherCommitsNorConfirms() {
    cluster.substituting = true;
    cluster.save("k", "one");
    PrimaryHandle old = cluster.primary();
    var cut = cluster.isolate(a);
    cluster.until(() -> cluster.primary().firstTerm() > old.firstTerm());
    cluster.save("k", "two");

    Async<Done> read = old.confirm();
    Async<Done> write = old.commit(new Change.Save(bytes("k"), bytes("h"), bytes("stale")));
    cut.heal();
    assertThat(outcome(read)).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(outcome(write)).isEqualTo(ErrorCode.UNKNOWN);
    assertThat(cluster.read("k")).isEqualTo("two");
  }

  private ErrorCode outcome(Async<Done> refused) {
    return cluster.world.await(
        refused.handle(
            _ -> {
              throw new AssertionError("it succeeded");
            },
            refusal -> Async.of(refusal.code())));
  }

  private List<ShardBatch> watchBatches() {
    var batches = new ArrayList<ShardBatch>();
    cluster
        .world
        .network()
        .drop(flight -> flight.body() instanceof ShardBatch batch && !batches.add(batch));
    return batches;
  }
}
