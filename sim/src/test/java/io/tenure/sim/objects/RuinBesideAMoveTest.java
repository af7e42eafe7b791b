package io.tenure.sim.objects;

import static io.tenure.sim.objects.Forgetting.INVENTORY;
import static io.tenure.sim.objects.Forgetting.idIn;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.controller.RecoveryOption;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.sim.group.Keeper;
import io.tenure.sim.world.SimNetwork;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cluster a gives up a damaged record while b still carries states that it has sent there. */
class RuinBesideAMoveTest {
  private static final String ID = idIn(INVENTORY, 0, "unlucky");
  private static final List<String> OTHERS = ids(0, "p", 6);

  private final Stage stage = Stage.of("a", "b", "c");
  private final Forgetting forgetting = new Forgetting(stage);

  @Test
  void thoseThatNeverArrivedAreKeptAndTheOneThatDidIsNotServedOlder() {
    OTHERS.forEach(id -> stage.put("b", "inventory", id, "kept"));
    stage.put("b", "inventory", ID, "older");
    stage.drop(ClusterRequest.KindCase.RECEIVED, (from, to) -> true);
    SimNetwork.Fault uncollected =
        stage.drop(ClusterRequest.KindCase.COLLECT_FROM, (from, to) -> true);
    stage.put("a", "inventory", ID, "latest");
    forgetting.ruin("a", List.of(ID));

    giveUp(setOut(OTHERS));
    uncollected.heal();

    assertThat(OTHERS).map(id -> stage.shown("c", "inventory", id)).containsOnly("kept");
    stage.run(Forgetting.OWNERS_STOP_SECONDS);
    assertThat(stage.shown("c", "inventory", ID)).isEqualTo("LOST");

    stage.group.check();
  }

  @Test
  void butTheyDoNotOutliveTheRestoreOfAnEarlierBackupThatRecordsNoLosses() {
    var keeper = new Keeper(stage.group, () -> stage.group.hosts("c").getFirst(), Keeper.PATIENCE);
    Keeper.Backup full = keeper.backup();
    List<String> later = Stream.generate(this::mintAtB).limit(12).toList();
    ruin(List.of(ID));
    giveUp(setOut(later));
    stage.run(Forgetting.OWNERS_STOP_SECONDS);

    keeper.restore(
        new Keeper.Backup(full.name(), full.era(), full.objects(), full.homes(), Map.of(), null));

    assertThat(later).map(id -> stage.shown("c", "inventory", id)).containsOnly("NOT_FOUND");
  }

  @Test
  void theyAreKeptIfTheClusterWasRebuiltBeforeTheySetOut() {
    OTHERS.forEach(id -> stage.put("b", "inventory", id, "kept"));
    rebuild();
    ruin(List.of(ID));
    SimNetwork.Fault unanswered = setOut(OTHERS);

    giveUp(unanswered);

    assertThatTheyAreKept(OTHERS);
  }

  @Test
  void orAfterwardsWithNothingGivenUp() {
    OTHERS.forEach(id -> stage.put("b", "inventory", id, "kept"));
    SimNetwork.Fault unanswered = setOut(OTHERS);

    rebuild();
    stage.run(90);
    unanswered.heal();

    assertThatTheyAreKept(OTHERS);
  }

  @Test
  void aRebuiltClusterThatKeepsOlderCopiesSalvagesThem() {
    OTHERS.forEach(id -> stage.put("b", "inventory", id, "kept"));
    SimNetwork.Fault unanswered = setOut(OTHERS);
    stage.client("a");
    stage.rebuild("a", RecoveryOption.SWITCHED_OFF);
    stage.group.change(
        "a", new ConfigChange.KeepOlder("a", stage.group.node("a").controller().clusterId()));
    unanswered.heal();

    assertThatTheyAreKept(OTHERS);
    assertThat(stage.world.probe("rebuild_carried_state_kept")).isEqualTo(OTHERS.size());
  }

  @Test
  void orBetweenThatAndTheGiveUp() {
    OTHERS.forEach(id -> stage.put("b", "inventory", id, "kept"));
    SimNetwork.Fault unanswered = setOut(OTHERS);
    rebuild();
    ruin(List.of(ID));

    giveUp(unanswered);

    assertThatTheyAreKept(OTHERS);
  }

  @Test
  void orLongAfterTheGiveUpWithNoClaimSince() {
    OTHERS.forEach(id -> stage.put("b", "inventory", id, "kept"));
    ruin(List.of(ID));
    giveUp(setOut(OTHERS));
    stage.run(600);

    rebuild();

    assertThatTheyAreKept(OTHERS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "c"})
  void theyAreKeptThoughTheirWholeShardWasOnceGivenUpIn(String cluster) {
    forgetting.giveUp(cluster, INVENTORY, 0);
    stage.run(Forgetting.OWNERS_STOP_SECONDS);
    OTHERS.forEach(id -> stage.put("b", "inventory", id, "kept"));
    ruin(List.of(ID));

    giveUp(setOut(OTHERS));

    assertThatTheyAreKept(OTHERS);
  }

