package io.tenure.sim.objects;

import static io.tenure.core.controller.RecoveryOption.SWITCHED_OFF;
import static io.tenure.core.controller.RecoveryOption.UNCHANGED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.catalog.ObjectInfo;
import io.tenure.core.catalog.Pages;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.controller.RecoveryOption;
import io.tenure.core.port.Release;
import io.tenure.core.record.Key;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.Outage;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.Bequest;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.CopyRequest;
import io.tenure.core.wire.PageRequest;
import io.tenure.core.wire.RestoreOutcome;
import io.tenure.core.wire.ShardBatch;
import io.tenure.core.wire.WitnessRequest;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.Empty;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.group.Keeper;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * One rack of cluster a is away while the others work on. They are destroyed, and it is rebuilt.
 */
class RebuildTest {
  private static final List<String> IDS = IntStream.range(0, 8).mapToObj(n -> "p" + n).toList();

  private static final int ESCROW = 1;
  private static final int INVENTORY = 2;

  @SuppressWarnings("NullAway.Init") // Each story begins by setting them.
  private Stage stage;

  @SuppressWarnings("NullAway.Init")
  private Machine<Node> survivor;

  private RecoveryOption[] words = {SWITCHED_OFF, UNCHANGED};

  @AfterEach
  void noPromiseIsBroken() {
    stage.group.check();
  }

  @ParameterizedTest
  @ValueSource(strings = {"inventory", "escrow"})
  void anObjectThatLeftMeanwhileHasOneOwner(String type) {
    begin(3, "a", "b", "c");
    stage.put("a", type, "p", "old");
    Holding minted = stage.await(stage.client("a").mint(type));
    stage.await(stage.client("a").release(minted));
    goAway();
    Holding abroad = stage.hold("b", type, "p");
    stage.await(stage.client("b").write(abroad, "new"));
    stage.put("b", type, minted.id(), "roamed");
    rebuild();

    assertThat(stage.refusal(claim("a", type, "p"))).isEqualTo(ErrorCode.OWNED);
    assertThat(stage.get("a", type, minted.id())).isEqualTo("roamed");
    stage.await(stage.client("b").release(abroad));
    assertThat(stage.get("a", type, "p")).isEqualTo("new");
    stage.awaitHandover("a");
  }

  @Test
  void aGroupOfOneKeepsEveryWriteRepeatsNoEpochAndCreatesNewNames() {
    begin(3, "a");
    IDS.forEach(id -> stage.put("a", "inventory", id, "sword of " + id));
    goAway();
    Holding forgotten = stage.hold("a", "inventory", "p0");
    rebuild();

    assertThat(stage.hold("a", "inventory", "p0").epoch()).isGreaterThan(forgotten.epoch());
    assertThat(forgotten.isOwned()).isFalse();
    assertThat(IDS.subList(1, IDS.size()))
        .allMatch(id -> stage.get("a", "inventory", id).equals("sword of " + id));
    stage.put("a", "inventory", "fresh", "bow");
    stage.awaitHandover("a");
  }

  @Test
  void noDeleteIsAcknowledgedThatTheSurvivorWouldUndo() {
    begin(3, "a");
    stage.put("a", "inventory", "p", "sword");
    goAway();
    Holding holding = stage.hold("a", "inventory", "p");

    assertThat(stage.refusal(stage.client("a").delete(holding)))
        .isIn(ErrorCode.RULES_UNMET, ErrorCode.UNAVAILABLE);
  }

  @Test
  void norIsACreationThatWasUnderWayAsItLeft() {
    begin(3, "a");
    stage.await(stage.client("a").session());
    deafenTheSurvivor();
    List<Async<Holding>> mints =
        IDS.stream().map(_ -> stage.client("a").mint("inventory")).toList();
    stage.world.runFor(Duration.ofMillis(20));
    goAway();
    stage.run(45);
    List<Holding> told = new ArrayList<>();
    mints.forEach(mint -> mint.whenDone(told::add, refusal -> {}));
    rebuild();

    assertThat(stage.world.probe("shard_save_misplaced")).isPositive();
    assertThat(told).allMatch(each -> stage.get("a", "inventory", each.id()).isEmpty());
  }

  @Test
  void anObjectThatArrivedAsItLeftAndThenWentOnLivesOnce() {
    beginWithObjectsThatOnlyPointersLeadTo();
    deafenTheSurvivor();
    List<Async<Holding>> claims = IDS.stream().map(id -> claim("a", "inventory", id)).toList();
    stage.world.runFor(Duration.ofMillis(200));
    goAway();
    List<Holding> arrived = new ArrayList<>();
    claims.forEach(claim -> claim.whenDone(arrived::add, refusal -> {}));
    assertThat(arrived).isNotEmpty();
    for (Holding holding : arrived) {
      stage.await(stage.client("a").release(holding));
      stage.await(stage.client("c").write(stage.hold("c", "inventory", holding.id()), "new"));
    }
    rebuild();

    assertThat(arrived)
        .allMatch(each -> stage.refusal(claim("b", "inventory", each.id())) == ErrorCode.OWNED);
  }

