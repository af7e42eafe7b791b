package io.tenure.sim.objects;

import static io.tenure.core.controller.RecoveryOption.GATHER;
import static io.tenure.core.controller.RecoveryOption.SWITCHED_OFF;
import static io.tenure.core.controller.RecoveryOption.UNCHANGED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.controller.RebuildFacts;
import io.tenure.core.controller.RecoveryOption;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.Terms;
import io.tenure.core.wire.ShardState;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk;
import io.tenure.sim.world.SimNetwork;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The tags, rules and history that a rebuild's survivor has may be old. */
class UnknownToTheSurvivorTest {
  private static final ClassSpec TWO_REPLICAS = new ClassSpec("inventory", 2, false, List.of());

  /** An operator's mistake, which what the other clusters have heard must overrule. */
  private static final RecoveryOption WRONGLY_UNCHANGED = UNCHANGED;

  @Test
  void aHostThatChangedItsRack() {
    var stage = Stage.of("a", "b", "c");
    Machine<Node> survivor = stage.group.host("a/h3");
    Machine<Node> fourth = stage.group.addHost("a", Map.of("rack", "r1"));
    fourth.start();
    stage.run(30);
    stage.put("a", "inventory", "p", "old");
    survivor.powerOff();
    fourth.kill();
    stage.group.tags(fourth).put("rack", "r4");
    fourth.start();
    stage.run(30);
    stage.put("a", "inventory", "p", "new");

    rebuildFrom(stage, survivor, WRONGLY_UNCHANGED);

    assertThat(shown(stage)).isIn("new", "LOST", "UNAVAILABLE");
  }

  @Test
  void aHostThatWasAddedAndThatNobodyNames() {
    var stage = Stage.of("a", "b");
    Machine<Node> survivor = stage.group.host("a/h3");
    stage.put("a", "inventory", "p", "old");
    stage.put("a", "escrow", "p", "old");
    SimNetwork.Fault away = stage.group.isolate(List.of(survivor));
    Machine<Node> fourth = stage.group.addHost("a", Map.of("rack", "r3"));
    stage.world.network().cut(List.of(fourth), List.of(survivor));
    fourth.start();
    stage.run(30);
    stage.put("a", "inventory", "p", "new");
    stage.put("a", "escrow", "p", "new");

    destroyAllBut(stage, survivor);
    away.heal();
    recover(stage, survivor, WRONGLY_UNCHANGED);

    assertThat(shown(stage)).isEqualTo("UNAVAILABLE");
    giveUp(stage, survivor);
    assertThat(shown(stage)).isEqualTo("LOST");
    assertThat(stage.get("a", "escrow", "p")).isEqualTo("new");
  }

  @Test
  void aClassThatWasRelaxedAndTightenedAgain() {
    var stage = Stage.of("a", "b", "c");
    Machine<Node> survivor = stage.group.host("a/h3");
    stage.put("a", "inventory", "p", "old");
    stage.put("a", "escrow", "p", "untouched");
    survivor.powerOff();
    apply(stage, TWO_REPLICAS);
    stage.put("a", "inventory", "p", "new");
    apply(stage, SimGroup.INVENTORY);

    rebuildFrom(stage, survivor, WRONGLY_UNCHANGED);

    assertThat(shown(stage)).isIn("new", "LOST", "UNAVAILABLE");
    assertThat(stage.get("a", "escrow", "p")).isEqualTo("untouched");
  }

  @Test
  void aClassThatWasGivenFewerReplicas() {
    var stage = Stage.of("a");
    Machine<Node> survivor = stage.group.host("a/h3");
    stage.put("a", "inventory", "p", "old");
    survivor.powerOff();
    apply(stage, TWO_REPLICAS);
    stage.put("a", "inventory", "p", "new");

    rebuildFrom(stage, survivor);

    assertThat(shown(stage)).isIn("new", "LOST", "UNAVAILABLE");
  }

