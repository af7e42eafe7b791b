package io.tenure.sim.objects;

import static io.tenure.sim.objects.PuttingBack.keepOlder;
import static io.tenure.sim.objects.PuttingBack.recover;
import static io.tenure.sim.objects.PuttingBack.sayPutBack;
import static io.tenure.sim.objects.PuttingBack.undo;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.catalog.Pages;
import io.tenure.core.config.ChangeRequest;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.controller.RecoveryOption;
import io.tenure.core.port.Release;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.ShardsDrained;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of protected objects when some of their clusters go on from older copies. */
class NewestCopyTest {
  private static final List<String> ALL = List.of("a", "b", "c", "d", "e");
  private static final List<String> THREE = ALL.subList(0, 3);

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void soundStandbysBringBackEveryWriteAndEveryDeletion(int size) {
    Stage stage = withOldState(size);
    String undone = mint(stage, "a");
    Stream.of("deleted-before", "deleted-since").forEach(id -> stage.put("a", "escrow", id, "old"));
    delete(stage, "deleted-before");
    var since = new ArrayList<String>();
    undo(
        stage,
        List.of("a"),
        () -> {
          stage.put("a", "escrow", "a", "new");
          stage.put("a", "escrow", "since", "new");
          since.add(mint(stage, "a"));
          List.of(undone, "deleted-since").forEach(id -> delete(stage, id));
          // Until no cluster has even a tombstone of the minted id.
          stage.run(60);
        });

    assertThat(recoverOne(stage, "a")).isEmpty();

    stage.awaitHandover("a");
    assertThat(shown(stage, "a", "since", since.getFirst())).containsExactly("new", "new", "x");
    assertThat(shown(stage, undone, "deleted-before", "deleted-since", "unused"))
        .containsOnly("NOT_FOUND");
  }

  @Test
  void withOneSoundStandbyTheNewestCopyWinsWhoeverHasIt() {
    Stage stage = withOldState(3);
    delete(stage, "revived");
    keepFromC(stage, "at-home", "nowhere", "revived");
    stage.put("a", "escrow", "at-home", "new");
    undo(
        stage,
        List.of("a", "b"),
        () -> {
          Stream.of("a", "since", "nowhere", "revived")
              .forEach(id -> stage.put("a", "escrow", id, "new"));
          stage.run(15);
        });
    sayPutBack(stage, "a");
    sayPutBack(stage, "b");
    keepOlder(stage, "b");

    assertThat(keepOlder(stage, "a").lost()).anyMatch(each -> each.contains("escrow objects of a"));

    stage.awaitHandover("a");
    assertThat(shown(stage, "a", "since", "at-home", "nowhere", "revived"))
        .containsExactly("new", "new", "new", "LOST", "LOST");
  }