  /** A wrong word may undo writes, but must not give the object a second owner. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneThatCameAndWentInATermThatNoOtherClusterHeardOf(boolean wronglyUnchanged) {
    beginWithObjectsThatOnlyPointersLeadTo();
    stage.drop(ClusterRequest.KindCase.RECEIVED, (from, to) -> to.equals("b"));
    List<Machine<Node>> known = others();
    stage.world.network().drop(f -> f.body() instanceof WitnessRequest told && told.hasNews());
    goAway();
    stage.group.addHost("a", stage.group.tags(survivor)).start();
    stage.run(30);
    for (String id : IDS) {
      stage.get("a", "inventory", id);
      stage.await(stage.client("c").write(stage.hold("c", "inventory", id), "new"));
    }
    destroyTheOthers();
    survivor.start();
    if (wronglyUnchanged) {
      recoverWithout(known);
    } else {
      somethingWasChanged();
      recoverWithout(known);
      stage.run(10);
      keepOlder();
    }

    assertThat(IDS).map(id -> stage.shown("b", "inventory", id)).containsOnly("OWNED");
  }

  @Test
  void objectsAreGrantedBeforeAnyHostIsReplacedAndSavedAfterwards() {
    begin(3, "a", "b", "c");
    List<String> types = List.of("inventory", "escrow");
    types.forEach(type -> IDS.forEach(id -> stage.put("a", type, id, "sword")));
    rebuildWithNoReplacements();

    for (String type : types) {
      assertThat(IDS).map(id -> stage.get("a", type, id)).containsOnly("sword");
      assertThat(stage.get("b", type, IDS.getFirst())).isEqualTo("sword");
    }
    Holding held = stage.hold("a", "inventory", IDS.getLast());
    assertThat(stage.refusal(stage.client("a").write(held, "shield")))
        .isEqualTo(ErrorCode.RULES_UNMET);
    stage.await(stage.client("a").release(held));

    others().forEach(Machine::start);
    stage.run(20);
    stage.awaitHandover("a");
    for (String type : types) {
      assertThat(IDS).map(id -> stage.get("c", type, id)).containsOnly("sword");
      IDS.forEach(id -> stage.put("a", type, id, "shield"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"inventory", "escrow"})
  void soAreThoseThatWereMintedInAnotherCluster(String type) {
    begin(3, "a", "b", "c");
    Holding minted = stage.await(stage.client("b").mint(type, ByteString.copyFromUtf8("gem")));
    stage.await(stage.client("b").release(minted));
    stage.put("a", type, minted.id(), "sword");
    stage.run(3);
    rebuildWithNoReplacements();

    assertThat(stage.get("a", type, minted.id())).isEqualTo("sword");
  }

  @Test
  void butARefusedClaimForADeletedNameLeavesItToTheOtherClusters() {
    begin(3, "a", "b", "c");
    stage.await(stage.client("a").delete(stage.hold("a", "inventory", "p")));
    rebuild();
    stage.awaitHandover("a");
    others().getFirst().kill();
    stage.run(10);

    assertThat(stage.refusal(stage.client("a").activate("inventory", "p", Claim.FAIL.orCreate())))
        .isEqualTo(ErrorCode.RULES_UNMET);

    assertThat(stage.hold("b", "inventory", "p").grant().getCreated()).isTrue();
  }

  @Test
  void aSecondRebuildThatForgetsThoseGrantsRepeatsNoEpoch() {
    begin(3, "a", "b", "c");
    IDS.forEach(id -> stage.put("a", "inventory", id, "sword"));
    rebuildWithNoReplacements();
    replaceInOneRackAndGoAway();
    assertThat(IDS).map(id -> stage.get("a", "inventory", id)).containsOnly("sword");
    rebuild();
    stage.client("a");
    stage.run(20);

    assertThat(IDS).map(id -> stage.get("a", "inventory", id)).containsOnly("sword");
  }

  /** Its first grant is at its receiver, which has it on the full number of replicas. */
  @Test
  void norDoesOneThatForgetsADepartureThatTheFirstFoundUnmade() {
    begin(3, "a", "b", "c");
    survivor = primaryOfFirstShard(INVENTORY);
    IDS.forEach(id -> stage.put("a", "inventory", id, "sword"));
    List<String> ids = dropDeparturesToC();
    SimNetwork.Fault uncollected =
        stage.world.network().drop(f -> isAbout(f, ids) && f.to().cluster().equals("c"));
    destroyTheOthers();
    survivor.start();
    rebuildWithNoReplacements();
    replaceInOneRackAndGoAway();
    uncollected.heal();
    assertThat(ids).map(id -> stage.shown("a", "inventory", id)).containsOnly("RULES_UNMET");
    assertThat(ids).map(id -> stage.get("c", "inventory", id)).containsOnly("sword");
    rebuild();
    stage.client("a");
    stage.run(20);

    assertThat(ids).map(id -> stage.get("b", "inventory", id)).containsOnly("sword");
  }

  private static boolean isAbout(SimNetwork.Flight flight, List<String> ids) {
    return flight.body() instanceof ClusterRequest request && ids.contains(request.getId());
  }

  /** So nothing is saved or swept. One of the replacements is the next survivor. */
  private void replaceInOneRackAndGoAway() {
    others().forEach(host -> stage.group.tags(host).put("rack", "new"));
    for (Machine<Node> replacement : others()) {
      replacement.start();
      stage.run(30);
    }
    survivor = others().getFirst();
    goAway();
  }

