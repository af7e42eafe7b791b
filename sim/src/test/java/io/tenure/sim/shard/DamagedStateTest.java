package io.tenure.sim.shard;

import static io.tenure.sim.shard.ShardCluster.SHARD;
import static io.tenure.sim.shard.ShardCluster.bytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.Change;
import io.tenure.core.shard.ShardMap;
import io.tenure.core.wire.ShardBatch;
import io.tenure.core.wire.ShardGivenUp;
import io.tenure.core.work.Permit;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A damaged state costs its own record at most, whoever comes to lead its shard. */
class DamagedStateTest extends OnSpareHosts {
  private static final String ROT = "this will rot";

  /** Too long for a mark's copy, so that nothing on its own disk mends it. */
  private static final String STATE = ROT + "x".repeat(9_000);

  DamagedStateTest() {
    cluster.save("other", "sound");
    cluster.save("k", "acknowledged");
  }

  @Test
  void anUnacknowledgedWriteThatIsDamagedOnTheOnlyDiskThatHasItCostsNothing() {
    crashWithAWriteOnThePrimaryAlone(a, b, c);

    assertThat(cluster.read("other")).isEqualTo("sound");
    assertThat(cluster.read("k")).isEqualTo("acknowledged");
  }

  @Test
  void withOneOtherDiskItCostsItsRecordAsThatDiskMayBeOld() {
    cluster.place(a, b);
    cluster.settle();
    crashWithAWriteOnThePrimaryAlone(a, b);

    assertOnlyItsRecordIsRefused();
    assertThat(cluster.host(b).store.replica(SHARD.packed()).last())
        .isEqualTo(cluster.host(a).store.replica(SHARD.packed()).last());
    cluster.until(() -> !cluster.host(b).store.replica(SHARD.packed()).damaged().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100_000})
  void aLastWriteThatIsDamagedOnEveryMemberCostsItsRecord(int moreBytes) {
    cluster.save("k", STATE + "x".repeat(moreBytes));
    kill(a, b, c);
    for (String name : List.of(a, b, c)) {
      cluster.machine(name).disk().ruin(bytes(ROT));
      cluster.machine(name).start();
    }

    assertOnlyItsRecordIsRefused();
  }

  @Test
  void aRecordThatNoReplicaHasSoundIsCopiedAsDamaged() {
    cluster.save("k", STATE);
    replaceAMemberAndRestartTheOthers();

    assertOnlyItsRecordIsRefused();
    assertThat(cluster.primary().headsOfDamaged()).hasSize(1);
  }

  @Test
  void soIsOneWhoseHeadNoReplicaCanRead() {
    cluster.world.await(
        cluster.primary().commit(new Change.Save(bytes("k"), bytes(ROT), bytes("state"))));
    replaceAMemberAndRestartTheOthers();

    assertOnlyItsRecordIsRefused();
  }

  @Test
  void aMemberThatMissedARuinedRecordDoesNotServeTheOneBeforeIt() {
    bringBackAMemberThatMissedARuin();

    assertOnlyItsRecordIsRefused();
    assertThatThrownBy(() -> cluster.primary().head(bytes("k"))).isInstanceOf(Refusal.class);
    assertThatThrownBy(() -> cluster.primary().scan().fronts(10)).hasMessageContaining("give-up");
  }

  @Test
  void aScanGetsPastAHeadThatNoReplicaCanReadOnceItIsGivenUp() {
    bringBackAMemberThatMissedARuin();
    ShardMap map = cluster.host(c).control.map();
    cluster.until(() -> map.state(SHARD).getRuinedCount() == 1);

    cluster.world.await(
        map.giveUp(
            List.of(
                ShardGivenUp.newBuilder()
                    .setShard(SHARD.packed())
                    .setVersion(2)
                    .addAllRuined(map.state(SHARD).getRuinedList())
                    .build())));
    cluster.settle();
    restart(a, b, c, d);

    assertThat(cluster.read("other")).isEqualTo("sound");
    assertThat(cluster.primary().scan().next(10)).containsExactly(bytes("other"));
    for (String name : List.of(a, b, c)) {
      assertThat(cluster.host(name).store.replica(SHARD.packed()).head(bytes("k"))).isNull();
    }
  }

  private void bringBackAMemberThatMissedARuin() {
    cluster.world.runFor(Duration.ofSeconds(4));
    kill(c);
    cluster.place(a, b, d);
    cluster.until(() -> cluster.primary().isFullyReplicated());
    cluster.world.await(
        cluster.primary().commit(new Change.Save(bytes("k"), bytes(ROT), bytes("state"))));
    cluster.save("other", "sound");
    cluster.world.runFor(Duration.ofSeconds(4));
    List.of(a, b, d).forEach(name -> cluster.machine(name).disk().corrupt(bytes(ROT)));
    cluster.world.runFor(Duration.ofMinutes(2));
    cluster.machine(c).start();
    cluster.place(c, a, b);
    cluster.world.runFor(Duration.ofSeconds(20));
  }

  private void restart(String... names) {
    kill(names);
    List.of(names).forEach(name -> cluster.machine(name).start());
    cluster.settle();
  }

  private void replaceAMemberAndRestartTheOthers() {
    cluster.save("other", "sound");
    cluster.world.runFor(Duration.ofSeconds(4));
    List.of(a, b, c).forEach(name -> cluster.machine(name).disk().corrupt(bytes(ROT)));
    // The scrub finds it, and a compaction leaves no replay that would.
    cluster.world.runFor(Duration.ofMinutes(2));
    cluster.place(a, b, d);
    cluster.world.runFor(Duration.ofSeconds(5));
    kill(a, b, c);
    cluster.world.runFor(Duration.ofSeconds(1));
    List.of(a, b, c).forEach(name -> cluster.machine(name).start());
  }

  private void crashWithAWriteOnThePrimaryAlone(String... members) {
    var lost = cluster.world.network().drop(flight -> flight.body() instanceof ShardBatch);
    cluster.startSave("k", STATE);
    cluster.world.runFor(Duration.ofMillis(20));
    kill(members);
    lost.heal();
    cluster.machine(a).disk().ruin(bytes(ROT));
    List.of(members).forEach(name -> cluster.machine(name).start());
  }

  private void assertOnlyItsRecordIsRefused() {
    assertThat(cluster.read("other")).isEqualTo("sound");
    cluster.save("other", "saved again");
    assertThatThrownBy(() -> cluster.primary().body(bytes("k"), Permit.WITHIN_STEP))
        .isInstanceOf(Refusal.class);
  }
}
