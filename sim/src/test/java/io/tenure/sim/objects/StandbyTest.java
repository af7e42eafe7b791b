package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Holding;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.record.Key;
import io.tenure.core.record.ServedShard;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.ShardBatch;
import io.tenure.core.wire.ShardMark;
import io.tenure.core.wire.ShardRun;
import io.tenure.core.wire.ShardsDrained;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Request;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StandbyTest {
  private final Stage stage = Stage.of("a", "b", "c", "d", "e");
  private final String first = stage.keepers("a", "escrow").get(1);
  private final String second = stage.keepers("a", "escrow").get(2);

  @AfterEach
  void noPromiseIsBroken() {
    stage.group.check();
  }

  @Test
  void aRetiredHolderThatStillReachesItsStandbysIsRefusedOnceTheHeirHasReadThem() {
    Hold proof = retireHolderUnheard();
    stage.run(23);
    stage.hold("c", "escrow", "e");
    assertThat(stage.group.node("a").sessions().live(proof.getSession())).isNotNull();

    assertThat(stage.raw("a", Request.newBuilder().setRead(proof)).hasFailure()).isTrue();
    assertThat(stage.raw("a", Stage.write(proof, 1, "late")).hasFailure()).isTrue();
  }

  @Test
  void soItIsIfItsCopyComesWhileTheirSealsCommit() {
    Hold proof = retireHolderUnheard();
    var sealing = new HashSet<String>();
    var slow =
        stage
            .world
            .network()
            .hold(
                flight -> {
                  if (!(flight.body() instanceof ShardBatch batch)) {
                    return false;
                  }
                  if (batch.getRunsList().stream().anyMatch(StandbyTest::seals)) {
                    sealing.add(flight.from().cluster());
                  }
                  return sealing.contains(flight.from().cluster());
                });
    stage.world.runUntil(() -> sealing.containsAll(List.of(first, second)));
    stage.world.after(Duration.ofMillis(100), slow::heal);

    assertThat(stage.raw("a", Stage.write(proof, 1, "late")).getFailure().getMessage())
        .contains("handed over");
  }

  private static boolean seals(ShardRun run) {
    ShardId shard = ShardId.unpack(run.getShard());
    return shard.table() != ShardId.DIRECTORY
        && shard.index() == Ids.shard(Ids.hash("e"), 2)
        && run.getEntriesList().stream()
            .filter(entry -> Key.parse(entry.getKey()).kind() == Key.Kind.MARK)
            .anyMatch(
                entry ->
                    ServedShard.parse(entry.getHead(), ShardMark.getDefaultInstance()).getOpenFrom()
                        > 0);
  }

  @Test
  void aStandbyThatIsRetiredStillGivesUpTheWriteThatOnlyItHad() {
    stage.put("a", "escrow", "e", "old");
    stage.drop(ClusterRequest.KindCase.COPY, (from, to) -> from.equals("a") && to.equals(second));
    stage.put("a", "escrow", "e", "new");
    stage.darken("a");
    stage.group.change(second, new ConfigChange.Retire(List.of("a", first), true, second));

    assertThat(stage.get(second, "escrow", "e")).isEqualTo("new");
  }

  @Test
  void aStandbyIsNotSafeToSwitchOffUntilTheHolderHasCopiedItsRecordsElsewhere() {
    stage.put("a", "escrow", "e", "offer");
    var stuck = stage.drop(ClusterRequest.KindCase.COPY, (from, to) -> from.equals("a"));
    stage.retire(second, first, second);
    stage.run(60);
    assertThat(safeToSwitchOff()).isEmpty();

    stuck.heal();
    stage.awaitHandover(second);
    stage.run(1); // Until the clusters have it on disk.
    assertThat(safeToSwitchOff()).containsExactly(first);
    stage.group.hosts(first).forEach(Machine::powerOff);
    stage.darken("a");
    stage.retire(second, "a", second);
    assertThat(stage.get(second, "escrow", "e")).isEqualTo("offer");
  }

  /** Both lists have the object at one generation. */
  @Test
  void theLaterOfAHoldersListsWins() {
    stage.put("a", "escrow", "e", "old");
    stage.world.network().drop(flight -> flight.body() instanceof ShardsDrained);
    stage.drop(ClusterRequest.KindCase.COPY, (from, to) -> from.equals("a") && to.equals(first));
    stage.retire(second, first, second);
    stage.run(1);
    stage.put("a", "escrow", "e", "new");
    stage.darken("a");
    stage.retire(second, "a", second);

    assertThat(stage.get(second, "escrow", "e")).isEqualTo("new");
  }

  /** The refusal is lost, so the holder sends the very same copy through another contact. */
  @ParameterizedTest
  @ValueSource(strings = {"h1", "h2", "h3"})
  void aCopyThatReachedTooFewReplicasIsNotAcknowledgedWhenRepeated(String down) {
    List<Holding> held =
        IntStream.range(0, 8).mapToObj(n -> stage.hold("a", "escrow", "e" + n)).toList();
    stage.drop(ClusterRequest.KindCase.COPY, (from, to) -> from.equals("a") && to.equals(second));
    stage
        .world
        .network()
        .drop(
            flight ->
                flight.body() instanceof Failure
                    && flight.from().cluster().equals(first)
                    && flight.to().cluster().equals("a"));
    stage.group.host(first + "/" + down).powerOff();

    held.stream()
        .map(owner -> stage.client("a").write(owner, "on two disks"))
        .toList()
        .forEach(stage::refusal);
  }

  private Hold retireHolderUnheard() {
    Hold proof = stage.holdDeaf("a", "escrow", "e");
    stage.drop(ClusterRequest.KindCase.RECALL, (from, to) -> true);
    stage.drop(ClusterRequest.KindCase.ADOPT, (from, to) -> true);
    // One that answers at its retirement is waited for until its sessions have ended.
    var cut = stage.darken("a");
    stage.retire("b", "a", "b");
    cut.heal();
    return proof;
  }

  private List<String> safeToSwitchOff() {
    return stage.await(stage.group.node(second).group().operator().status()).safeToSwitchOff();
  }
}
