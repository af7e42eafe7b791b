package io.tenure.sim.shard;

import static io.tenure.sim.shard.ShardCluster.SHARD;
import static io.tenure.sim.shard.ShardCluster.bytes;
import static io.tenure.sim.shard.ShardCluster.members;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.Change;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.wire.CommitReceipts;
import io.tenure.core.wire.CopyPage;
import io.tenure.core.wire.CopyRequest;
import io.tenure.core.wire.ShardBatch;
import io.tenure.core.wire.ShardBatchAck;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Disks that come back as they were, older or empty. Each story breaks some simpler rule. */
class RestartTest extends OnSpareHosts {
  @Test
  void aRestartedReplicaDoesNotResumeItsTerm() {
    cluster.place(a, b);
    cluster.settle();
    cluster.substituting = true;
    PrimaryHandle old = cluster.primary();
    var beforeTheSeal = cluster.machine(b).disk().snapshot();
    cluster.isolate(a);
    cluster.until(() -> cluster.primary().firstTerm() > old.firstTerm());

    cluster.machine(b).kill();
    cluster.machine(b).disk().restore(beforeTheSeal);
    cluster.machine(b).start();
    cluster.world.network().heal();
    cluster
        .world
        .network()
        .drop(f -> f.to().name().equals(a) && !(f.body() instanceof ShardBatchAck));
    Async<Done> stale = old.commit(new Change.Save(bytes("k"), bytes("h"), bytes("stale")));
    assertThat(cluster.world.await(stale.map(_ -> true).recover(_ -> Async.of(false)))).isFalse();
    assertThat(cluster.world.probe("shard_batch_for_earlier_process")).isPositive();
  }

  @Test
  void theLaterOfTwoDisksWinsOverOneThatWasRolledBack() {
    cluster.save("k", "one");
    var old = cluster.machine(a).disk().snapshot();
    cluster.save("k", "two");
    kill(a, b, c);
    cluster.machine(a).disk().restore(old);
    cluster.place(List.of(ShardCluster.placement(SHARD, 3, List.of(a, d, e))));

    cluster.machine(a).start();
    assertUnavailable();
    cluster.machine(b).start();
    assertThat(cluster.read("k")).isEqualTo("two");
  }

  @Test
  void twoWipedDisksWaitForTheThirdAndNeverOpenEmpty() {
    cluster.save("k", "one");
    kill(a, b, c);
    for (String name : List.of(a, b)) {
      cluster.machine(name).disk().wipe();
      cluster.machine(name).start();
    }
    assertUnavailable();
    assertThat(cluster.leader().shards.whyUnavailable(SHARD)).contains("waits for " + c);

    cluster.machine(c).start();
    assertThat(cluster.read("k")).isEqualTo("one");
    cluster.settle();
    assertThat(cluster.onDisk(a, "k")).isEqualTo("one");
  }

  /** Two old disks that no voter can notice are past what a shard survives, but it must agree. */
  @Test
  void aDiskThatTheShardWentOnWithoutIsReplacedAndNotMixedIn() {
    cluster.world.network().drop(flight -> flight.body() instanceof CommitReceipts);
    cluster.save("k", "one");
    var backups =
        List.of(cluster.machine(a).disk().snapshot(), cluster.machine(b).disk().snapshot());
    cluster.save("k", "forked");
    cluster.save("only on c", "forked");
    cluster.world.runFor(Duration.ofSeconds(3));
    cluster.machine(c).pause();
    kill(a, b);
    cluster.machine(a).disk().restore(backups.getFirst());
    cluster.machine(b).disk().restore(backups.getLast());
    cluster.machine(a).start();
    cluster.machine(b).start();
    assertThat(cluster.read("k")).isEqualTo("one");

    cluster.machine(c).resume();
    cluster.save("next", "two");
    cluster.settle();

    assertThat(cluster.world.probe("shard_fork_discarded")).isEqualTo(1);
    assertThat(cluster.onDisk(c, "k")).isEqualTo("one");
  }

  @Test
  void threeWipedDisksLeaveTheShardRefused() {
    cluster.save("k", "one");
    kill(a, b, c);
    for (String name : List.of(a, b, c)) {
      cluster.machine(name).disk().wipe();
      cluster.machine(name).start();
    }
    assertUnavailable();
  }

  @Test
  void anIncompleteMemberReopensTheShardAndFillsItFromAFormerOne() {
    cluster.save("old", "one");
    cluster.copying = false;
    kill(b, c);
    cluster.place(a, d, e);
    cluster.save("new", "two");
    kill(a);
    cluster.machine(a).disk().wipe();
    cluster.machine(a).start();
    assertUnavailable();

    // Nobody ever told b that the last entry of its tail was committed.
    cluster.machine(b).start();
    assertThat(cluster.read("old")).isEqualTo("one");
    assertThat(cluster.read("new")).isEqualTo("two");
  }