  @Test
  void aNameWhoseCreationTheGiveUpCutShortIsNotLost() {
    ruin(List.of(ID));
    SimNetwork.Fault unanswered =
        stage
            .world
            .network()
            .drop(
                flight ->
                    flight.to().cluster().equals("a")
                        && flight.body() instanceof ClusterAnswer answer
                        && answer.hasEntry());
    OTHERS.forEach(id -> stage.client("a").activate("inventory", id, Claim.FAIL.orCreate()));
    stage.run(1);
    stage.killClient("a");

    giveUp(unanswered);
    stage.run(Forgetting.OWNERS_STOP_SECONDS);

    assertThat(OTHERS).map(id -> stage.shown("c", "inventory", id)).containsOnly("NOT_FOUND");
  }

  @Test
  void theyAreKeptIfAllThatIsGivenUpHasDigests() {
    assertThatTheyAreKept(movingIntoTheSecondShardAfter(255));
  }

  @Test
  void andIfThereIsOneRecordMore() {
    assertThatTheyAreKept(movingIntoTheSecondShardAfter(256));
  }

  @Test
  void aGiveUpThatLeavesRecordsSaysSoAndTheNextTakesThem() {
    List<String> moving = movingIntoTheSecondShardAfter(256);
    assertThat(lastChange())
        .isEqualTo("give up 256 damaged records of a; run this again for at least 1 more");
    stage.run(Forgetting.OWNERS_STOP_SECONDS);

    forgetting.giveUpRuins("a");

    assertThat(lastChange()).isEqualTo("give up 1 damaged record of a");
    assertThatTheyAreKept(moving);
    assertThat(stage.shown("c", "inventory", ids(1, "s", 1).getFirst())).isEqualTo("LOST");
    stage.awaitHandover("a");
  }

  @Test
  void soItDoesIfOneShardHasMoreThanItReports() {
    List<String> damaged = ids(0, "r", 260);
    ruin(damaged);

    forgetting.giveUpRuins("a");
    assertThat(lastChange())
        .isEqualTo("give up 256 damaged records of a; run this again, as there may be more");
    stage.run(Forgetting.OWNERS_STOP_SECONDS);
    forgetting.giveUpRuins("a");

    assertThat(lastChange()).isEqualTo("give up 4 damaged records of a");
    stage.awaitHandover("a");
  }

  private String lastChange() {
    return stage.group.configurations().latest().getHistoryList().getLast().getSummary();
  }

  /** That many records of the first shard are given up, with one of the second. */
  private List<String> movingIntoTheSecondShardAfter(int records) {
    List<String> moving = ids(1, "p", 6);
    moving.forEach(id -> stage.put("b", "inventory", id, "kept"));
    ruin(Stream.concat(ids(0, "r", records).stream(), ids(1, "s", 1).stream()).toList());
    giveUp(setOut(moving));
    return moving;
  }

  private static List<String> ids(int shard, String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(n -> idIn(INVENTORY, shard, prefix + n + "-"))
        .toList();
  }

  private String mintAtB() {
    var minted = stage.await(stage.client("b").mint("inventory", ByteString.copyFromUtf8("later")));
    stage.await(stage.client("b").release(minted));
    return minted.id();
  }

  private void ruin(List<String> ids) {
    ids.forEach(id -> stage.put("a", "inventory", id, "damaged"));
    forgetting.ruin("a", ids);
  }

  private void rebuild() {
    stage.client("a");
    stage.rebuild("a");
  }

  /** They are claimed at a, and their states do not get there until the fault is healed. */
  private SimNetwork.Fault setOut(List<String> ids) {
    SimNetwork.Fault unanswered = stage.world.network().drop(RuinBesideAMoveTest::carriesAState);
    ids.forEach(id -> stage.client("a").activate("inventory", id, Claim.FAIL));
    stage.run(1);
    stage.killClient("a");
    return unanswered;
  }

  private void giveUp(SimNetwork.Fault unanswered) {
    forgetting.giveUpRuins("a");
    stage.run(3);
    unanswered.heal();
  }

  private void assertThatTheyAreKept(List<String> ids) {
    stage.run(Forgetting.OWNERS_STOP_SECONDS);
    assertThat(ids).map(id -> stage.shown("c", "inventory", id)).containsOnly("kept");
    stage.group.check();
  }

  static boolean carriesAState(SimNetwork.Flight flight) {
    return flight.to().cluster().equals("a")
        && flight.body() instanceof ClusterAnswer answer
        && !answer.getBody().isEmpty();
  }
}