  @Test
  void theSameWhileItRanOnCutOff() {
    var stage = Stage.of("a");
    Machine<Node> survivor = stage.group.host("a/h3");
    stage.put("a", "inventory", "p", "old");
    SimNetwork.Fault away = stage.world.network().cut(List.of(survivor), allBut(stage, survivor));
    apply(stage, TWO_REPLICAS);
    stage.put("a", "inventory", "p", "new");

    destroyAllBut(stage, survivor);
    away.heal();
    recover(stage, survivor);

    assertThat(shown(stage)).isIn("new", "LOST", "UNAVAILABLE");
  }

  @Test
  void aChangeThatTheOtherClusterWasOffFor() {
    var stage = Stage.of("a", "b");
    Machine<Node> survivor = stage.group.host("a/h3");
    stage.put("a", "inventory", "p", "old");
    stage.group.hosts("b").forEach(Machine::powerOff);
    saveWithout(stage, survivor);

    destroyAllBut(stage, survivor);
    stage.group.hosts("b").forEach(Machine::start);
    rebuildFrom(stage, survivor);

    assertThat(shown(stage)).isEqualTo("UNAVAILABLE");
    giveUp(stage, survivor);
    assertThat(shown(stage)).isEqualTo("LOST");
  }

  @Test
  void aTrueWordIsBelievedThoughTheOtherClusterWasOff() {
    var stage = Stage.of("a", "b");
    stage.put("a", "inventory", "p", "sword");
    stage.group.hosts("b").forEach(Machine::powerOff);
    stage.run(10);
    stage.group.hosts("b").forEach(Machine::start);
    stage.run(10);

    rebuildFrom(stage, stage.group.host("a/h3"), UNCHANGED);

    assertThat(shown(stage)).isEqualTo("sword");
  }

  @Test
  void orWasCutOffUntilAfterTheSurvivorWentDown() {
    var stage = Stage.of("a", "b");
    Machine<Node> survivor = stage.group.host("a/h3");
    stage.put("a", "inventory", "p", "sword");
    SimNetwork.Fault cut = stage.group.isolate(stage.group.site("b"));
    stage.run(20);
    survivor.powerOff();
    cut.heal();
    stage.run(10);

    rebuildFrom(stage, survivor, UNCHANGED);

    assertThat(shown(stage)).isEqualTo("sword");
  }

  @Test
  void orUntilJustBeforeTheLoss() {
    assertThat(shown(lostAsALongCutEnds(UNCHANGED))).isEqualTo("sword");
  }

  @Test
  void aLoneClustersSurvivorThatOnlyRestartedIsBelieved() {
    assertThat(shown(lostWithNoWitness(UNCHANGED))).isEqualTo("sword");
  }

  @Test
  void bothAreRefusedOnlyUntilTheirCopiesAreKept() {
    for (Stage stage : List.of(lostAsALongCutEnds(), lostWithNoWitness())) {
      assertThat(shown(stage)).isEqualTo("UNAVAILABLE");
      long cluster = stage.group.node("a").controller().clusterId();
      stage.group.change("a", new ConfigChange.KeepOlder("a", cluster));
      assertThat(shown(stage)).isEqualTo("sword");
    }
  }

  @Test
  void orUntilTheWordComesLateWhichUndoesNothing() {
    for (Stage stage : List.of(lostAsALongCutEnds(), lostWithNoWitness())) {
      assertThat(facts(stage).soundIfUnchanged()).containsExactly("escrow", "inventory");

      sayUnchanged(stage);

      assertThat(shown(stage)).isEqualTo("sword");
      assertThat(stage.hold("a", "inventory", "fresh").grant().getCreated()).isTrue();
      assertThat(facts(stage).awaitsUnchanged()).isFalse();
      assertThatThrownBy(() -> sayUnchanged(stage)).hasMessageContaining("no rebuild of a waits");
      stage.group.check();
    }
  }

  @Test
  void aLateWordIsOverruledLikeAnEarlyOne() {
    var stage = Stage.of("a", "b");
    Machine<Node> survivor = stage.group.host("a/h3");
    stage.put("a", "inventory", "p", "old");
    saveWithout(stage, survivor);
    rebuildFrom(stage, survivor);

    sayUnchanged(stage);

    assertThat(shown(stage)).isEqualTo("UNAVAILABLE");
    assertThat(facts(stage).mayBeOlder()).contains("inventory");
  }

