package io.tenure.sim.objects;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.config.ChangeOutcome;
import io.tenure.core.config.ChangeRequest;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.controller.RecoveryOption;
import io.tenure.core.record.Epochs;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.Rebuild;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every disk of a group is put back, so only its operator knows. */
class PutBackUnnoticedTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aNameThatWasSavedSinceIsLostAndNotNew(int size) {
    Stage stage = putBackAndRecover(size, "inventory", List.of("q"));

    assertThat(stage.get("a", "inventory", "p")).isEqualTo("old");
    assertThat(stage.refusal(stage.client("a").activate("inventory", "q", Claim.FAIL)))
        .isEqualTo(ErrorCode.LOST);
  }

  @ParameterizedTest
  @CsvSource({"2, inventory", "3, inventory", "3, escrow"})
  void soIsEveryOtherWhicheverClusterIsAsked(int size, String className) {
    List<String> ids = IntStream.range(0, 8).mapToObj(n -> "new" + n).toList();
    Stage stage = putBackAndRecover(size, className, ids);

    assertThat(
            Stream.of("b", "a")
                .flatMap(asked -> ids.stream().map(id -> stage.shown(asked, className, id))))
        .containsOnly("LOST");
    assertThat(stage.get("b", className, "p")).isEqualTo("old");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 5})
  void protectedObjectsAreKeptIfTheirStandbysWerePutBackToo(int size) {
    List<String> clusters = List.of("a", "b", "c", "d", "e").subList(0, size);
    Stage stage = withOldState(clusters, "escrow");
    undo(stage, () -> stage.put("a", "escrow", "since", "sword"));

    recover(stage, clusters);

    stage.awaitHandover("a");
    assertThat(clusters).map(id -> stage.shown("b", "escrow", id)).containsOnly("old");
    assertThat(stage.shown("b", "escrow", "since")).isEqualTo("LOST");
  }

  @Test
  void butNotBesideAStandbyThatOnlyAwaitsAWord() {
    Stage stage = withOldState(List.of("a", "b"), "escrow");
    stage.rebuild("b", RecoveryOption.SWITCHED_OFF);

    recover(stage, "a");

    Rebuild putBack = stage.group.configurations().latest().getRebuildsList().getLast();
    assertThat(putBack.getTrustedIn()).isPositive();
    assertThat(putBack.getOlderTablesList()).containsExactly(Forgetting.ESCROW);
  }

  @Test
  void theyAreKeptIfOnlyOneStandbyWasPutBack() {
    Stage stage = withOldState(List.of("a", "b", "c"), "escrow");

    recover(stage, List.of("a", "b"));
    giveUpTheRest(stage);

    assertThat(stage.shown("c", "escrow", "a")).isEqualTo("old");
  }

  @Test
  void aStandbyThatCannotSayUnchangedCanKeepItsCopies() {
    Stage stage = withOldState(List.of("a", "b"), "escrow");
    stage.rebuild("b", RecoveryOption.SWITCHED_OFF);
    recover(stage, "a");

    stage.await(stage.group.node("b").aftermath().questions().keepOlder("test"));

    assertThat(stage.group.configurations().latest().getRebuilds(0).getKeptTablesList())
        .contains(Forgetting.ESCROW);
  }

  @ParameterizedTest
  @CsvSource({"2, ab", "2, ba", "3, ab", "3, ba"})
  void soCanTheHomeWhicheverSpeaksFirst(int size, String order) {
    List<String> clusters = List.of("a", "b", "c").subList(0, size);
    Stage stage = withOldState(clusters, "escrow");
    stage.rebuild("b", RecoveryOption.SWITCHED_OFF);
    sayPutBack(stage, "a");

    order.chars().forEach(cluster -> keepOlder(stage, Character.toString(cluster)));
    giveUpTheRest(stage);

    stage.awaitHandover("a");
    assertThat(clusters).map(id -> stage.shown("b", "escrow", id)).containsOnly("old");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aHomeThatHasGivenUpMeanwhileTakesThatStandbysCopies(int size) {
    List<String> clusters = List.of("a", "b", "c").subList(0, size);
    Stage stage = withOldState(clusters, "escrow");
    stage.rebuild("b", RecoveryOption.SWITCHED_OFF);
    recover(stage, "a");
    new Forgetting(stage).giveUpRuins("a");
    stage.run(90);

    keepOlder(stage, "b");

    stage.awaitHandover("a");
    assertThat(clusters).map(id -> stage.shown("b", "escrow", id)).containsOnly("old");
  }

  @Test
  void theThirdClusterKeepsEveryWrite() {
    Stage stage = withTwoPutBack(_ -> {});

    assertThat(keepOlder(stage, "a")).endsWith("also of escrow");
    keepOlder(stage, "b");

    stage.awaitHandover("c");
    assertThat(Stream.of("a", "b", "since").map(id -> stage.shown("b", "escrow", id)))
        .containsExactly("old", "old", "LOST");
    stage.darken("c");
    stage.retire("a", "c", "a");
    assertThat(stage.get("a", "escrow", "c")).isEqualTo("new");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsHeirNeverTakesTheOlderCopies(boolean retiredFirst) {
    Stage stage = withTwoPutBack(_ -> {});
    SimNetwork.Fault dark = stage.darken("c");
    List<Runnable> steps =
        List.of(
            () -> keepOlder(stage, "a"),
            () -> keepOlder(stage, "b"),
            () -> stage.retire("a", "c", "a"));

    (retiredFirst ? steps.reversed() : steps).forEach(Runnable::run);
    stage.run(60);

    assertThat(stage.shown("a", "escrow", "c")).isIn("STRANDED", "UNAVAILABLE");
    dark.heal();
    stage.awaitHandover("a");
    assertThat(Stream.of("a", "b", "c").map(id -> stage.shown("a", "escrow", id)))
        .containsExactly("old", "old", "new");
  }

  @Test
  void norDoesAClusterThatOnlyGivesUp() {
    Stage stage = withOldState(List.of("a", "b"), "escrow");
    undo(stage, () -> stage.put("b", "escrow", "b", "new"));
    sayPutBack(stage, "a");
    sayPutBack(stage, "b");
    keepOlder(stage, "a");

    new Forgetting(stage).giveUpRuins("b");
    stage.run(90);

    assertThat(stage.shown("b", "escrow", "b")).isEqualTo("LOST");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatTheThirdLosesIsLostAndNotOlder(boolean beforeTheWord) {
    var since = new ArrayList<Holding>();
    Stage stage =
        withTwoPutBack(
            on -> {
              since.add(on.await(on.client("c").mint("escrow", ByteString.copyFromUtf8("x"))));
              on.get("a", "escrow", "c");
              since.add(on.hold("c", "escrow", "c"));
            });
    var forgetting = new Forgetting(stage);
    if (beforeTheWord) {
      List.of(0, 1).forEach(each -> forgetting.giveUp("c", Forgetting.ESCROW, each));
    } else {
      stage.darken("c");
      List.of("a", "b").forEach(each -> keepOlder(stage, each));
      forgetting.lose("c", "a");
    }

    List.of("a", "b").forEach(each -> keepOlder(stage, each));
    stage.run(90);

    stage.awaitHandover("a");
    assertThat(Stream.of("a", "b", "c", since.getFirst().id()))
        .map(id -> stage.shown("a", "escrow", id))
        .containsExactly("old", "old", "LOST", "LOST");
    Holding anew =
        stage.await(stage.client("a").activate("escrow", "c", Claim.FAIL.acceptingLoss()));
    assertThat(anew.epoch()).isGreaterThan(since.getLast().epoch());
  }

  @Test
  void aHomeKeepsItsCopiesIfAStandbyWasAbandoned() {
    List<String> clusters = List.of("a", "b", "c", "d");
    Stage stage = withOldState(clusters, "escrow");
    nameStandbys(stage, Map.of("a", List.of("b", "c"), "c", List.of("b", "d")));
    sayPutBack(stage, "a");
    stage.darken("c");
    stage.retire("b", "c", "b");
    stage.run(60);
    stage.abandon("b", "c");

    keepOlder(stage, "a");
    giveUpTheRest(stage);

    stage.awaitHandover("a");
    assertThat(clusters).map(id -> stage.shown("a", "escrow", id)).containsOnly("old");
  }

  @Test
  void orIfItWasCopiedToAStandbyWhoseShardsAreStillClosed() {
    Stage stage = withAChainOfStandbys();
    sayPutBack(stage, "b");
    stage.run(60);
    sayPutBack(stage, "a");

    List.of("a", "b").forEach(each -> keepOlder(stage, each));
    giveUpTheRest(stage);

    assertThat(stage.shown("c", "escrow", "a")).isEqualTo("old");
  }

  @Test
  void aWordTellsOfAnEarlierOneThatItPutsIntoEffect() {
    Stage stage = withAChainOfStandbys();
    sayPutBack(stage, "a");
    stage.rebuild("b", RecoveryOption.SWITCHED_OFF);

    assertThat(keepOlder(stage, "a")).endsWith("not of escrow");
    assertThat(keepOlder(stage, "b")).endsWith("; a now keeps its older copies of escrow");
  }

  @Test
  void olderCopiesAreNotGivenUpBesideADarkStandby() {
    Stage stage = withAChainOfStandbys();
    stage.darken("c");
    sayPutBack(stage, "a");
    stage.retire("b", "c", "d");
    keepOlder(stage, "a");

    assertThatThrownBy(() -> new Forgetting(stage).giveUpRuins("a"))
        .hasMessageContaining("while c is dark");
    stage.run(60);
    stage.abandon("b", "c");
    keepOlder(stage, "a");

    stage.run(90);
    assertThat(stage.shown("a", "escrow", "a")).isEqualTo("old");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norBesideOneThatHasOneHostLeft(boolean rebuilt) {
    Stage stage = withAChainOfStandbys();
    stage.put("a", "escrow", "a", "new");
    stage.run(5);
    stage.group.hosts("c").subList(0, 2).forEach(Machine::powerOff);
    stage.run(8);
    sayPutBack(stage, "a");
    stage.retire("b", "c", "d");
    keepOlder(stage, "a");

    assertGiveUpWaitsForC(stage);
    if (rebuilt) {
      stage.rebuild("c");
      new Forgetting(stage).giveUpRuins("a");
    } else {
      stage.group.host("c/h3").powerOff();
      stage.abandon("b", "c");
      keepOlder(stage, "a");
    }

    stage.run(90);
    assertThat(stage.shown("b", "escrow", "a")).isEqualTo("new");
  }

  @Test
  void norByAClusterThatIsRetired() {
    Stage stage = withAChainOfStandbys();
    SimNetwork.Fault away = stage.darken("a");
    stage.darken("c");
    stage.group.change("b", new ConfigChange.Retire(List.of("a", "c"), true, "d"));
    SimNetwork.Fault stalled = new Forgetting(stage).stallSweeps();
    away.heal();
    stage.run(15);
    sayPutBack(stage, "a");
    stalled.heal();
    keepOlder(stage, "a");

    assertGiveUpWaitsForC(stage);
    stage.abandon("b", "c");
    keepOlder(stage, "a");

    stage.awaitHandover("b");
    assertThat(List.of("a", "c")).map(id -> stage.shown("b", "escrow", id)).containsOnly("old");
  }

  /** Unless c has outlived the word, its list counts on copies that a has forgotten. */
  @ParameterizedTest
  @CsvSource({"a, true, new", "b, true, new", "a, false, LOST", "b, false, LOST"})
  void norBesideOneWhoseHandoverWaitsForThem(String heir, boolean outlivesTheWord, String ofC) {
    Stage stage = withADarkThird(heir, outlivesTheWord);
    stage.abandon("b", "c");

    assertThat(keepOlder(stage, "a")).endsWith("also of escrow");

    stage.awaitHandover("a");
    assertThat(Stream.of("a", "b", "c", "since").map(id -> stage.shown("b", "escrow", id)))
        .containsExactly("old", "new", ofC, ofC);
  }

  @Test
  void ifThatReturnsEveryWriteDoes() {
    Stage stage = withADarkThird("b", true);
    stage.group.hosts("c").forEach(Machine::start);
    stage.run(40);

    new Forgetting(stage).giveUpRuins("a");

    stage.awaitHandover("a");
    assertThat(List.of("a", "b", "c", "since"))
        .map(id -> stage.shown("b", "escrow", id))
        .containsOnly("new");
  }

  @Test
  void itsAbandonmentLosesNothingThatItsHeirHasYetToTake() {
    Stage stage = withOldState(List.of("a", "b", "c", "d"), "escrow");
    nameStandbys(stage, Map.of("a", List.of("b", "c"), "c", List.of("b", "d")));
    stage.darken("c");
    sayPutBack(stage, "a");
    SimNetwork.Fault stalled = new Forgetting(stage).stallSweeps();
    stage.retire("b", "c", "d");
    assertGiveUpWaitsForC(stage);

    stage.abandon("b", "c");
    stalled.heal();
    keepOlder(stage, "a");

    stage.awaitHandover("a");
    assertThat(List.of("a", "c")).map(id -> stage.shown("b", "escrow", id)).containsOnly("old");
  }

  @Test
  @ExpectedToFail(
      value = "retired-standby-counts-as-older: the word keeps the home's older copies",
      withExceptions = AssertionError.class)
  void aStandbyThatIsOnlyRetiredStillHasEveryWrite() {
    Stage stage = withOldState(List.of("a", "b"), "escrow");
    undo(stage, stage.group.hosts("a"), () -> stage.put("a", "escrow", "a", "new"));
    sayPutBack(stage, "a");
    stage.retire("b", "b", "a");

    keepOlder(stage, "a");
    giveUpTheRest(stage);

    assertThat(stage.shown("a", "escrow", "a")).isEqualTo("new");
  }

  @Test
  void olderCopiesAreKeptIfAStandbyHasYetToGiveUpItsOwn() {
    var stage = new Stage(new World(1), 3, SimGroup::skipComparingMaps, List.of("a", "b"));
    var escrow = new ClassSpec("escrow", 1, true, SimGroup.ESCROW.rules(), Map.of(), false);
    stage.group.change("a", new ConfigChange.ApplyClasses(List.of(escrow)));
    stage.run(30);
    stage.put("a", "escrow", "a", "old");
    stage.run(5);
    sayPutBack(stage, "a");
    List<Machine<Node>> keepers =
        IntStream.of(0, 1)
            .mapToObj(
                n -> stage.group.node("b").shards().map().state(new ShardId(Forgetting.ESCROW, n)))
            .flatMap(shard -> requireNonNull(shard).getPlacement().getHostsList().stream())
            .map(name -> stage.group.host("b/" + name))
            .toList();
    for (Machine<Node> host : keepers) {
      host.powerOff();
      host.disk().wipe();
      host.start();
      stage.run(60);
    }
    keepOlder(stage, "a");

    assertThatThrownBy(() -> new Forgetting(stage).giveUpRuins("a"))
        .hasMessageContaining("while b has lost shards");
    new Forgetting(stage).giveUpRuins("b");
    keepOlder(stage, "a");

    stage.run(90);
    assertThat(stage.shown("a", "escrow", "a")).isEqualTo("old");
  }

  @Test
  @ExpectedToFail(
      value = "partly-lost-standby-counts-as-sound: the class is left to the give-up",
      withExceptions = AssertionError.class)
  void orIfItHasGivenUpOnlySomeShards() {
    Stage stage = withOldState(List.of("a", "b"), "escrow");
    List<String> ids =
        IntStream.of(0, 1).mapToObj(n -> Forgetting.idIn(Forgetting.ESCROW, n, "p")).toList();
    ids.forEach(id -> stage.put("a", "escrow", id, "old"));
    stage.run(5);
    sayPutBack(stage, "a");
    new Forgetting(stage).giveUp("b", Forgetting.ESCROW, 0);

    keepOlder(stage, "a");
    giveUpTheRest(stage);

    assertThat(ids).map(id -> stage.shown("a", "escrow", id)).containsOnly("old");
  }

  @Test
  @ExpectedToFail(
      value = "dry-run-misses-later-loss: only the later word writes them off",
      withExceptions = AssertionError.class)
  void anAbandonmentNamesTheProtectedObjectsThatItDooms() {
    Stage stage = withADarkThird("b", false);
    stage.run(60);
    var dryRun = new ChangeRequest(new ConfigChange.Abandon("c"), null, "", "test", true);
    ChangeOutcome told = stage.await(stage.group.node("b").group().operator().change(dryRun));

    stage.abandon("b", "c");
    keepOlder(stage, "a");

    stage.awaitHandover("a");
    assertNamedIfLost(stage.shown("b", "escrow", "c"), told);
  }

  @Test
  @ExpectedToFail(
      value = "dry-run-misses-later-loss: only the standby's word writes them off",
      withExceptions = AssertionError.class)
  void soDoesAGiveUpThatComesBeforeAnyWord() {
    Stage stage = withOldState(List.of("a", "b"), "escrow");
    undo(stage, () -> {});
    sayPutBack(stage, "a");
    sayPutBack(stage, "b");
    ChangeOutcome told =
        stage.await(stage.group.node("a").giveUps().giveUp(null, "", "test", true));

    new Forgetting(stage).giveUpRuins("a");
    keepOlder(stage, "b");

    stage.run(90);
    assertNamedIfLost(stage.shown("b", "escrow", "a"), told);
  }

  private static void assertNamedIfLost(String shown, ChangeOutcome dryRun) {
    if (shown.equals("LOST")) {
      assertThat(dryRun.lost()).anyMatch(each -> each.contains("escrow"));
    }
  }

  /** Of three clusters, a is put back to before everyone's last write, and c is off and retired. */
  private static Stage withADarkThird(String heir, boolean outlivesTheWord) {
    List<String> clusters = List.of("a", "b", "c");
    Stage stage = withOldState(clusters, "escrow");
    undo(
        stage,
        stage.group.hosts("a"),
        () -> {
          clusters.forEach(each -> stage.put(each, "escrow", each, "new"));
          stage.put("c", "escrow", "since", "new");
          stage.run(15);
        });
    if (outlivesTheWord) {
      sayPutBack(stage, "a");
      stage.group.hosts("c").forEach(Machine::powerOff);
    } else {
      stage.group.hosts("c").forEach(Machine::powerOff);
      sayPutBack(stage, "a");
      stage.await(stage.group.node("a").group().ignoreSilentClusters());
    }
    stage.run(40);
    stage.retire("b", "c", heir);
    keepOlder(stage, "a");
    assertGiveUpWaitsForC(stage);
    return stage;
  }

  private static void assertGiveUpWaitsForC(Stage stage) {
    assertThatThrownBy(() -> new Forgetting(stage).giveUpRuins("a"))
        .hasMessageContaining("while c is dark");
  }

  private static Stage withAChainOfStandbys() {
    Stage stage = withOldState(List.of("a", "b", "c", "d", "e"), "escrow");
    nameStandbys(
        stage, Map.of("a", List.of("b", "c"), "b", List.of("c", "d"), "c", List.of("d", "e")));
    return stage;
  }

  private static void nameStandbys(Stage stage, Map<String, List<String>> standbys) {
    var escrow = new ClassSpec("escrow", 3, true, SimGroup.ESCROW.rules(), standbys, false);
    stage.group.change("a", new ConfigChange.ApplyClasses(List.of(escrow)));
    stage.awaitHandover("a");
  }

  /** Clusters a and b are put back to before every cluster's last write, and have said so. */
  private static Stage withTwoPutBack(Consumer<Stage> moreWork) {
    List<String> clusters = List.of("a", "b", "c");
    Stage stage = withOldState(clusters, "escrow");
    undo(
        stage,
        Stream.of("a", "b").flatMap(each -> stage.group.hosts(each).stream()).toList(),
        () -> {
          clusters.forEach(each -> stage.put(each, "escrow", each, "new"));
          stage.put("a", "escrow", "since", "sword");
          moreWork.accept(stage);
          stage.run(15);
        });
    sayPutBack(stage, "a");
    sayPutBack(stage, "b");
    return stage;
  }

  @Test
  void noEraThatWasBegunSinceIsUsedAgain() {
    assertEpochsRiseAfterUndoing(RecoveryOption.GATHER);
  }

  @Test
  @ExpectedToFail(
      value = "put-back-reuses-era: the same disks skip the same eras",
      withExceptions = AssertionError.class)
  void evenIfTheSnapshotWasPutBackBefore() {
    assertEpochsRiseAfterUndoing(RecoveryOption.PUT_BACK);
  }

  /** Two worlds of one seed stand for the two histories, as no configuration may go back in one. */
  private static void assertEpochsRiseAfterUndoing(RecoveryOption undone) {
    Stage first = withOldState(List.of("a"), "inventory");
    first.await(first.group.node("a").controller().recover(List.of(), false, undone));
    first.run(40);
    first.await(first.group.node("a").aftermath().questions().keepOlder("test"));
    first.run(10);
    Stage second = withOldState(List.of("a"), "inventory");

    recover(second, "a");

    assertThat(Epochs.generationOf(second.hold("a", "inventory", "a").epoch()))
        .isGreaterThan(Epochs.generationOfEra(first.group.configurations().latest().getEra() + 1));
  }

  @Test
  void theUndoingOfAForgottenMintDeletesNoOther() {
    assertThat(mintsBesideAnUndoing(true)).containsOnly("sword");
  }

  @Test
  void aForgottenMintsIdIsNotMintedAgainIfGamesAreLetInBeforeTheWord() {
    assertThat(mintsBesideAnUndoing(false)).containsOnly("sword");
  }

  /** Not every position in a log is a session's, so only some worlds have the id twice. */
  private static Stream<String> mintsBesideAnUndoing(boolean byTheRunbook) {
    return IntStream.rangeClosed(1, 10).mapToObj(seed -> mintBesideAnUndoing(seed, byTheRunbook));
  }

  /** What becomes of a mint by the first session whose id is no lower than the forgotten one's. */
  private static String mintBesideAnUndoing(int seed, boolean byTheRunbook) {
    var stage = new Stage(new World(seed), 3, SimGroup::skipComparingMaps, List.of("a"));
    var unanswered = new ArrayList<SimClient>();
    var forgotten = new AtomicLong();
    undo(
        stage,
        () -> {
          IntStream.range(0, 100).forEach(_ -> stage.await(stage.group.client("a").session()));
          SimClient game = stage.group.client("a");
          forgotten.set(stage.await(game.session()));
          SimNetwork.Fault deaf =
              stage.world.network().cutOneWay(stage.group.hosts(), List.of(game.machine()));
          var _ = game.mint("inventory");
          stage.run(1);
          game.machine().pause();
          deaf.heal();
          unanswered.add(game);
        });
    stage.run(30);
    if (byTheRunbook) {
      recover(stage, "a");
    }
    SimClient other = stage.group.client("a");
    while (stage.await(other.session()) < forgotten.get()) {
      other = stage.group.client("a");
    }
    Holding minted = stage.await(other.mint("inventory", ByteString.copyFromUtf8("sword")));
    stage.await(other.release(minted));

    unanswered.forEach(game -> game.machine().resume());
    stage.run(30);
    return stage.shown("a", "inventory", minted.id());
  }

  @Test
  void soIsOneThatWasSavedOverItsTombstone() {
    Stage stage = putBackAndRecover(1, "inventory", List.of("deleted"));

    assertThat(
            stage.refusal(
                stage.client("a").activate("inventory", "deleted", Claim.FAIL.orCreate())))
        .isEqualTo(ErrorCode.LOST);
  }

  @Test
  void theWordInOneClusterAloneLeavesNewNamesNew() {
    Stage stage = Stage.of("a", "b");

    recover(stage, "a");

    assertThat(stage.shown("b", "inventory", "q")).isEqualTo("NOT_FOUND");
  }

  private static Stage putBackAndRecover(int size, String className, List<String> savedSince) {
    List<String> clusters = List.of("a", "b", "c").subList(0, size);
    var stage = new Stage(new World(1), 3, SimGroup::skipComparingMaps, clusters);
    stage.put("a", className, "p", "old");
    savedSince.stream()
        .filter(id -> id.startsWith("deleted"))
        .forEach(id -> stage.await(stage.client("a").delete(stage.hold("a", className, id))));
    stage.run(5);
    undo(stage, () -> savedSince.forEach(id -> stage.put("a", className, id, "sword")));

    for (String cluster : clusters) {
      recover(stage, cluster);
      if (className.equals("escrow")) {
        new Forgetting(stage).giveUpRuins(cluster);
        stage.run(90);
      }
    }
    stage.run(90);
    return stage;
  }

  /** Puts every disk back to before the work. */
  private static void undo(Stage stage, Runnable work) {
    undo(stage, stage.group.hosts(), work);
  }

  private static void undo(Stage stage, List<Machine<Node>> hosts, Runnable work) {
    List<SimDisk.Snapshot> images = hosts.stream().map(host -> host.disk().snapshot()).toList();
    work.run();
    hosts.forEach(Machine::powerOff);
    hosts.forEach(host -> host.disk().restore(images.get(hosts.indexOf(host))));
    hosts.forEach(Machine::start);
    stage.run(15);
  }

  private static Stage withOldState(List<String> clusters, String className) {
    var stage = new Stage(new World(1), 3, SimGroup::skipComparingMaps, clusters);
    clusters.forEach(each -> stage.put(each, className, each, "old"));
    stage.run(5);
    return stage;
  }

  private static void recover(Stage stage, String cluster) {
    recover(stage, List.of(cluster));
  }

  private static void recover(Stage stage, List<String> clusters) {
    clusters.forEach(each -> sayPutBack(stage, each));
    clusters.forEach(each -> keepOlder(stage, each));
  }

  private static void sayPutBack(Stage stage, String cluster) {
    stage.await(
        stage.group.node(cluster).controller().recover(List.of(), false, RecoveryOption.PUT_BACK));
    stage.run(40);
  }

  private static void giveUpTheRest(Stage stage) {
    for (String cluster : List.of("a", "b")) {
      if (!stage.group.node(cluster).shards().unavailable().isEmpty()) {
        new Forgetting(stage).giveUpRuins(cluster);
      }
      stage.run(90);
    }
  }

  /** Gives what the operator is told. */
  private static String keepOlder(Stage stage, String cluster) {
    stage.await(
        stage.group.persist(
            () -> stage.group.node(cluster).aftermath().questions().keepOlder("test")));
    stage.run(10);
    return stage.group.configurations().latest().getHistoryList().getLast().getSummary();
  }
}
