package io.tenure.sim.objects;

import static io.tenure.sim.objects.Exchanges.CLUSTER;
import static io.tenure.sim.objects.Exchanges.RACK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.protocol.Requests;
import io.tenure.protocol.Tag;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.IfOwned;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.SessionRef;
import io.tenure.sim.group.Keeper;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A claim that erases, with no hold of its own. */
final class EraseCallTest {
  private Stage stage = Stage.of("a", "b", "c");
  private final Keeper keeper =
      new Keeper(stage.group, () -> stage.group.hosts("b").getFirst(), Keeper.PATIENCE);
  private long request = 1_000;

  @ParameterizedTest
  @CsvSource({"inventory, a", "inventory, b", "escrow, b"})
  void anOwnerThatDoesNotListenIsEvictedAndNoRestoreRevivesItsObject(String className, String at) {
    stage.put("a", className, "ann", "me");
    Keeper.Backup backup = keeper.backup();
    Hold deaf = stage.holdDeaf("a", className, "ann");

    Response answer = stage.raw(at, erasure(at, className, "ann"));

    assertThat(answer.getErased().getEpoch()).isGreaterThan(deaf.getEpoch());
    assertThat(stage.raw("a", Stage.write(deaf, 2, "late")).getFailure().getCode())
        .isEqualTo(ErrorCode.STALE_EPOCH);
    assertThat(stage.shown("c", className, "ann")).isEqualTo("NOT_FOUND");
    keeper.restore(backup);
    assertThat(stage.shown("c", className, "ann")).isEqualTo("NOT_FOUND");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAbsentNameGetsNoObjectWheneverTheHostsDie(boolean wasDeleted) {
    for (int afterMs = 0; afterMs < 400; afterMs += 50) {
      String name = "nobody" + afterMs;
      if (wasDeleted) {
        stage.await(stage.client("b").delete(stage.hold("b", CLUSTER, name)));
      }
      var _ = send("a", erasure("a", CLUSTER, name));
      stage.world.runFor(Duration.ofMillis(afterMs));
      stage.group.hosts("a").forEach(Machine::restart);
      stage.killClient("a");
      stage.run(30);

      assertThat(stage.hold("c", CLUSTER, name).grant().getCreated()).as(name).isTrue();
    }
  }

  @Test
  void aNameThatWasOnlyDeletedIsKeptOutOfRestoresToo() {
    stage.put("a", RACK, "ann", "me");
    Keeper.Backup backup = keeper.backup();
    stage.await(stage.client("a").delete(stage.hold("a", RACK, "ann")));

    assertThat(stage.raw("c", erasure("c", RACK, "ann")).hasErased()).isTrue();

    keeper.restore(backup);
    assertThat(stage.shown("c", RACK, "ann")).isEqualTo("NOT_FOUND");
  }

  @Test
  void aLostObjectIsErasedWithoutBeingBegunAgain() {
    stage.put("a", RACK, "ann", "me");
    Keeper.Backup backup = keeper.backup();
    abandon();
    assertThat(stage.shown("c", RACK, "ann")).isEqualTo("LOST");

    assertThat(stage.raw("c", erasure("c", RACK, "ann")).hasErased()).isTrue();

    assertThat(stage.shown("b", RACK, "ann")).isEqualTo("NOT_FOUND");
    keeper.restore(backup);
    assertThat(stage.shown("b", RACK, "ann")).isEqualTo("NOT_FOUND");
  }

  @Test
  void lettersInTheInboxGoWithIt() {
    stage.put("a", RACK, "ann", "me");
    var story = new Exchanges(stage);
    assertThat(story.post("b", RACK, "ann", "coins", stage.world.wallMillis())).isEqualTo("new");

    assertThat(stage.raw("b", erasure("b", RACK, "ann")).hasErased()).isTrue();

    assertThat(story.inbox("c", stage.hold("c", RACK, "ann"))).isEmpty();
  }

  @Test
  void aRepeatGetsTheSameAnswerAndALateCopySparesTheNextObject() {
    stage.put("a", RACK, "ann", "me");
    Request.Builder erasure = erasure("a", RACK, "ann");
    Response first = stage.raw("a", erasure);
    assertThat(first.hasErased()).isTrue();
    assertThat(stage.raw("a", erasure).getErased()).isEqualTo(first.getErased());

    stage.put("b", RACK, "ann", "another");

    assertThat(stage.raw("a", erasure).getFailure().getCode()).isEqualTo(ErrorCode.STALE_EPOCH);
    assertThat(stage.shown("c", RACK, "ann")).isEqualTo("another");
  }

  /** A new request with no condition cannot be told from a wish to erase that object too. */
  @Test
  void anErasureUnderAnEpochSparesTheNextObjectHoweverItIsRepeated() {
    stage.put("a", RACK, "ann", "me");
    Hold hold = stage.holdPastTheLibrary("a", RACK, "ann");
    var conditional = Request.newBuilder().setDelete(hold.toBuilder().setErase(true));
    assertThat(stage.raw("a", conditional).hasDone()).isTrue();
    stage.put("a", RACK, "ann", "another");

    assertThat(stage.raw("a", conditional).getFailure().getCode()).isEqualTo(ErrorCode.STALE_EPOCH);

    assertThat(stage.shown("c", RACK, "ann")).isEqualTo("another");
  }

  @ParameterizedTest
  @CsvSource({"a, a", "a, b", "b, a", "b, b"})
  void anErasureWithATagSparesTheNextObjectThoughItIsRepeatedAsANewRequest(
      String erasing, String nextHome) {
    stage.put("a", RACK, "ann", "me");
    Tag seen = tagOf("ann");
    assertThat(eraseAnn(erasing, seen).hasErased()).isTrue();
    assertThat(eraseAnn(erasing, seen).hasErased()).as("with no next object").isTrue();
    Holding next = stage.hold(nextHome, RACK, "ann");

    assertThat(eraseAnn(erasing, seen).getFailure().getCode()).isEqualTo(ErrorCode.STALE_EPOCH);

    stage.await(stage.client(nextHome).write(next, "another"));
    stage.await(stage.client(nextHome).release(next));
    Tag seenAgain = tagOf("ann");
    stage.put(nextHome, RACK, "ann", "saved after the look");
    assertThat(eraseAnn(erasing, seenAgain).hasErased()).isTrue();
    assertThat(stage.shown("c", RACK, "ann")).isEqualTo("NOT_FOUND");
  }

  @Test
  void anErasureWithATagSparesTheNextObjectAfterAPlainDeleteAndAnyOtherName() {
    stage.put("a", RACK, "ann", "me");
    stage.put("a", RACK, "bob", "me");
    Tag seen = tagOf("ann");
    assertThat(eraseAnn("a", tagOf("bob")).getFailure().getCode()).isEqualTo(ErrorCode.STALE_EPOCH);
    stage.await(stage.client("a").delete(stage.hold("a", RACK, "ann")));
    stage.put("a", RACK, "ann", "another");

    assertThat(eraseAnn("b", seen).getFailure().getCode()).isEqualTo(ErrorCode.STALE_EPOCH);

    assertThat(stage.shown("c", RACK, "ann")).isEqualTo("another");
  }

  @Test
  @ExpectedToFail(
      value = "restore-revives-gone-mint: a restore asks the directory only after a loss",
      withExceptions = AssertionError.class)
  void aMintedObjectThatWasDeletedAndThenErasedStaysOutOfARestore() {
    String id = mint();
    Keeper.Backup backup = keeper.backup();
    stage.await(stage.client("a").delete(stage.hold("a", RACK, id)));
    stage.raw("a", erasure("a", RACK, id));

    keeper.restore(backup);

    assertThat(stage.shown("c", RACK, id)).isEqualTo("NOT_FOUND");
  }

  private Tag tagOf(String id) {
    return Tag.parse(stage.await(stage.client("c").look(RACK, id)).getTag()).orElseThrow();
  }

  private Response eraseAnn(String cluster, Tag seen) {
    Request.Builder call = erasure(cluster, RACK, "ann");
    call.getActivateBuilder().setSeenEpoch(seen.epoch()).setSeenScope(seen.scope());
    return stage.raw(cluster, call);
  }

  @Test
  void aLateCopyWithNoPositionSparesTheNextObjectUnderAnotherPrimary() {
    Request.Builder erasure = erasure("a", RACK, "ann");
    assertThat(stage.raw("a", erasure).hasErased()).isTrue();
    stage.put("a", RACK, "ann", "another");
    failOver("a");

    assertThat(stage.raw("a", erasure).getFailure().getPosition()).isPositive();
    assertThat(stage.shown("c", RACK, "ann")).isEqualTo("another");
  }

  @ParameterizedTest
  @CsvSource({
    "inventory, a, 1",
    "inventory, b, 1",
    "escrow, b, 1",
    "inventory, a, 2",
    "inventory, b, 2"
  })
  void aRepeatThatIsDatedAnewAfterAFailoverSparesALaterObject(
      String className, String at, int rounds) {
    stage.put("a", className, "ann", "me");
    Request.Builder erasure = erasure("a", className, "ann");
    assertThat(stage.raw("a", erasure).hasErased()).isTrue();
    for (int round = 1; round < rounds; round++) {
      stage.put(at, className, "ann", "between");
      assertThat(stage.raw(at, erasure(at, className, "ann")).hasErased()).isTrue();
    }
    stage.put(at, className, "ann", "another");
    failOver("a");
    Hold owner = stage.holdDeaf(at, className, "ann");

    assertThat(redated("a", erasure).getFailure().getCode()).isEqualTo(ErrorCode.STALE_EPOCH);

    Response read = stage.raw(at, Request.newBuilder().setRead(owner));
    assertThat(read.getContents().getState().toStringUtf8()).isEqualTo("another");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRepeatSparesALaterObjectWhoseClusterHasLeft(boolean abandoned) {
    Request.Builder erasure = erasure("b", RACK, "ann");
    assertThat(stage.raw("b", erasure).hasErased()).isTrue();
    stage.put("a", RACK, "ann", "another");
    if (abandoned) {
      abandon();
      Request.Builder anew = erasure("c", RACK, "ann");
      anew.getActivateBuilder().setErase(false).setCreate(true).setAcceptLoss(true);
      assertThat(stage.raw("c", anew).getGrant().getCreated()).isTrue();
    } else {
      stage.retire("c", "a", "c");
      stage.awaitHandover("a");
    }
    failOver("b");

    assertThat(redated("b", erasure).getFailure().getCode()).isEqualTo(ErrorCode.STALE_EPOCH);

    assertThat(stage.shown("c", RACK, "ann")).isEqualTo(abandoned ? "" : "another");
  }

  @Test
  void aSessionThatIsOlderThanThePrimaryErasesAnObjectOnceAndRepeatsThat() {
    stage.put("b", RACK, "ann", "me");
    Request.Builder erasure = erasure("a", RACK, "ann");
    failOver("a");

    Response first = redated("a", erasure);
    assertThat(first.hasErased()).isTrue();

    failOver("a");
    assertThat(redated("a", erasure).getErased()).isEqualTo(first.getErased());
  }

  @Test
  void aNewSessionErasesTheLaterObjectThatARepeatSpared() {
    Request.Builder erasure = erasure("a", RACK, "ann");
    assertThat(stage.raw("a", erasure).hasErased()).isTrue();
    stage.put("a", RACK, "ann", "another");
    failOver("a");
    assertThat(redated("a", erasure).getFailure().getMessage()).contains("new session");

    stage.killClient("a");

    assertThat(stage.raw("a", erasure("a", RACK, "ann")).hasErased()).isTrue();
    assertThat(stage.shown("c", RACK, "ann")).isEqualTo("NOT_FOUND");
  }

  @ParameterizedTest
  @CsvSource({"false, a", "false, b", "true, a", "true, b"})
  void itIsUnknownUntilOtherClustersHaveHeardAndAnySessionCanRepeatIt(boolean minted, String at) {
    String id = minted ? mint() : "ann";
    if (!minted) {
      stage.put("a", RACK, id, "me");
    }
    Keeper.Backup backup = keeper.backup();
    SimNetwork.Fault cut =
        stage.drop(ClusterRequest.KindCase.DIRECTORY, (from, to) -> !from.equals(to));
    for (int tries = 0; tries < 2; tries++) {
      Response unheard = stage.raw("a", erasure("a", RACK, id));
      assertThat(unheard.getFailure().getCode()).isEqualTo(ErrorCode.UNKNOWN);
      assertThat(unheard.getFailure().getMessage()).contains("other clusters");
    }
    cut.heal();

    assertThat(stage.raw(at, erasure(at, RACK, id)).hasErased()).isTrue();

    abandon();
    keeper.restore(backup);
    assertThat(stage.shown("c", RACK, id)).isEqualTo("NOT_FOUND");
  }

  @Test
  void oneDarkClusterOfThreeHoldsUpNoErasure() {
    stage.put("a", RACK, "ann", "me");
    stage.darken("c");

    assertThat(stage.raw("a", erasure("a", RACK, "ann")).hasErased()).isTrue();
  }

  @Test
  void aMintedIdWithNoObjectIsNotFoundAndCanStillBeMinted() {
    String next = mint().replaceAll("\\d+$", "") + "999";
    assertThat(stage.raw("b", erasure("b", RACK, next)).getFailure().getCode())
        .isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(stage.records("a")).noneMatch(key -> key.id().equals(next));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60})
  void aMintedIdWithNoObjectIsMarkedOnlyIfItCanNeverBeMinted(int secondsSinceTheDeletion) {
    String deleted = mint();
    stage.await(stage.client("a").delete(stage.hold("a", RACK, deleted)));
    long session = stage.await(stage.client("a").session());
    SimClient leaver = stage.group.client("a");
    String ofAnEndedSession =
        deleted.replace("-" + session + "-", "-" + stage.await(leaver.session()) + "-");
    leaver.close();
    stage.run(1 + secondsSinceTheDeletion);
    String ofALaterSession = deleted.replace("-" + session + "-", "-" + (session + 9999) + "-");
    var ids = List.of(deleted, ofAnEndedSession, deleted + "999", ofALaterSession);

    assertThat(ids)
        .map(id -> stage.raw("b", erasure("b", RACK, id)).getFailure().getCode())
        .containsOnly(ErrorCode.NOT_FOUND);

    var restores = stage.group.node("c").objects().backupService().restores();
    assertThat(stage.await(restores.lostMarks(RACK, ids, 0)))
        .containsOnlyKeys(deleted, ofAnEndedSession);
  }

  @Test
  void aPlainDeleteIsNotTakenForTheErasureThatFollowsIt() {
    Hold hold = stage.holdDeaf("a", RACK, "ann");
    assertThat(stage.raw("a", Request.newBuilder().setDelete(hold)).hasDone()).isTrue();

    Response late = stage.raw("a", Request.newBuilder().setDelete(hold.toBuilder().setErase(true)));

    assertThat(late.getFailure().getCode()).isEqualTo(ErrorCode.STALE_EPOCH);
  }

  @Test
  void itIsRefusedAndGrantsNothingWhileAnyHostIsOlder() {
    stage =
        new Stage(
            new World(1),
            3,
            group -> group.hosts("b").getFirst().install(Release.V0_4_1),
            List.of("a", "b"));
    stage.put("a", RACK, "ann", "me");
    assertThat(apiLevel()).isLessThan(Requests.LEVEL_OF_0_5);
    assertThat(stage.raw("a", erasure("a", RACK, "ann")).getFailure().getMessage())
        .contains("0.5.0");
    assertThat(stage.await(stage.client("b").activate(RACK, "ann", Claim.FAIL)).epoch())
        .isPositive();

    stage.group.hosts("b").getFirst().install(Release.CURRENT);
    stage.group.hosts("b").getFirst().restart();
    stage.run(60);

    assertThat(apiLevel()).isEqualTo(Requests.LEVEL_OF_0_5);
    assertThat(stage.raw("a", erasure("a", RACK, "ann")).hasErased()).isTrue();
  }

  private void failOver(String cluster) {
    for (var host : stage.group.hosts(cluster)) {
      host.restart();
      stage.run(10);
    }
  }

  /** Repeats the call with the position that its refusal gives, as a client must. */
  private Response redated(String cluster, Request.Builder call) {
    long position = stage.raw(cluster, call).getFailure().getPosition();
    assertThat(position).isPositive();
    return stage.raw(cluster, call.setPosition(position));
  }

  private int apiLevel() {
    var session = SessionRef.newBuilder().setSession(stage.await(stage.client("a").session()));
    return stage.raw("a", Request.newBuilder().setRenew(session)).getLease().getApiLevel();
  }

  private Request.Builder erasure(String cluster, String className, String id) {
    return Request.newBuilder()
        .setActivate(
            Activate.newBuilder()
                .setClassName(className)
                .setId(id)
                .setSession(stage.await(stage.client(cluster).session()))
                .setRequest(++request)
                .setIfOwned(IfOwned.TAKE)
                .setErase(true));
  }

  private Async<Response> send(String cluster, Request.Builder call) {
    return stage.client(cluster).raw(stage.group.hosts(cluster).getFirst(), call);
  }

  private String mint() {
    Holding minted = stage.await(stage.client("a").mint(RACK, ByteString.copyFromUtf8("me")));
    stage.await(stage.client("a").release(minted));
    return minted.id();
  }

  private void abandon() {
    stage.darken("a");
    stage.retire("b", "a", "b");
    stage.abandon("b", "a");
  }
}