  @Test
  void aWordAboutOneRebuildEndsNoDoubtOfAnEarlierOne() {
    var stage = Stage.of("a");
    Machine<Node> survivor = stage.group.host("a/h3");
    stage.put("a", "inventory", "p", "old");
    saveWithout(stage, survivor);
    rebuildFrom(stage, survivor);
    rebuildFrom(stage, survivor);

    sayUnchanged(stage);

    assertThatThrownBy(() -> sayUnchanged(stage)).hasMessageContaining("no rebuild of a waits");
    assertThat(shown(stage)).isEqualTo("UNAVAILABLE");
  }

  @Test
  void norIsItHeldUpByADoubtThatAGiveUpHasEnded() {
    Stage stage = lostWithNoWitness();
    Machine<Node> survivor = stage.group.host("a/h3");
    giveUp(stage, survivor);
    stage.awaitHandover("a");
    // A rebuild does not count on its last version having reached every primary.
    apply(stage, SimGroup.INVENTORY);
    Holding minted = stage.await(stage.client("a").mint("inventory"));
    stage.await(stage.client("a").write(minted, "shield"));
    rebuildFrom(stage, survivor);

    sayUnchanged(stage);

    assertThat(stage.get("a", "inventory", minted.id())).isEqualTo("shield");
  }

  @Test
  void norByAGathering() {
    Stage stage = lostWithNoWitness();
    stage.await(stage.group.node("a").controller().recover(List.of(), false, GATHER));
    stage.killClient("a");
    stage.run(40);
    assertThat(shown(stage)).isEqualTo("UNAVAILABLE");

    sayUnchanged(stage);

    assertThat(shown(stage)).isEqualTo("sword");
  }

  private static void sayUnchanged(Stage stage) {
    stage.await(
        stage.group.persist(() -> stage.group.node("a").aftermath().questions().unchanged("test")));
    stage.run(5);
  }

  private static RebuildFacts facts(Stage stage) {
    return Objects.requireNonNull(
        stage.await(stage.group.node("a").controller().planRecovery()).facts());
  }

  private static Stage lostAsALongCutEnds(RecoveryOption... words) {
    var stage = Stage.of("a", "b");
    stage.put("a", "inventory", "p", "sword");
    SimNetwork.Fault cut = stage.group.isolate(stage.group.site("b"));
    stage.run(20);
    cut.heal();
    stage.world.runFor(Duration.ofMillis(50));
    rebuildFrom(stage, stage.group.host("a/h3"), words);
    return stage;
  }

  private static Stage lostWithNoWitness(RecoveryOption... words) {
    var stage = Stage.of("a");
    stage.put("a", "inventory", "p", "sword");
    rebuildFrom(stage, stage.group.host("a/h3"), words);
    return stage;
  }

  @Test
  void aRetiredClustersSurvivorIsBelievedToo() {
    var stage = Stage.of("a", "b", "c");
    Machine<Node> survivor = stage.group.host("a/h3");
    stage.retire("b", "a", "b");
    stage.run(30);

    rebuildFrom(stage, survivor, UNCHANGED);

    assertThat(stage.group.configurations().latest().getRebuilds(0).getOlderTablesList()).isEmpty();
    assertThat(survivor.get().shards().unavailable()).isEmpty();
  }

  @Test
  void aChangeDuringACutThatEnded() {
    var stage = Stage.of("a", "b");
    Machine<Node> survivor = stage.group.host("a/h3");
    stage.put("a", "inventory", "p", "old");
    SimNetwork.Fault cut = stage.group.isolate(stage.group.site("b"));
    stage.run(20);
    saveWithout(stage, survivor);
    cut.heal();
    stage.run(10);

    rebuildFrom(stage, survivor, WRONGLY_UNCHANGED);

    assertThat(shown(stage)).isEqualTo("UNAVAILABLE");
  }