  @Test
  void aDarkHomeIsAwaitedIfOnlyAnOlderStandbyHadItsLastWrite() {
    Stage stage = withOldState(3);
    keepFromC(stage, "b");
    undo(stage, List.of("a"), () -> stage.put("b", "escrow", "b", "new"));
    stage.group.hosts("b").forEach(Machine::powerOff);
    sayPutBack(stage, "a");
    stage.await(stage.group.node("a").group().ignoreSilentClusters());
    stage.run(40);
    stage.retire("c", "b", "c");
    keepOlder(stage, "a");
    stage.run(30);

    assertThat(stage.shown("c", "escrow", "b")).isEqualTo("UNAVAILABLE");
    stage.group.hosts("b").forEach(Machine::start);
    assertThat(stage.shown("c", "escrow", "b")).isEqualTo("new");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 5})
  void objectsAreKeptIfAllTheirClustersWerePutBack(int size) {
    Stage stage = withOldState(size);
    undo(stage, () -> stage.put("a", "escrow", "since", "sword"));

    recover(stage, ALL.subList(0, size));

    stage.awaitHandover("a");
    assertEachHasItsOld(stage);
    assertThat(shown(stage, "since")).containsExactly("LOST");
  }

  @Test
  void aStandbyThatAwaitsUnchangedIsWaitedFor() {
    Stage stage = withOldState(3);
    undo(stage, List.of("a"), () -> stage.put("a", "escrow", "a", "new"));
    sayPutBack(stage, "a");
    stage.rebuild("b", RecoveryOption.SWITCHED_OFF);

    keepOlder(stage, "a");

    assertThat(stage.shown("c", "escrow", "a")).isEqualTo("UNAVAILABLE");
    stage.await(stage.group.node("b").aftermath().questions().unchanged("test"));
    assertThat(stage.shown("c", "escrow", "a")).isEqualTo("new");
  }

  @ParameterizedTest
  @CsvSource({"2, ab", "2, ba", "3, ab", "3, ba"})
  void homeAndStandbyMayKeepTheirCopiesInEitherOrder(int size, String order) {
    Stage stage = withOldState(size);
    stage.rebuild("b", RecoveryOption.SWITCHED_OFF);
    sayPutBack(stage, "a");

    for (String cluster : List.of(order.substring(0, 1), order.substring(1))) {
      keepOlder(stage, cluster);
      assertThat(stage.group.node(cluster).shards().unavailable()).isEmpty();
    }

    stage.awaitHandover("a");
    assertEachHasItsOld(stage);
  }

  @Test
  void aSoundHomeIsProtectedAgainOnceItsStandbysHaveKeptTheirCopies() {
    Stage stage = withTwoPutBack(_ -> {});

    List.of("a", "b").forEach(each -> keepOlder(stage, each));

    stage.awaitHandover("c");
    assertThat(shown(stage, "a", "b", "since")).containsExactly("new", "new", "sword");
    stage.darken("c");
    stage.retire("a", "c", "a");
    assertThat(stage.get("a", "escrow", "c")).isEqualTo("new");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theHeirOfADarkHomeNeverTakesOlderStandbysCopies(boolean retiredFirst) {
    Stage stage = withTwoPutBack(_ -> {});
    SimNetwork.Fault dark = stage.darken("c");
    List<Runnable> steps =
        List.of(
            () -> keepOlder(stage, "a"),
            () -> keepOlder(stage, "b"),
            () -> stage.retire("a", "c", "a"));

    (retiredFirst ? steps.reversed() : steps).forEach(Runnable::run);
    stage.run(60);

    assertThat(stage.shown("a", "escrow", "c")).isEqualTo("UNAVAILABLE");
    assertThat(stage.group.node("a").objects().pages().sources("escrow").objects())
        .as("the clusters without which a listing is not whole")
        .map(Pages.Source::cluster)
        .contains("c");
    dark.heal();
    stage.awaitHandover("a");
    assertThat(shown(stage, "a", "b", "c")).containsOnly("new");
  }

  @Test
  void aHomeThatGivesUpNeverGetsAnOlderStandbysCopies() {
    Stage stage = withOldState(2);
    undo(stage, () -> stage.put("b", "escrow", "b", "new"));
    sayPutBack(stage, "a");
    sayPutBack(stage, "b");
    keepOlder(stage, "a");

    new Forgetting(stage).giveUpRuins("b");
    stage.run(90);

    assertThat(shown(stage, "b")).containsExactly("LOST");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatAHomeLosesBesideOlderStandbysIsLostAndNotOlder(boolean givenUp) {
    var since = new ArrayList<Holding>();
    Stage stage =
        withTwoPutBack(
            on -> {
              since.add(on.await(on.client("c").mint("escrow", ByteString.copyFromUtf8("x"))));
              on.get("a", "escrow", "c");
              since.add(on.hold("c", "escrow", "c"));
            });
    var forgetting = new Forgetting(stage);
    if (givenUp) {
      List.of(0, 1).forEach(each -> forgetting.giveUp("c", Forgetting.ESCROW, each));
    } else {
      stage.darken("c");
      List.of("a", "b").forEach(each -> keepOlder(stage, each));
      forgetting.lose("c", "a");
    }

    List.of("a", "b").forEach(each -> keepOlder(stage, each));
    stage.run(90);

    stage.awaitHandover("a");
    assertThat(shown(stage, "a", "b", "c", since.getFirst().id()))
        .containsExactly("old", "old", "LOST", "LOST");
    Holding anew =
        stage.await(stage.client("a").activate("escrow", "c", Claim.FAIL.acceptingLoss()));
    assertThat(anew.epoch()).isGreaterThan(since.getLast().epoch());
  }

  @Test
  void aHomeKeepsItsCopiesIfAStandbyWasAbandonedFirst() {
    Stage stage = withOldState(4);
    nameStandbys(stage, Map.of("a", List.of("b", "c"), "c", List.of("b", "d")));
    sayPutBack(stage, "a");
    stage.darken("c");
    stage.retire("b", "c", "b");
    stage.run(60);
    stage.abandon("b", "c");

    keepOlder(stage, "a");

    stage.awaitHandover("a");
    assertEachHasItsOld(stage);
  }

  @Test
  void aHomeKeepsWhatItCopiedToAStandbyWhoseShardsWereClosed() {
    Stage stage = withAChainOfStandbys();
    sayPutBack(stage, "b");
    stage.run(60);
    sayPutBack(stage, "a");

    List.of("a", "b").forEach(each -> keepOlder(stage, each));

    assertThat(shown(stage, "a")).containsExactly("old");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStandbyWithOneHostLeftIsAwaitedUntilItIsRebuiltOrAbandoned(boolean rebuilt) {
    Stage stage = withAChainOfStandbys();
    stage.put("a", "escrow", "a", "new");
    stage.run(5);
    stage.group.hosts("c").subList(0, 2).forEach(Machine::powerOff);
    stage.run(8);
    sayPutBack(stage, "a");
    stage.retire("b", "c", "d");
    keepOlder(stage, "a");

    assertThat(shown(stage, "a")).containsExactly("UNAVAILABLE");
    if (rebuilt) {
      stage.rebuild("c");
    } else {
      stage.group.host("c/h3").powerOff();
      stage.abandon("b", "c");
    }

    assertThat(shown(stage, "a")).containsExactly("new");
  }

  @Test
  void aRetiredHomeKeepsItsCopiesBesideADarkStandby() {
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
    assertThat(shown(stage, "a")).containsExactly("UNAVAILABLE");
    stage.abandon("b", "c");

    assertThat(shown(stage, "a", "c")).containsOnly("old");
    // Until the word is repeated, c's unprotected objects are held back.
    keepOlder(stage, "a");
    stage.awaitHandover("b");
  }

  /** Unless c has outlived the rebuild, its list counts on copies that a has forgotten. */
  @ParameterizedTest
  @CsvSource({
    "a, true, true, new",
    "b, true, false, new",
    "a, false, false, LOST",
    "b, false, true, LOST"
  })
  void anAbandonmentNamesTheObjectsThatItDoomsBeforeOrAfterTheWord(
      String heir, boolean outlivesTheRebuild, boolean wordFirst, String ofC) {
    Stage stage = withADarkThird(heir, outlivesTheRebuild);
    if (wordFirst) {
      keepOlder(stage, "a");
    }
    stage.run(60);
    var dryRun = new ChangeRequest(new ConfigChange.Abandon("c"), null, "", "test", true);
    List<String> told = stage.await(stage.group.node("b").group().operator().change(dryRun)).lost();

    stage.abandon("b", "c");
    keepOlder(stage, "a");

    stage.awaitHandover("a");
    assertThat(shown(stage, "a", "b", "c", "since")).containsExactly("new", "new", ofC, ofC);
    assertThat(told).anyMatch(each -> each.matches("any writes .* escrow objects of a .*"));
    if (ofC.equals("LOST")) {
      assertThat(told).anyMatch(each -> each.matches(".*escrow objects (of|that both) c .*"));
    }
  }

  @Test
  void everyWriteComesBackWithADarkStandby() {
    Stage stage = withADarkThird("b", true);
    keepOlder(stage, "a");

    stage.group.hosts("c").forEach(Machine::start);

    stage.awaitHandover("a");
    assertThat(shown(stage, "a", "b", "c", "since")).containsOnly("new");
  }

  @Test
  void abandoningADarkStandbyLosesNothingThatItsHeirHasYetToTake() {
    Stage stage = withOldState(4);
    nameStandbys(stage, Map.of("a", List.of("b", "c"), "c", List.of("b", "d")));
    stage.darken("c");
    sayPutBack(stage, "a");
    SimNetwork.Fault stalled = new Forgetting(stage).stallSweeps();
    stage.retire("b", "c", "d");

    stage.abandon("b", "c");
    stalled.heal();
    keepOlder(stage, "a");

    stage.awaitHandover("a");
    assertThat(shown(stage, "a", "c")).containsOnly("old");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStandbyThatIsOnlyRetiredStillHasEveryWrite(boolean retiredFirst) {
    Stage stage = withOldState(2);
    SimNetwork.Fault unfinished =
        stage.world.network().drop(flight -> flight.body() instanceof ShardsDrained);
    undo(
        stage,
        List.of("a"),
        () -> {
          Stream.of("a", "since").forEach(id -> stage.put("a", "escrow", id, "new"));
          if (retiredFirst) {
            stage.retire("b", "b", "a");
          }
        });
    sayPutBack(stage, "a");
    if (!retiredFirst) {
      stage.retire("b", "b", "a");
    }
    unfinished.heal();

    keepOlder(stage, "a");

    stage.awaitHandover("a");
    assertThat(Stream.of("a", "since"))
        .map(id -> stage.shown("a", "escrow", id))
        .containsOnly("new");
  }

  @Test
  void aStandbyThatHasLostItsShardsIsAwaitedUntilItGivesThemUp() {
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
    assertThat(stage.shown("a", "escrow", "a")).isEqualTo("UNAVAILABLE");
    new Forgetting(stage).giveUpRuins("b");

    stage.run(90);
    assertThat(stage.shown("a", "escrow", "a")).isEqualTo("old");
  }

  @Test
  void aStandbyThatHasGivenUpOneShardStillCountsInTheOther() {
    Stage stage = withOldState(2);
    String[] ids =
        IntStream.of(0, 1)
            .mapToObj(n -> Forgetting.idIn(Forgetting.ESCROW, n, "p"))
            .toArray(String[]::new);
    Stream.of(ids).forEach(id -> stage.put("a", "escrow", id, "old"));
    stage.run(5);
    undo(
        stage,
        List.of("a"),
        () -> Stream.of(ids).forEach(id -> stage.put("a", "escrow", id, "new")));
    sayPutBack(stage, "a");
    new Forgetting(stage).giveUp("b", Forgetting.ESCROW, 0);

    keepOlder(stage, "a");

    stage.awaitHandover("a");
    assertThat(shown(stage, ids)).containsExactly("old", "new");
  }

  @Test
  void aGiveUpBeforeAnyWordNamesTheObjectsThatItDoomsAndTheWayToKeepThem() {
    Stage stage = withOldState(2);
    undo(stage, () -> {});
    sayPutBack(stage, "a");
    sayPutBack(stage, "b");

    List<String> told =
        stage.await(stage.group.node("a").giveUps().giveUp(null, "", "test", true)).lost();

    assertThat(told)
        .anyMatch(each -> each.startsWith("escrow objects of a "))
        .anyMatch(each -> each.contains("escrow") && each.contains("--keep-older"));
    new Forgetting(stage).giveUpRuins("a");
    assertThat(keepOlder(stage, "b").lost()).anyMatch(each -> each.contains("that both a and"));
    stage.run(90);
    assertThat(shown(stage, "a", "b")).containsExactly("LOST", "old");
  }

  @Test
  void aProtectedClassIsKeptOnlyOnceEveryJoinedClusterIsUpgraded() {
    var stage =
        new Stage(
            new World(1),
            3,
            group -> {
              group.skipComparingMaps();
              group.hosts("b").forEach(host -> host.install(Release.V0_4_1));
            },
            THREE);
    Stream.of("escrow", "inventory").forEach(type -> stage.put("a", type, "a", "old"));
    sayPutBack(stage, "a");

    assertThat(keepOlder(stage, "a").summary()).contains("not of escrow", "b runs 0.5.0");
    assertThat(stage.shown("a", "inventory", "a")).isEqualTo("old");
    assertThat(stage.shown("a", "escrow", "a")).isEqualTo("UNAVAILABLE");

    for (Machine<Node> host : stage.group.hosts("b")) {
      host.kill();
      host.install(Release.V0_5);
      host.start();
      stage.run(30);
    }
    keepOlder(stage, "a");
    assertThat(stage.shown("a", "escrow", "a")).isEqualTo("old");
  }

  private static Stage withOldState(int clusters) {
    return PuttingBack.withOldState(ALL.subList(0, clusters), "escrow");
  }

  /** Gives what the operator is told may be lost. */
  private static List<String> recoverOne(Stage stage, String cluster) {
    sayPutBack(stage, cluster);
    return keepOlder(stage, cluster).lost();
  }

  /** Of three clusters, a is put back to before everyone's last write, and c is off and retired. */
  private static Stage withADarkThird(String heir, boolean outlivesTheRebuild) {
    Stage stage = withOldState(3);
    undo(
        stage,
        List.of("a"),
        () -> {
          THREE.forEach(each -> stage.put(each, "escrow", each, "new"));
          stage.put("c", "escrow", "since", "new");
          stage.run(15);
        });
    if (outlivesTheRebuild) {
      sayPutBack(stage, "a");
      stage.group.hosts("c").forEach(Machine::powerOff);
    } else {
      stage.group.hosts("c").forEach(Machine::powerOff);
      sayPutBack(stage, "a");
      stage.await(stage.group.node("a").group().ignoreSilentClusters());
    }
    stage.run(40);
    stage.retire("b", "c", heir);
    return stage;
  }

  private static Stage withAChainOfStandbys() {
    Stage stage = withOldState(5);
    nameStandbys(
        stage, Map.of("a", List.of("b", "c"), "b", List.of("c", "d"), "c", List.of("d", "e")));
    return stage;
  }

  /** Clusters a and b are put back to before every cluster's last write, and have said so. */
  private static Stage withTwoPutBack(Consumer<Stage> moreWork) {
    Stage stage = withOldState(3);
    undo(
        stage,
        List.of("a", "b"),
        () -> {
          THREE.forEach(each -> stage.put(each, "escrow", each, "new"));
          stage.put("a", "escrow", "since", "sword");
          moreWork.accept(stage);
          stage.run(15);
        });
    sayPutBack(stage, "a");
    sayPutBack(stage, "b");
    return stage;
  }

  private static void nameStandbys(Stage stage, Map<String, List<String>> standbys) {
    var escrow = new ClassSpec("escrow", 3, true, SimGroup.ESCROW.rules(), standbys, false);
    stage.group.change("a", new ConfigChange.ApplyClasses(List.of(escrow)));
    stage.awaitHandover("a");
  }

  private static void keepFromC(Stage stage, String... ids) {
    stage
        .world
        .network()
        .drop(
            flight ->
                flight.to().cluster().equals("c")
                    && flight.body() instanceof ClusterRequest request
                    && request.hasCopy()
                    && request.getList() == 0
                    && List.of(ids).contains(request.getId()));
  }

  private static String mint(Stage stage, String cluster) {
    Holding minted =
        stage.await(stage.client(cluster).mint("escrow", ByteString.copyFromUtf8("x")));
    stage.await(stage.client(cluster).release(minted));
    return minted.id();
  }

  private static void delete(Stage stage, String id) {
    stage.await(stage.client("a").delete(stage.hold("a", "escrow", id)));
  }

  private static List<String> shown(Stage stage, String... ids) {
    return Stream.of(ids).map(id -> stage.shown("b", "escrow", id)).toList();
  }

  private static void assertEachHasItsOld(Stage stage) {
    assertThat(shown(stage, stage.group.clusters().toArray(String[]::new))).containsOnly("old");
  }
}