  private void rebuildWithNoReplacements() {
    destroyTheOthers();
    stage.run(3);
    stage.await(
        stage.group.persist(
            () -> survivor.get().controller().recover(names(others()), true, words)));
    stage.killClient("a");
    stage.client("a");
    stage.run(40);
  }

  /** The states stay at b for whoever comes to collect them, and no hint leads past a. */
  private void beginWithObjectsThatOnlyPointersLeadTo() {
    begin(3, "a", "b", "c");
    IDS.forEach(id -> stage.put("b", "inventory", id, "old"));
    stage
        .world
        .network()
        .drop(
            flight ->
                flight.body() instanceof ClusterRequest request
                    && request.getDirectory().getEntry().getHintSeat() != 0);
    stage.drop(ClusterRequest.KindCase.SCOUT, (from, to) -> true);
    stage.drop(ClusterRequest.KindCase.COLLECT_FROM, (from, to) -> true);
  }

  @Test
  void aSurvivorThatKnowsOfTheTermsThatLeftItOutStillHasEveryWrite() {
    begin(3, "a");
    IDS.forEach(id -> stage.put("a", "inventory", id, "sword"));
    goAway();
    // It follows the controller's log again, but joins no term.
    SimNetwork.Fault unjoined =
        stage
            .world
            .network()
            .drop(f -> f.body() instanceof ShardBatch && f.to().name().equals(survivor.name()));
    survivor.start();
    stage.run(2);
    destroyTheOthers();
    unjoined.heal();
    recover();

    assertThat(IDS).allMatch(id -> stage.get("a", "inventory", id).equals("sword"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1_300})
  void soHasOneThatIsBackButHasYetToCopyWhatItMissed(int secondsAway) {
    begin(3, "a");
    IDS.forEach(id -> stage.put("a", "inventory", id, "sword"));
    goAway();
    IDS.forEach(id -> stage.get("a", "inventory", id));
    stage.run(secondsAway);
    SimNetwork.Fault uncopied =
        stage.world.network().drop(flight -> flight.body() instanceof CopyRequest);
    survivor.start();
    stage.run(8);
    destroyTheOthers();
    uncopied.heal();
    recover();

    assertThat(IDS).allMatch(id -> stage.get("a", "inventory", id).equals("sword"));
    assertThat(stage.world.probe("shard_gaps_forgone")).isPositive();
  }

  @Test
  void aSurvivorThatLeftAShardBeforeItsFirstRecordKeepsWhatWasSavedSinceItsReturn() {
    begin(3, "a");
    stage.await(stage.client("a").session());
    deafenTheSurvivor();
    // These are never acknowledged, and commit once the survivor has been left out.
    IDS.forEach(_ -> stage.client("a").mint("inventory"));
    stage.world.runFor(Duration.ofMillis(20));
    goAway();
    SimNetwork.Fault uncopied =
        stage.world.network().drop(flight -> flight.body() instanceof CopyRequest);
    survivor.start();
    stage.run(8);
    IDS.forEach(id -> stage.put("a", "inventory", id, "sword"));
    destroyTheOthers();
    uncopied.heal();
    recover();

    assertThat(survivor.get().shards().unavailable()).isEmpty();
    assertThat(IDS).allMatch(id -> stage.get("a", "inventory", id).equals("sword"));
  }

  @Test
  void whatItHadYetToCopyMayBeADepartureForAClusterSinceRetired() {
    begin(3, "a", "b", "c");
    IDS.forEach(id -> stage.put("a", "inventory", id, "old"));
    goAway();
    IDS.forEach(id -> stage.put("c", "inventory", id, "new"));
    stage.darken("c");
    stage.retire("b", "c", "b");
    stage.run(30);
    stage.group.change("b", new ConfigChange.Inject(List.of("a", "b"), false, null));
    SimNetwork.Fault uncopied =
        stage.world.network().drop(flight -> flight.body() instanceof CopyRequest);
    survivor.start();
    stage.run(8);
    destroyTheOthers();
    uncopied.heal();
    recover();

    assertThat(stage.refusal(claim("a", "inventory", "p0")))
        .isIn(ErrorCode.UNAVAILABLE, ErrorCode.STRANDED);
  }

  @Test
  void aStateThatAGrantShowedStays() {
    begin(3, "a");
    IDS.forEach(id -> stage.put("a", "inventory", id, "old"));
    List<Holding> held = IDS.stream().map(id -> stage.hold("a", "inventory", id)).toList();
    stage.put("a", "inventory", "untouched", "old");
    deafenTheSurvivor();
    held.forEach(holding -> stage.client("a").write(holding, "new"));
    stage.world.runFor(Duration.ofMillis(20));
    stage.killClient("a");
    goAway();
    stage.run(15);
    assertThat(stage.get("a", "inventory", "untouched")).isEqualTo("old");
    var shown = new HashMap<String, String>();
    for (String id : IDS) {
      claim("a", "inventory", id).whenDone(grant -> shown.put(id, Stage.text(grant)), _ -> {});
    }
    stage.run(45);
    rebuild();

    var after = new HashMap<String, String>();
    IDS.forEach(id -> after.put(id, stage.get("a", "inventory", id)));
    assertThat(after).containsValue("old").containsAllEntriesOf(shown);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWriteOrDeleteThatAGrantShowedAsNotMadeStaysSo(boolean survivorLeads) {
    begin(3, "a", "b");
    Machine<Node> primary = primaryOfFirstShard(INVENTORY);
    survivor = primary;
    survivor = survivorLeads ? primary : others().getFirst();
    List<String> ids = IDS.stream().filter(id -> Ids.shard(Ids.hash(id), 2) == 0).toList();
    ids.forEach(id -> stage.put("a", "inventory", id, "old"));
    List<Holding> held = ids.stream().map(id -> stage.hold("a", "inventory", id)).toList();
    SimNetwork.Fault unsent =
        stage.world.network().drop(f -> f.body() instanceof ShardBatch && !f.to().equals(survivor));
    stage.client("a").delete(held.getFirst());
    held.stream().skip(1).forEach(holding -> stage.client("a").write(holding, "new"));
    stage.world.runFor(Duration.ofMillis(20));
    stage.killClient("a");
    SimNetwork.Fault untold = stage.world.network().drop(f -> f.body() instanceof ShardBatch);
    if (!survivorLeads) {
      // The third host, which lacks the calls, will lead.
      primary.powerOff();
      primary.start();
      stage.run(3);
    }
    goAway();
    unsent.heal();
    untold.heal();
    stage.run(20);
    assertThat(ids).hasSizeGreaterThan(1);
    assertThat(ids).allMatch(id -> stage.get("a", "inventory", id).equals("old"));
    rebuild();

    assertThat(ids).allMatch(id -> stage.get("a", "inventory", id).equals("old"));
  }

  @Test
  void aDepartureThatTheOthersDroppedIsNotCompleted() {
    begin(3, "a", "b", "c");
    survivor = primaryOfFirstShard(INVENTORY);
    IDS.forEach(id -> stage.put("a", "inventory", id, "old"));
    List<String> ids = dropDeparturesToC();
    ids.forEach(
        id -> stage.await(stage.client("b").write(stage.hold("b", "inventory", id), "new")));
    rebuild();
    stage.run(50);

    assertThat(ids).allMatch(id -> stage.refusal(claim("c", "inventory", id)) == ErrorCode.OWNED);
  }

  @Test
  void norIfTheObjectMayHaveLeftForALostCluster() {
    begin(3, "a", "b", "c");
    survivor = primaryOfFirstShard(INVENTORY);
    IDS.forEach(id -> stage.put("a", "inventory", id, "old"));
    List<String> ids = dropDeparturesToC();
    ids.forEach(id -> stage.put("b", "inventory", id, "new"));
    stage.darken("b");
    stage.retire("c", "b", "c");
    stage.abandon("c", "b");
    rebuild();
    stage.run(50);

    assertThat(stage.refusal(claim("c", "inventory", ids.getFirst())))
        .isIn(ErrorCode.UNAVAILABLE, ErrorCode.LOST);
  }

  @Test
  void aStateThatItsSenderStillCarriesDoesNotReplaceALostOne() {
    begin(4, "a", "b");
    IDS.forEach(id -> stage.put("b", "inventory", id, "old"));
    goAway();
    stage.drop(ClusterRequest.KindCase.RECEIVED, (from, to) -> true);
    IDS.forEach(id -> stage.put("a", "inventory", id, "new"));
    rebuild();
    giveUp();

    assertThat(IDS).allMatch(id -> stage.refusal(claim("a", "inventory", id)) == ErrorCode.LOST);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theNamesOfALoneClusterAreListedOnceStrandedOrTheListSaysThatItIsShort(boolean handedOver) {
    stage = new Stage(3, List.of("a"), "b", "c");
    survivor = stage.group.hosts("a").getFirst();
    IDS.forEach(id -> stage.put("a", "inventory", id, "sword"));
    if (!handedOver) {
      stage.world.network().drop(f -> f.body() instanceof ShardBatch && f.from().equals(survivor));
    }
    rebuild();
    stage.run(60);
    stage.group.change("a", new ConfigChange.Inject(List.of("a", "b", "c"), false, null));
    stage.run(60);
    stage.darken("a");
    stage.retire("b", "a", "b");
    stage.run(30);

    Pages pages = stage.group.node("b").objects().pages();
    Pages.Sources sources = pages.sources("inventory");
    List<Integer> silent =
        sources.objects().stream()
            .filter(source -> source.cluster().equals("a"))
            .map(Pages.Source::seat)
            .toList();
    assertThat(
            Objects.requireNonNull(sources.needed()).stream().allMatch(q -> q.holdsWithout(silent)))
        .isEqualTo(handedOver);
    if (handedOver) {
      int seat =
          sources.directory().stream()
              .filter(each -> each.cluster().equals("b"))
              .findAny()
              .orElseThrow()
              .seat();
      var all = PageRequest.newBuilder().setEndHash(Pages.HASH_END).build();
      assertThat(stage.await(pages.read("inventory", seat, true, all)).objects())
          .extracting(ObjectInfo::id)
          .containsExactlyInAnyOrderElementsOf(IDS);
      assertThat(stage.refusal(claim("b", "inventory", "p0"))).isEqualTo(ErrorCode.STRANDED);
    }
  }

  @Test
  void aNameThatItVotedOnMeanwhileIsNotCreatedAgain() {
    begin(3, "a", "b", "c");
    goAway();
    SimNetwork.Fault untold =
        stage.drop(ClusterRequest.KindCase.DIRECTORY, (from, to) -> to.equals("c"));
    IDS.forEach(id -> stage.hold("b", "inventory", id));
    stage.run(10);
    destroyTheOthers();
    untold.heal();
    survivor.start();
    SimNetwork.Fault unasked =
        stage
            .world
            .network()
            .drop(
                flight ->
                    flight.body() instanceof ClusterRequest
                        && (flight.from().cluster().equals("b")
                            || flight.to().cluster().equals("b")));
    recover();

    assertThat(stage.refusal(stage.client("a").activate("inventory", "p0", Claim.FAIL.orCreate())))
        .isIn(ErrorCode.UNAVAILABLE, ErrorCode.UNKNOWN);
    unasked.heal();
    assertThat(IDS).allMatch(id -> stage.refusal(claim("a", "inventory", id)) == ErrorCode.OWNED);
  }

  @Test
  void asAStandbyItClosesEveryListThatItMayHaveSealed() {
    begin(3, "a", "b", "c");
    stage.put("c", "escrow", "trade", "offered");
    goAway();
    // The list stays unfinished, and its holder asks as one that has not heard of the rebuild.
    stage.drop(ClusterRequest.KindCase.COPY, (from, to) -> true);
    rebuild();
    stage.run(5);

    var copy =
        ClusterRequest.newBuilder()
            .setTable(ESCROW)
            .setId("trade")
            .setToSeat(1)
            .setSubject(3)
            .setVersion(1)
            .setRelease(Release.CURRENT.number())
            .setTimeoutMs(1_000)
            .setCheckOpen(Empty.getDefaultInstance());
    var answer =
        stage
            .group
            .node("c")
            .messenger()
            .call(
                survivor.address(),
                copy.build(),
                ClusterAnswer.class,
                Duration.ofSeconds(1).toNanos());
    assertThatThrownBy(() -> stage.await(answer)).hasMessageContaining("rebuilt");
  }

  @Test
  void whereTheLostHostsCouldSaveAloneNothingIsServedUntilItIsGivenUp() {
    begin(4, "a", "b");
    writeWhileAway();
    rebuild();

    assertThat(survivor.get().shards().unavailable().stream().filter(o -> o.shard().table() > 0))
        .hasSize(4)
        .allMatch(Outage::lost);
    assertThat(stage.refusal(claim("a", "inventory", "p0"))).isEqualTo(ErrorCode.UNAVAILABLE);
    giveUp();
    assertThat(IDS).allMatch(id -> stage.get("a", "escrow", id).equals("new"));
    assertThat(IDS).allMatch(id -> stage.refusal(claim("a", "inventory", id)) == ErrorCode.LOST);
  }

  @Test
  void orUntilAnOperatorKeepsTheOlderCopiesOfWhatHasNoStandby() {
    begin(4, "a", "b");
    IDS.forEach(id -> stage.put("a", "inventory", id, "sword"));
    IDS.forEach(id -> stage.put("a", "inventory", "left" + id, "old"));
    IDS.forEach(id -> stage.put("a", "escrow", id, "old"));
    List<String> kept = IDS.stream().filter(id -> isOnSurvivor("inventory", id)).toList();
    List<String> left = IDS.stream().filter(id -> isOnSurvivor("inventory", "left" + id)).toList();
    goAway();
    IDS.forEach(id -> stage.put("b", "inventory", "left" + id, "new"));
    IDS.forEach(id -> stage.put("a", "escrow", id, "new"));
    rebuild();
    keepOlder();
    giveUp();

    assertThat(kept).isNotEmpty().allMatch(id -> stage.get("a", "inventory", id).equals("sword"));
    assertThat(left)
        .isNotEmpty()
        .allMatch(id -> stage.get("a", "inventory", "left" + id).equals("new"));
    assertThat(IDS).allMatch(id -> stage.get("a", "escrow", id).equals("new"));
  }

  @Test
  void aNameThatTheKeptCopiesLackIsLostAndRepeatsNoEpoch() {
    Holding forgotten = createUnknownToALoneSurvivor();
    String id = forgotten.id();
    Claim create = Claim.FAIL.orCreate();

    assertThat(stage.shown("a", "inventory", id)).isEqualTo("LOST");
    assertThat(stage.refusal(stage.client("a").activate("inventory", id, create)))
        .isEqualTo(ErrorCode.LOST);
    Holding again =
        stage.await(stage.client("a").activate("inventory", id, create.acceptingLoss()));
    assertThat(again.epoch()).isGreaterThan(forgotten.epoch());
  }

  @Test
  void norIsItNewToAnImportOrInAnotherGroup() {
    String id = createUnknownToALoneSurvivor().id();
    var other = new Stage(new World(2), 3, List.of("a"));

    assertThat(giveUpAndImport(id)).containsExactly(RestoreOutcome.RESTORE_KEPT);
    new Keeper(other.group, () -> other.group.host("a/h1"), Keeper.PATIENCE)
        .restore(new Keeper(stage.group, () -> survivor, Keeper.PATIENCE).backup());
    other.run(2);

    assertThat(other.shown("a", "inventory", id)).isEqualTo("LOST");
  }

  @Test
  void norDoesItRepeatAnEpochAfterAnImport() {
    Holding forgotten = createUnknownToALoneSurvivor();
    giveUpAndImport(forgotten.id());

    Claim accepting = Claim.FAIL.orCreate().acceptingLoss();
    Holding again = stage.await(stage.client("a").activate("inventory", forgotten.id(), accepting));
    assertThat(again.epoch()).isGreaterThan(forgotten.epoch());
  }

  @Test
  void norAfterARestoreBringsItBack() {
    Holding forgotten = createUnknownToALoneSurvivor();
    var other = new Stage(new World(2), 4, List.of("a"));
    other.put("a", "inventory", forgotten.id(), "bow");
    giveUp();
    stage.awaitHandover("a");

    new Keeper(stage.group, () -> survivor, Keeper.PATIENCE)
        .restore(new Keeper(other.group, () -> other.group.host("a/h1"), Keeper.PATIENCE).backup());
    stage.run(2);
    // The history knows of no restore.
    stage.group.history().clear();

    Holding again = stage.hold("a", "inventory", forgotten.id());
    assertThat(Stage.text(again)).isEqualTo("bow");
    assertThat(again.epoch()).isGreaterThan(forgotten.epoch());
  }

  @ParameterizedTest
  @ValueSource(strings = {"inventory", "escrow"})
  void withNeitherWordAnObjectThatLeftMeanwhileHasOneOwner(String type) {
    begin(3, "a", "b", "c");
    stage.put("a", type, "p", "old");
    goAway();
    Holding owner = stage.hold("c", type, "p");
    stage.await(stage.client("c").write(owner, "new"));
    words = new RecoveryOption[0];
    rebuild();

    assertThat(stage.refusal(claim("a", type, "p"))).isEqualTo(ErrorCode.UNAVAILABLE);
    stage.run(68 * 60);
    assertThat(stage.refusal(claim("a", type, "p"))).isEqualTo(ErrorCode.UNAVAILABLE);
    stage.await(survivor.get().aftermath().questions().unchanged("test"));
    stage.run(20);

    assertThat(stage.refusal(claim("a", type, "p"))).isEqualTo(ErrorCode.OWNED);
    stage.await(stage.client("c").release(owner));
    assertThat(stage.get("a", type, "p")).isEqualTo("new");
  }

  private List<RestoreOutcome> giveUpAndImport(String id) {
    giveUp();
    stage.awaitHandover("a");
    return stage.await(Imports.load(stage.group.node("a"), "inventory", List.of(id)));
  }

  private Holding createUnknownToALoneSurvivor() {
    begin(4, "a");
    String id =
        IDS.stream().filter(each -> isOnSurvivor("inventory", each)).findAny().orElseThrow();
    goAway();
    Holding created = stage.hold("a", "inventory", id);
    stage.await(stage.client("a").write(created, "sword"));
    rebuild();
    keepOlder();
    return created;
  }

  /** The survivor never stopped and has no other cluster to ask, so only the rules can tell. */
  @Test
  void whatTheLostHostsSavedWhileTheSurvivorWasCutOffIsNotServedOlder() {
    begin(4, "a");
    IDS.forEach(id -> stage.put("a", "inventory", id, "old"));
    SimNetwork.Fault cut = stage.world.network().cut(others(), List.of(survivor));
    stage.run(4);
    IDS.forEach(id -> stage.put("a", "inventory", id, "new"));
    destroyTheOthers();
    cut.heal();
    recover();

    assertThat(IDS)
        .allMatch(id -> stage.refusal(claim("a", "inventory", id)) == ErrorCode.UNAVAILABLE);
  }

  @Test
  void aClassThatTheSurvivorNeverHeardOfIsLostAndNotNew() {
    begin(4, "a", "b");
    goAway();
    stage.group.change(
        "a",
        new ConfigChange.ApplyClasses(
            List.of(new ClassSpec("mail", 3, true, List.of("at most 1 per rack")))));
    IDS.forEach(id -> stage.put("a", "mail", id, "letter"));
    somethingWasChanged();
    rebuild();

    assertThat(stage.refusal(claim("a", "mail", "p0"))).isEqualTo(ErrorCode.UNAVAILABLE);
    giveUp();
    assertThat(IDS).allMatch(id -> stage.get("a", "mail", id).equals("letter"));
  }

  @Test
  void aCopyThatMayHaveLeftForALostClusterWaitsForTheOperatorsWord() {
    begin(3, "a", "b", "c");
    stage.put("a", "inventory", "p", "sword");
    goAway();
    stage.drop(ClusterRequest.KindCase.PEEK, (from, to) -> to.equals("c"));
    rebuild();
    stage.darken("c");
    assertThat(stage.refusal(claim("a", "inventory", "p"))).isEqualTo(ErrorCode.UNAVAILABLE);
    stage.retire("b", "c", "b");
    stage.abandon("b", "c");
    assertThat(stage.refusal(claim("a", "inventory", "p"))).isEqualTo(ErrorCode.UNAVAILABLE);

    keepOlder();
    assertThat(stage.get("a", "inventory", "p")).isEqualTo("sword");
  }

  @Test
  void aWordFromBeforeThatLossDoesNotCoverIt() {
    begin(3, "a", "b", "c");
    stage.put("a", "inventory", "p", "old");
    goAway();
    stage.put("c", "inventory", "p", "new");
    stage.drop(ClusterRequest.KindCase.PEEK, (from, to) -> to.equals("c"));
    rebuild();
    stage.run(10);
    keepOlder();
    stage.darken("c");
    stage.retire("b", "c", "b");
    stage.abandon("b", "c");

    assertThat(stage.refusal(claim("a", "inventory", "p")))
        .isIn(ErrorCode.UNAVAILABLE, ErrorCode.LOST);
  }

  @Test
  void aWriteOnASubstituteThatWasDeclaredLostEarlierIsNotUndone() {
    begin(3, "a", "b");
    IDS.forEach(id -> stage.put("a", "inventory", id, "old"));
    Machine<Node> mate = stage.group.addHost("a", stage.group.tags(survivor));
    // It is never filled, and the survivor follows the controller but joins no term.
    stage.world.network().drop(flight -> flight.body() instanceof CopyRequest);
    goAway();
    mate.start();
    stage.run(10);
    IDS.forEach(id -> stage.put("a", "inventory", id, "new"));
    mate.powerOff();
    stage.run(5);
    var working = others().getFirst().get().controller();
    stage.await(stage.group.persist(() -> working.recover(List.of(mate.name()), false)));
    SimNetwork.Fault unjoined =
        stage.world.network().drop(f -> f.body() instanceof ShardBatch && f.to().equals(survivor));
    survivor.start();
    stage.run(2);
    destroyTheOthers();
    unjoined.heal();
    stage.run(3);
    List<String> lost = names(others().subList(0, 2));
    stage.await(stage.group.persist(() -> survivor.get().controller().recover(lost, true, words)));
    others().subList(0, 2).forEach(Machine::start);
    stage.killClient("a");
    stage.run(30);

    assertThat(survivor.get().shards().unavailable()).hasSize(4).allMatch(Outage::lost);
  }

  @Test
  void aSeatThatAnObjectNeverCameToKeepsNoPointerToIt() {
    begin(3, "a", "b");
    stage.put("b", "inventory", "p", "sword");
    rebuild();
    stage.run(10);
    stage.awaitHandover("a");

    var invitation =
        ClusterRequest.newBuilder()
            .setTable(INVENTORY)
            .setId("p")
            .setToSeat(3)
            .setSubject(1)
            .setVersion(2)
            .setRelease(Release.CURRENT.number())
            .setTimeoutMs(1_000)
            .setAdopt(Bequest.getDefaultInstance());
    long patience = Duration.ofSeconds(2).toNanos();
    stage.await(
        stage
            .group
            .node("b")
            .messenger()
            .call(survivor.address(), invitation.build(), ClusterAnswer.class, patience));
    assertThat(stage.records("a")).noneMatch(key -> key.kind() == Key.Kind.HOME);
  }

  @Test
  void keepingWhatHasBeenHandedOverTurnsNoDeletedIdIntoALostOne() {
    begin(4, "a", "b", "c");
    Holding minted = stage.await(stage.client("a").mint("escrow"));
    stage.await(stage.client("a").delete(minted));
    stage.run(120);
    stage.group.site("a").forEach(Machine::powerOff);
    stage.run(8);
    stage.retire("b", "a", "b");
    stage.run(60);
    rebuild();
    stage.run(10);
    keepOlder();

    assertThat(stage.refusal(claim("b", "escrow", minted.id()))).isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void hostsThatWereOnlyCutOffStopOnceTheyHearOfTheRebuild() {
    begin(3, "a", "b", "c");
    stage.put("a", "inventory", "p", "sword");
    stage.world.network().cut(others(), List.of(survivor));
    SimNetwork.Fault unheard = stage.world.network().cut(others(), stage.group.site("b", "c"));
    stage.run(5);
    stage.await(survivor.get().controller().recover(names(others()), true));
    stage.run(40);
    assertThat(stage.group.configurations().latest().getRebuildsCount()).isOne();
    unheard.heal();
    stage.run(20);

    assertThat(others())
        .noneMatch(host -> host.get().group().active() || host.get().controller().leading())
        .allMatch(host -> host.get().controller().isLeftBehind());
    assertThat(survivor.get().group().active()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "second-cluster: hosts that were wrongly said to be off cannot hear of the rebuild",
      withExceptions = AssertionError.class)
  void soDoThoseThatCannotHearOfIt() {
    begin(3, "a");
    stage.world.network().cut(others(), List.of(survivor));
    stage.run(5);
    stage.await(survivor.get().controller().recover(names(others()), true, words));
    stage.run(40);

    assertThat(others()).noneMatch(host -> host.get().group().active());
  }

  @Test
  void aClusterThatWasAbandonedBeforehandHoldsNothingUp() {
    begin(3, "a", "b", "c");
    stage.put("a", "inventory", "p", "sword");
    stage.darken("c");
    stage.retire("b", "c", "b");
    stage.abandon("b", "c");
    goAway();
    rebuild();

    assertThat(stage.get("a", "inventory", "p")).isEqualTo("sword");
  }

  @Test
  void norDoesItIfTheSurvivorLacksShardsOfAnotherClass() {
    begin(3, "a", "b", "c");
    stage.group.change(
        "a", new ConfigChange.ApplyClasses(List.of(new ClassSpec("solo", 1, false, List.of()))));
    stage.run(5);
    stage.put("a", "inventory", "p", "sword");
    stage.darken("c");
    stage.retire("b", "c", "b");
    stage.abandon("b", "c");
    assertThat(IDS).anyMatch(id -> !isOnSurvivor("solo", id));
    goAway();
    rebuild();
    giveUp();

    assertThat(stage.get("a", "inventory", "p")).isEqualTo("sword");
  }

  @Test
  void norDoesADamagedRecordThatAnotherClusterGaveUp() {
    begin(3, "a", "b", "c");
    IDS.forEach(id -> stage.put("a", "inventory", id, "sword"));
    stage.put("b", "inventory", "unlucky", "a state that rots");
    stage.run(2);
    stage
        .group
        .hosts("b")
        .forEach(host -> host.disk().corrupt(ByteString.copyFromUtf8("that rots")));
    stage.run(90);
    stage.await(stage.group.node("b").giveUps().giveUp(null, "", "test", false));
    stage.run(Forgetting.OWNERS_STOP_SECONDS);
    rebuild();

    assertThat(IDS).map(id -> stage.shown("a", "inventory", id)).containsOnly("sword");
  }

  private void begin(int racks, String... joined) {
    stage = new Stage(racks, List.of(joined));
    survivor = stage.group.host("a/" + stage.group.node("a").roster().voters().getFirst());
  }

  /** What is sent to it from now on waits for it, and so commits only once it has been left out. */
  private void deafenTheSurvivor() {
    SimNetwork.Fault deaf =
        stage
            .world
            .network()
            .drop(flight -> flight.body() instanceof ShardBatch && flight.to().equals(survivor));
    stage.world.after(Duration.ofSeconds(1), deaf::heal);
  }

  /** The survivor logs departures that no other member gets, and goes away. Gives their names. */
  private List<String> dropDeparturesToC() {
    SimNetwork.Fault unsent =
        stage
            .world
            .network()
            .drop(flight -> flight.body() instanceof ShardBatch && flight.from().equals(survivor));
    List<String> ids = IDS.stream().filter(id -> Ids.shard(Ids.hash(id), 2) == 0).toList();
    ids.forEach(id -> claim("c", "inventory", id));
    stage.world.runFor(Duration.ofMillis(250));
    stage.killClient("c");
    SimNetwork.Fault unasked =
        stage.drop(ClusterRequest.KindCase.FETCH, (from, to) -> from.equals("c"));
    goAway();
    stage.run(20);
    unsent.heal();
    unasked.heal();
    return ids;
  }

  private Machine<Node> primaryOfFirstShard(int table) {
    var state = stage.group.node("a").shards().map().state(new ShardId(table, 0));
    return stage.group.host("a/" + Objects.requireNonNull(state).getOpen().getMembers(0).getHost());
  }

  private void goAway() {
    survivor.powerOff();
    stage.run(4);
  }

  private void writeWhileAway() {
    List<String> types = List.of("inventory", "escrow");
    types.forEach(type -> IDS.forEach(id -> stage.put("a", type, id, "old")));
    goAway();
    types.forEach(type -> IDS.forEach(id -> stage.put("a", type, id, "new")));
  }

  private void rebuild() {
    destroyTheOthers();
    survivor.start();
    recover();
  }

  private void somethingWasChanged() {
    words = new RecoveryOption[] {SWITCHED_OFF};
  }

  private void destroyTheOthers() {
    for (Machine<Node> host : others()) {
      host.powerOff();
      host.disk().wipe();
    }
  }

  private void recover() {
    recoverWithout(others());
  }

  private void recoverWithout(List<Machine<Node>> named) {
    stage.run(3);
    List<String> lost = names(named);
    stage.await(stage.group.persist(() -> survivor.get().controller().recover(lost, true, words)));
    named.forEach(Machine::start);
    stage.killClient("a");
    stage.run(20);
  }

  private void giveUp() {
    stage.await(
        stage.group.persist(() -> survivor.get().giveUps().giveUp(null, "", "test", false)));
    stage.client("a");
    stage.killClient("a");
    stage.run(80);
  }

  private void keepOlder() {
    stage.group.change(
        "a", new ConfigChange.KeepOlder("a", survivor.get().controller().clusterId()));
    stage.world.runFor(Duration.ofSeconds(5));
  }

  private boolean isOnSurvivor(String type, String id) {
    var classes = stage.group.configurations().latest().getClassesList();
    int table =
        classes.stream().filter(c -> c.getName().equals(type)).findAny().orElseThrow().getTable();
    var shard = new ShardId(table, Ids.shard(Ids.hash(id), 2));
    return Objects.requireNonNull(survivor.get().shards().map().state(shard))
        .getCompleteList()
        .contains(survivor.name());
  }

  private List<Machine<Node>> others() {
    return stage.group.hosts("a").stream().filter(host -> !host.equals(survivor)).toList();
  }

  private static List<String> names(List<Machine<Node>> hosts) {
    return hosts.stream().map(Machine::name).toList();
  }

  private Async<Holding> claim(String cluster, String type, String id) {
    return stage.client(cluster).activate(type, id, Claim.FAIL);
  }
}