  @Test
  void aChangeDuringACutThatTheSurvivorKnewOf() {
    var stage = Stage.of("a", "b");
    Machine<Node> survivor = stage.group.host("a/h3");
    stage.put("a", "inventory", "p", "old");
    SimNetwork.Fault cut = stage.group.isolate(stage.group.site("b"));
    stage.run(10);
    saveWithout(stage, survivor);

    destroyAllBut(stage, survivor);
    cut.heal();
    rebuildFrom(stage, survivor);

    assertThat(shown(stage)).isEqualTo("UNAVAILABLE");
  }

  @Test
  void aChangeDuringACutThatItDidNotKnowOf() {
    var stage = Stage.of("a", "b");
    Machine<Node> survivor = stage.group.host("a/h3");
    stage.put("a", "inventory", "p", "old");
    SimNetwork.Fault cut = stage.group.isolate(stage.group.site("b"));
    saveWithout(stage, survivor);

    destroyAllBut(stage, survivor);
    cut.heal();
    rebuildFrom(stage, survivor);

    assertThat(shown(stage)).isIn("new", "LOST", "UNAVAILABLE");
  }

  @Test
  void anEarlierRebuild() {
    var stage = Stage.of("a", "b", "c");
    Machine<Node> lost = stage.group.host("a/h1");
    stage.put("a", "inventory", "p", "old");
    stage.put("a", "escrow", "p", "old");
    lost.powerOff();
    SimDisk.Snapshot firstDisk = lost.disk().snapshot();
    rebuildFrom(stage, stage.group.host("a/h3"), UNCHANGED);
    stage.put("a", "inventory", "p", "new");
    stage.put("a", "escrow", "p", "new");
    stage.awaitHandover("a");

    lost.powerOff();
    lost.disk().restore(firstDisk);
    rebuildFrom(stage, lost, WRONGLY_UNCHANGED);
    // Eras are random in part, and of two from one disk the lower stops and asks for another.
    if (lost.get().controller().isLeftBehind()) {
      rebuildFrom(stage, lost, WRONGLY_UNCHANGED);
    }

    assertThat(shown(stage)).isEqualTo("UNAVAILABLE");
    giveUp(stage, lost);
    assertThat(shown(stage)).isEqualTo("LOST");
    assertThat(stage.get("a", "escrow", "p")).isEqualTo("new");
  }

  @Test
  void aShardOfItsOwnThatWasGivenUpMeanwhile() {
    isLostAfterAGiveUpThatItsOnlyMemberMissed(Stage.of("a", "b"), WRONGLY_UNCHANGED);
  }

  @Test
  void evenIfNoClusterRemembersThatGiveUp() {
    isLostAfterAGiveUpThatItsOnlyMemberMissed(Stage.of("a"));
  }

  @Test
  void aShardOfItsOwnOpensOnTheWordThatThereWasNone() {
    var stage = Stage.of("a");
    apply(stage, new ClassSpec("mail", 1, false, List.of("host = h3")));
    stage.put("a", "mail", "p", "letter");
    rebuildFrom(stage, stage.group.host("a/h3"));
    assertThat(stage.shown("a", "mail", "p")).isEqualTo("UNAVAILABLE");

    sayUnchanged(stage);

    assertThat(stage.shown("a", "mail", "p")).isEqualTo("letter");
  }

  private static void isLostAfterAGiveUpThatItsOnlyMemberMissed(
      Stage stage, RecoveryOption... words) {
    apply(stage, new ClassSpec("mail", 1, false, List.of()));
    var shard = new ShardId(3, 0);
    ShardState state = Objects.requireNonNull(stage.group.node("a").shards().map().state(shard));
    Machine<Node> lost = stage.group.host("a/" + Terms.hosts(state.getOpen()).getFirst());
    lost.powerOff();
    stage.run(5);
    Machine<Node> working = allBut(stage, lost).getFirst();
    stage.await(
        stage.group.persist(() -> working.get().controller().recover(List.of(lost.name()), false)));
    stage.run(5);
    giveUp(stage, working);

    rebuildFrom(stage, lost, words);

    assertThat(lost.get().aftermath().problem()).isNull();
    assertThat(lost.get().shards().unavailable())
        .anyMatch(outage -> outage.shard().equals(shard) && outage.lost());
  }