  @Test
  void aGrantCarriesTheStateToASubstitute() {
    cluster.save("k", "sword");
    cluster.copying = false;
    kill(c);
    cluster.place(a, b, d);
    cluster.world.await(cluster.primary().commit(new Change.Amend(bytes("k"), bytes("granted"))));
    cluster.save("next", "tells the members that the grant committed");
    assertThat(cluster.onDisk(d, "k")).isEqualTo("sword");
    cluster.copying = true;
    cluster.settle();

    kill(a, b);
    cluster.place(d, e);
    assertThat(cluster.read("k")).isEqualTo("sword");
    assertThat(cluster.primary().head(bytes("k"))).isEqualTo(bytes("granted"));
  }

  @Test
  void aReturningReplicaDropsTheEntriesThatNeverCommitted() {
    cluster.save("older", "leaves the substitute incomplete, so that no copy is dropped");
    cluster.save("k", "kept");
    var faults = List.of(cluster.drop(ShardBatch.class, b), cluster.drop(ShardBatch.class, c));
    cluster.startSave("k", "never committed");
    cluster.world.runFor(Duration.ofMillis(50));
    kill(a);
    faults.forEach(fault -> fault.heal());
    cluster.copying = false;
    cluster.place(b, c, d);
    cluster.save("other", "takes the same position");

    cluster.machine(a).start();
    cluster.place(a, b, c);
    cluster.copying = true;
    cluster.settle();
    assertThat(cluster.world.probe("shard_tail_dropped")).isOne();
    assertThat(members(cluster.state(SHARD)).getFirst()).isEqualTo(a);
    assertThat(cluster.read("k")).isEqualTo("kept");
    assertThat(cluster.read("other")).isEqualTo("takes the same position");
  }

  @Test
  void aReturningReplicaKeepsTheEntriesThatDid() {
    cluster.save("k", "only in tails");
    cluster.copying = false;
    kill(b, c);
    cluster.place(a, d, e);
    cluster.world.network().drop(flight -> flight.body() instanceof CopyPage);
    cluster.machine(b).start();
    cluster.place(a, b, d);
    cluster.until(() -> cluster.state(SHARD).getCompleteList().contains(b));
    assertThat(cluster.onDisk(b, "k")).isEqualTo("only in tails");
  }

  /** A commit is not synced, so a member can have heard of one that the primary's disk forgot. */
  @Test
  void aRestartedPrimaryIsNotDeposedByItsOwnForgottenCommit() {
    cluster.save("old", "leaves the substitutes something to copy");
    cluster.copying = false;
    kill(b, c);
    cluster.place(a, d, e);
    var asked = new ArrayList<CopyRequest>();
    var late =
        cluster
            .world
            .network()
            .hold(
                flight ->
                    flight.body() instanceof CopyRequest request
                        && flight.to().name().equals(a)
                        && asked.add(request));
    cluster.save("k", "one");
    cluster.read("k");
    var beforeTheLedgerNotesIt = cluster.machine(a).disk().snapshot();
    cluster.copying = true;
    cluster.until(() -> !asked.isEmpty());
    long before = cluster.state(SHARD).getOpen().getMembers(0).getIncarnation();
    kill(a, d, e);
    cluster.machine(a).disk().restore(beforeTheLedgerNotesIt);
    var unanswered = cluster.drop(ShardBatchAck.class, a);
    List.of(a, d, e).forEach(name -> cluster.machine(name).start());
    cluster.until(
        () ->
            cluster.state(SHARD).getNext().getMembersList().stream()
                .limit(1)
                .anyMatch(
                    member -> member.getHost().equals(a) && member.getIncarnation() != before));
    cluster.world.runFor(Duration.ofMillis(50));
    assertThat(cluster.host(a).store.replica(SHARD.packed()).committed())
        .isLessThan(asked.getFirst().getCommitted());
    late.heal();
    cluster.world.runFor(Duration.ofMillis(10));
    unanswered.heal();
    assertThat(cluster.read("k")).isEqualTo("one");
  }

  @Test
  void aTailLargerThanABatchIsTakenInParts() {
    cluster.substituting = true;
    cluster.machine(c).powerOff();
    String body = "x".repeat(1 << 20);
    List<Async<Done>> saves =
        List.of("1", "2", "3", "4").stream().map(key -> cluster.startSave(key, body)).toList();
    cluster.world.await(Async.all(saves));
    assertThat(cluster.world.probe("shard_tail_in_parts")).isPositive();
  }

  @Test
  void theWholeClusterComesBackFromAPowerCut() {
    cluster.save("k", "one");
    cluster.world.await(cluster.primary().commit(new Change.Amend(bytes("k"), bytes("granted"))));
    cluster.machines.values().forEach(Machine::powerOff);
    cluster.machines.values().forEach(Machine::start);
    assertThat(cluster.read("k")).isEqualTo("one");
    assertThat(cluster.primary().head(bytes("k"))).isEqualTo(bytes("granted"));
  }
}