  @Test
  void whatADeadClusterVoted() {
    var stage = Stage.of("a", "b", "c");
    stage.put("b", "escrow", "trade", "offered");
    stage.put("a", "inventory", "p", "new");
    stage.group.site("c").forEach(Machine::powerOff);
    Machine<Node> survivor = stage.group.host("a/h3");
    rebuildFrom(stage, survivor, UNCHANGED);
    assertThat(stage.group.hosts("a").stream().map(host -> host.get().aftermath().problem()))
        .anyMatch(problem -> problem.contains("[c]") && problem.contains("--ignore-silent"));

    assertThat(stage.await(survivor.get().group().ignoreSilentClusters())).containsExactly("c");
    stage.run(60);

    assertThat(stage.group.node("b").group().active()).isTrue();
    assertThat(survivor.get().aftermath().problem()).isNull();
    stage.retire("b", "c", "b");
    stage.abandon("b", "c");
    stage.group.change(
        "a", new ConfigChange.KeepOlder("a", survivor.get().controller().clusterId()));
    assertThat(shown(stage)).isEqualTo("new");
    assertThat(stage.get("a", "escrow", "trade")).isEqualTo("offered");
  }

  /** Switches the survivor off, and saves "new" on a host that takes its place. */
  private static void saveWithout(Stage stage, Machine<Node> survivor) {
    survivor.powerOff();
    Machine<Node> fourth = stage.group.addHost("a", Map.of("rack", "r3"));
    stage.world.network().cut(List.of(fourth), stage.group.site("b"));
    fourth.start();
    stage.run(30);
    stage.put("a", "inventory", "p", "new");
  }

  private static void apply(Stage stage, ClassSpec spec) {
    stage.run(10);
    stage.group.change("a", new ConfigChange.ApplyClasses(List.of(spec)));
    stage.run(10);
  }

  /** Destroys the other hosts, restarts the survivor, and starts empty ones in their place. */
  private static void rebuildFrom(Stage stage, Machine<Node> survivor, RecoveryOption... words) {
    survivor.powerOff();
    destroyAllBut(stage, survivor);
    survivor.start();
    recover(stage, survivor, words);
  }

  private static void destroyAllBut(Stage stage, Machine<Node> survivor) {
    for (Machine<Node> host : allBut(stage, survivor)) {
      host.powerOff();
      host.disk().wipe();
    }
    stage.group.configurations().forgetWhatOnlyTheyHad(allBut(stage, survivor));
  }

  /** The operator names only the hosts that the survivor misses. */
  private static void recover(Stage stage, Machine<Node> survivor, RecoveryOption... words) {
    RecoveryOption[] all =
        Stream.concat(Stream.of(SWITCHED_OFF), Stream.of(words)).toArray(RecoveryOption[]::new);
    stage.run(3);
    var controller = survivor.get().controller();
    stage.await(
        stage.group.persist(
            () ->
                controller
                    .planRecovery()
                    .then(plan -> controller.recover(plan.lost(), true, all))));
    allBut(stage, survivor).stream().limit(2).forEach(Machine::start);
    stage.killClient("a");
    stage.client("a");
    stage.run(40);
  }

  private static void giveUp(Stage stage, Machine<Node> at) {
    stage.await(stage.group.persist(() -> at.get().giveUps().giveUp(null, "", "test", false)));
    stage.killClient("a");
    stage.client("a");
    stage.run(80);
  }

  private static List<Machine<Node>> allBut(Stage stage, Machine<Node> survivor) {
    return stage.group.hosts("a").stream().filter(host -> !host.equals(survivor)).toList();
  }

  /** The state that a claim is granted, or the code of its refusal. */
  private static String shown(Stage stage) {
    Async<Holding> claim = stage.client("a").activate("inventory", "p", Claim.FAIL);
    return stage.await(
        claim.handle(
            held -> Async.of(Stage.text(held)), refusal -> Async.of(refusal.code().name())));
  }
}
