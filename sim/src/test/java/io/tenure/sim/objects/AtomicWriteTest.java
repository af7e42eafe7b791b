package io.tenure.sim.objects;

import static io.tenure.sim.objects.Exchanges.CLUSTER;
import static io.tenure.sim.objects.Exchanges.RACK;
import static io.tenure.sim.objects.Exchanges.about;
import static io.tenure.sim.objects.Exchanges.letter;
import static io.tenure.sim.objects.Exchanges.state;
import static io.tenure.sim.objects.Exchanges.step;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.catalog.ObjectInfo;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.port.Release;
import io.tenure.core.record.Key;
import io.tenure.core.record.Wrapped;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.Change;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.SavedObject;
import io.tenure.core.wire.TransferStep.KindCase;
import io.tenure.core.work.Permit;
import io.tenure.protocol.Limits;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.Contents;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Part;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Transaction;
import io.tenure.protocol.wire.Written;
import io.tenure.sim.group.Keeper;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class AtomicWriteTest {
  private static final String ANN = Exchanges.inShard(0, "ann");
  private static final String BOB = Exchanges.inShard(1, "bob");
  private static final String CAT = Exchanges.inShard(1, "cat");

  private Stage stage = Stage.of("a", "b", "c");
  private Exchanges story = new Exchanges(stage);
  private SimClient client = stage.client("a");
  private Holding ann;
  private Holding bob;
  private Holding cat;

  private void hold(String className) {
    ann = story.holding("a", className, ANN, "axe");
    bob = story.holding("a", className, BOB, "bow");
    cat = story.holding("a", className, CAT, "cap");
  }

  private List<String> seen(String className) {
    return Stream.of(ANN, BOB, CAT).map(id -> story.look("b", className, id)).toList();
  }

  /** Those that the decider tells, and those that ask it, are not heard. */
  private SimNetwork.Fault unheard(String id) {
    return story.drop(step(KindCase.DECIDED).and(about(id)).or(step(KindCase.VERDICT)));
  }

  private Hold.Builder proof(Holding holding) {
    return Hold.newBuilder()
        .setClassName(holding.className())
        .setId(holding.id())
        .setSession(stage.await(client.session()))
        .setEpoch(holding.epoch());
  }

  private Part.Builder part(Holding holding, long version, String text) {
    return Part.newBuilder()
        .setWrite(Stage.write(proof(holding).build(), version, text).getWrite());
  }

  private Response transact(Part.Builder... parts) {
    var all = Transaction.newBuilder();
    Stream.of(parts).forEach(all::addParts);
    return stage.raw("a", Request.newBuilder().setTransact(all));
  }

  @Test
  void aListingHasAnObjectAsItWasBeforeAPartThatItHasYetToApply() {
    hold(RACK);
    unheard(BOB);
    decideOnly(part(ann, 2, "new"), part(bob, 2, "new"));

    assertThat(stage.await(listBob()))
        .extracting(ObjectInfo::version, ObjectInfo::state, ObjectInfo::envelope)
        .containsExactly(1L, "Ym93", null);
  }

  @Test
  void aListingWaitsForAPartThatAnOlderReleaseMayHaveAcknowledged() {
    hold(RACK);
    SimNetwork.Fault unheard = unheard(BOB);

    decideOnly(part(ann, 2, "new"), part(bob, 2, "new"));
    storeBobsPartAsRelease040Did();
    for (var host : stage.group.hosts()) {
      host.restart();
      stage.run(30);
    }
    stage.run(60);

    assertThat(listedVersionOfBob()).isEqualTo("UNAVAILABLE");
    unheard.heal();
    stage.run(60);
    assertThat(listedVersionOfBob()).isEqualTo("2");
  }

  /** That release acknowledged a write before its parts were applied, and did not mark them. */
  private void storeBobsPartAsRelease040Did() {
    for (var host : stage.group.hosts("a")) {
      for (PrimaryHandle primary : host.get().loop().shards().primaries()) {
        for (ByteString key : primary.scan().next(64)) {
          if (Key.parse(key).kind() == Key.Kind.HOME && Key.parse(key).id().equals(BOB)) {
            Wrapped now = Wrapped.parse(primary.body(key, Permit.WITHIN_STEP));
            var envelope = now.envelope().toBuilder();
            envelope.getPreparedBuilder().clearAwaited();
            var older =
                new Change.Save(
                    key, primary.head(key), new Wrapped(envelope.build(), now.state()).body());
            var saved = new Async<Done>();
            host.get()
                .loop()
                .ports()
                .scheduler()
                .soon(() -> primary.commit(older).forwardTo(saved));
            stage.await(saved);
          }
        }
      }
    }
  }

  private String listedVersionOfBob() {
    return stage.await(
        listBob()
            .map(info -> String.valueOf(info.version()))
            .recover(refusal -> Async.of(refusal.code().name())));
  }

  private Async<ObjectInfo> listBob() {
    var host = stage.group.hosts("b").getFirst();
    var listed = new Async<ObjectInfo>();
    host.submit(() -> host.get().objects().inspector().list(RACK, BOB, true).forwardTo(listed));
    return listed;
  }

  /** For a write that is decided, and that a fault keeps some object from applying. */
  private void decideOnly(Part.Builder... parts) {
    assertThat(transact(parts).getFailure().getCode()).isEqualTo(ErrorCode.UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void neitherAWriteNorItsRepeatIsAcknowledgedUntilEveryObjectHasAppliedIt(int count) {
    hold(RACK);
    Part.Builder[] parts =
        Stream.of(ann, bob, cat)
            .limit(count)
            .map(each -> part(each, 2, "new"))
            .toArray(Part.Builder[]::new);
    SimNetwork.Fault unapplied =
        story.drop(
            step(KindCase.VERDICT)
                .or(
                    flight ->
                        flight.body() instanceof ClusterRequest request
                            && request.getStep().getDecided().getAllSure()));
    decideOnly(parts);
    decideOnly(parts);
    unapplied.heal();
    assertThat(transact(parts).hasWritten()).isTrue();

    unheard(BOB);
    stage.await(client.release(bob));
    stage.client("b").prefetch(RACK, BOB, false);
    stage.run(2);
    stage.darken("a");
    stage.retire("b", "a", "b");
    stage.abandon("b", "a");
    stage.run(40);
    assertThat(stage.shown("b", RACK, ANN)).isEqualTo("LOST");
    assertThat(stage.shown("b", RACK, BOB)).isEqualTo("new");
  }

  @Test
  void aPartThatIsAppliedUnderTheNextOwnerNamesItsWriter() {
    hold(RACK);
    String writer = stage.await(client.look(RACK, BOB)).getWriter();
    SimNetwork.Fault unheard = unheard(BOB);
    decideOnly(part(ann, 2, "bow"), part(bob, 2, "axe"));
    stage.await(client.release(bob));
    stage.holdDeaf("b", RACK, BOB);
    unheard.heal();

    Contents seen = stage.await(client.look(RACK, BOB));
    assertThat(seen.getVersion()).isEqualTo(2);
    assertThat(seen.getWriter()).isNotEmpty().isEqualTo(writer);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGrantOfANewObjectWithAPreparedPartShowsItWritten(boolean withdrawn) {
    ann = story.holding("a", RACK, ANN, "axe");
    bob = stage.hold("a", RACK, BOB);
    SimNetwork.Fault unheard =
        stage.world.network().hold(step(KindCase.DECIDED).or(step(KindCase.VERDICT)));
    decideOnly(part(ann, 2, ""), part(bob, 1, "axe"));
    var claim =
        Activate.newBuilder()
            .setClassName(RACK)
            .setId(BOB)
            .setSession(stage.await(client.session()))
            .setRequest(Long.MAX_VALUE)
            .setCreate(true)
            .setReplaceOwn(true);
    var host = stage.group.hosts("a").getFirst();
    Async<Response> answer = client.raw(host, Request.newBuilder().setActivate(claim));
    stage.world.runFor(Duration.ofMillis(100));
    if (withdrawn) {
      answer = client.raw(host, Request.newBuilder().setActivate(claim.setWithdraw(true)));
      stage.world.runFor(Duration.ofMillis(100));
    }
    unheard.heal();

    Grant grant = stage.await(answer).getGrant();
    assertThat(grant.getVersion()).isEqualTo(1);
    assertThat(grant.getState().toStringUtf8()).isEqualTo("axe");
    assertThat(grant.getCreated()).isFalse();
  }

  @Test
  void tradesAndPostsGoOnWhileTheirClassBecomesProtected() {
    hold(RACK);
    var protectedClass = new ClassSpec(RACK, 3, true, SimGroup.INVENTORY.rules());
    stage.group.change(
        "b", new ConfigChange.ApplyClasses(List.of(protectedClass, SimGroup.ESCROW)));
    stage.run(1);

    assertThat(transact(part(ann, 2, "bow"), part(bob, 2, "axe")).hasWritten()).isTrue();
    assertThat(transact(part(bob, 3, "axe!")).hasWritten()).isTrue();
    assertThat(story.post("b", RACK, CAT, "coins", stage.world.wallMillis())).isEqualTo("new");

    stage.awaitHandover("b");
    stage.darken("a");
    stage.retire("b", "a", "b");
    assertThat(stage.get("c", RACK, BOB)).isEqualTo("axe!");
    assertThat(story.inbox("c", stage.hold("c", RACK, CAT))).containsExactly("coins");
  }

  @Test
  void itWaitsForNoClusterInWhichAnObjectWasOnceFound() {
    stage.put("b", RACK, BOB, "bow");
    ann = story.holding("a", RACK, ANN, "axe");
    stage.await(story.give("a", ann, BOB));
    stage.run(2);
    bob = stage.hold("a", RACK, BOB);
    stage.group.isolate(stage.group.site("b"));

    assertThat(transact(part(ann, 3, "bow"), part(bob, 2, "")).hasWritten()).isTrue();
  }

  @Test
  void ownersGoOnSavingAfterItWithoutWaitingForATimer() {
    hold(CLUSTER);
    long began = stage.world.nowNanos();
    stage.await(story.rotate("a", ann, bob));
    stage.await(story.rotate("a", bob, cat, ann));
    stage.await(client.write(cat, Stage.text(cat) + "!"));
    // Two commits, and two in the background; then two, and three before the last is applied; and
    // one.
    assertThat(stage.world.nowNanos() - began)
        .isLessThan(Stage.ROUND_TRIP.multipliedBy(12).toNanos());
    assertThat(seen(CLUSTER)).containsExactly("axe", "cap", "bow!");
    stage.group.check("a", "b", "c");
  }

  @Test
  void nothingIsSavedUnlessEveryPartIsPrepared() {
    hold(RACK);
    SimNetwork.Fault lost = story.drop(step(KindCase.PREPARE).and(about(CAT)));
    Response refused = transact(part(ann, 2, "bow"), part(bob, 2, "cap"), part(cat, 2, "axe"));
    assertThat(refused.getFailure().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    lost.heal();
    assertThat(seen(RACK)).containsExactly("axe", "bow", "cap");
    stage.await(story.rotate("a", ann, bob, cat));
    assertThat(seen(RACK)).containsExactly("bow", "cap", "axe");
  }

  @Test
  void aPartThatAsksEarlyIsNotToldNoWhileTheWriteMayStillBeDecided() {
    hold(RACK);
    SimNetwork.Fault slow = story.holdFirst(step(KindCase.PREPARE).and(about(CAT)));
    Async<Written> write = story.rotate("a", ann, bob, cat);
    stage.world.runFor(Duration.ofMillis(100));
    client.look(RACK, BOB);
    stage.run(1);
    assertThat(stage.world.probe("transfer_verdict_asked")).isPositive();
    slow.heal();
    stage.await(write);
    assertThat(seen(RACK)).containsExactly("bow", "cap", "axe");
  }

  @Test
  void theNextOwnerInAnotherClusterGetsAPartThatWasNeverApplied() {
    hold(RACK);
    SimNetwork.Fault unheard = unheard(BOB);
    decideOnly(part(ann, 2, "bow"), part(bob, 2, "axe"));
    stage.killClient("a");
    stage.run(20);
    unheard.heal();
    story.drop(step(KindCase.DECIDED));
    assertThat(stage.get("b", RACK, BOB)).isEqualTo("axe");
    assertThat(stage.get("c", RACK, ANN)).isEqualTo("bow");
  }

  @Test
  void untilTheOthersHaveAppliedItTheDeciderSavesButPassesNothingOn() {
    hold(RACK);
    unheard(BOB);
    decideOnly(part(ann, 2, "bow"), part(bob, 2, "axe"));
    assertThat(transact(part(ann, 3, "bow")).hasWritten()).isTrue();
    assertThat(transact(part(ann, 4, "").addSend(letter(RACK, CAT, "bow"))).getFailure().getCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(transact(part(cat, 2, "bow"), part(ann, 4, "cap")).getFailure().getCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(stage.raw("a", Request.newBuilder().setDelete(proof(ann))).getFailure().getCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(stage.raw("a", Request.newBuilder().setRead(proof(bob))).getFailure().getCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  /** Ann decides a write of three, and is lost once the others have moved to b and c. */
  private void loseTheDecider(SimNetwork.Fault unheard) {
    decideOnly(part(ann, 2, "bow"), part(bob, 2, "cap"), part(cat, 2, "axe"));
    stage.run(1);
    for (Holding each : List.of(bob, cat)) {
      stage.await(client.release(each));
      stage.client(each.equals(bob) ? "b" : "c").prefetch(RACK, each.id(), false);
    }
    stage.run(2);
    stage.darken("a");
    unheard.heal();
    stage.retire("b", "a", "b");
    stage.abandon("b", "a");
  }

  /** Either the part that is sure, or the one that is not, can be the first to act. */
  @ParameterizedTest
  @EnumSource(names = {"DECIDED", "IS_SURE"})
  void ifTheDeciderIsLostAllPartsAreAppliedOnceAnyIsSure(KindCase delayed) {
    hold(RACK);
    SimNetwork.Fault late = story.drop(step(delayed).and(f -> !f.from().cluster().equals("a")));
    loseTheDecider(unheard(CAT));
    stage.run(40);
    late.heal();
    stage.run(40);

    assertThat(seen(RACK)).containsExactly("LOST", "cap", "axe");
  }

  @Test
  void ifTheDeciderIsLostAllPartsAreUndoneWhileNoneIsSure() {
    hold(RACK);
    loseTheDecider(story.drop(step(KindCase.DECIDED).or(step(KindCase.VERDICT))));
    stage.run(40);

    assertThat(seen(RACK)).containsExactly("LOST", "bow", "cap");
  }

  @Test
  void partsAreInDoubtIfTheirDeciderIsBackAtAnEarlierVersionAndCanBeErased() {
    hold(RACK);
    SimNetwork.Fault unasked = story.drop(step(KindCase.VERDICT));
    loseTheDecider(unheard(CAT));
    stage.await(stage.client("b").activate(RACK, ANN, Claim.FAIL.acceptingLoss()));
    unasked.heal();
    stage.run(40);
    assertThat(seen(RACK)).containsExactly("", "LOST", "LOST");

    var erasure =
        Activate.newBuilder()
            .setClassName(RACK)
            .setId(BOB)
            .setSession(stage.await(stage.client("c").session()))
            .setErase(true);
    assertThat(stage.raw("c", Request.newBuilder().setActivate(erasure)).hasErased()).isTrue();
    assertThat(seen(RACK)).containsExactly("", "NOT_FOUND", "LOST");
  }

  @Test
  void besideTheLastReleaseAPartWhoseDeciderIsLostIsUndoneUnlessAnotherMayHaveTakenEffect() {
    stage =
        new Stage(
            new World(1),
            3,
            group -> group.hosts("c").getFirst().install(Release.V0_4_1),
            List.of("a", "b", "c"));
    story = new Exchanges(stage);
    client = stage.client("a");
    hold(RACK);
    loseTheDecider(unheard(CAT));
    stage.run(40);

    assertThat(stage.shown("b", RACK, ANN)).isEqualTo("LOST");
    assertThat(stage.shown("b", RACK, CAT)).isEqualTo("cap");
    assertThat(stage.shown("c", RACK, BOB)).isEqualTo("LOST");
    SavedObject kept = keeper("b").backup().objects().get(new Keeper.Name(RACK, BOB));
    assertThat(kept.getState().toStringUtf8()).isEqualTo("bow");
    assertThat(kept.getEnvelope().toStringUtf8()).contains("cap");
    assertThat(story.post("b", RACK, BOB, "coins", stage.world.wallMillis())).isEqualTo("LOST");
    Holding sender = story.holding("b", RACK, "sender", "gem");
    stage.await(story.give("b", sender, BOB));
    stage.run(2);
    assertThat(story.inbox("b", sender)).containsExactly("LOST gem");
    Holding afresh = stage.await(stage.client("b").activate(RACK, BOB, Claim.FAIL.acceptingLoss()));
    assertThat(afresh.grant().getCreated()).isTrue();
    assertThat(afresh.contents()).isEqualTo(Contents.getDefaultInstance());
    stage.await(stage.client("b").write(afresh, "new"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"inventory", "escrow"})
  void ownersInARetiredClusterTradeAndSaveWithoutTheirHeir(String className) {
    hold(className);
    SimNetwork.Fault apart =
        story.drop(
            flight ->
                flight.body() instanceof ClusterRequest request
                    && request.hasStep()
                    && flight.to().cluster().equals("b"));
    stage.retire("b", "a", "b");
    stage.run(2);
    stage.await(story.rotate("a", ann, bob, cat));
    stage.await(story.rotate("a", ann, bob));
    stage.await(client.writeAndRelease(bob, ByteString.copyFromUtf8(Stage.text(bob) + "!")));
    stage.await(
        client.writeAndRelease(cat, state("").addSend(letter(className, ANN, "axe")).build()));
    stage.await(client.release(ann));
    apart.heal();
    stage.awaitHandover("b");

    assertThat(seen(className)).containsExactly("cap", "bow!", "");
    stage.run(20);
    assertThat(story.inbox("c", stage.hold("c", className, ANN))).containsExactly("axe");
  }

  @Test
  void aBackupInMidWriteRestoresAllOfIt() {
    hold(CLUSTER);
    SimNetwork.Fault unheard = unheard(BOB);
    decideOnly(part(ann, 2, "bow"), part(bob, 2, "axe"));
    Keeper.Backup backup = keeper("b").backup();
    assertThat(backup.objects().get(new Keeper.Name(CLUSTER, BOB)).getState().toStringUtf8())
        .isEqualTo("bow");
    unheard.heal();
    assertThat(transact(part(bob, 3, "cap"), part(cat, 2, "axe")).hasWritten()).isTrue();
    keeper("b").restore(backup);
    assertThat(seen(CLUSTER)).containsExactly("bow", "axe", "cap");
  }

  @Test
  void aRepeatIsKnownOnlyIfEveryPartIsTheSame() {
    hold(RACK);
    assertThat(transact(part(ann, 2, "bow"), part(bob, 2, "axe")).hasWritten()).isTrue();
    assertThat(transact(part(ann, 2, "bow"), part(bob, 2, "axe")).hasWritten()).isTrue();
    assertThat(transact(part(ann, 2, "bow"), part(cat, 2, "axe")).getFailure().getCode())
        .isEqualTo(ErrorCode.WRONG_VERSION);
    assertThat(seen(RACK)).containsExactly("bow", "axe", "cap");
  }

  @Test
  void aDeleteMustNameTheVersionThatAnAtomicWriteMade() {
    hold(RACK);
    transact(part(ann, 2, ""), part(bob, 2, "axe bow"));
    for (Hold.Builder unaware : List.of(proof(bob), proof(bob).setVersion(1))) {
      assertThat(stage.raw("a", Request.newBuilder().setDelete(unaware)).getFailure().getCode())
          .isEqualTo(ErrorCode.WRONG_VERSION);
    }
    for (int tries = 0; tries < 2; tries++) {
      assertThat(stage.raw("a", Request.newBuilder().setDelete(proof(ann).setVersion(2))).hasDone())
          .isTrue();
    }
    assertThat(seen(RACK)).containsExactly("NOT_FOUND", "axe bow", "cap");
  }

  @Test
  void aWriteThatIsRefusedNamesItsPartAndChangesNothing() {
    hold(RACK);
    Holding other = story.holding("a", CLUSTER, "other", "orb");
    Part.Builder foreign = part(bob, 2, "");
    foreign.getWriteBuilder().getHoldBuilder().setSession(1);
    String huge = "x".repeat(Limits.STATE_BYTES - 2);
    assertThat(
            Stream.of(
                    part(other, 2, ""),
                    foreign,
                    part(ann, 2, ""),
                    part(bob, 2, "").addSend(letter(RACK, CAT, "")),
                    part(bob, 3, ""),
                    part(bob, 2, "").addConsume(7),
                    part(bob, 2, huge))
                .map(second -> transact(part(ann, 2, ""), second).getFailure().getCode().name()))
        .containsExactly(
            "INVALID", "INVALID", "INVALID", "INVALID", "WRONG_VERSION", "CONFLICT", "TOO_LARGE");

    stage.raw("a", Request.newBuilder().setRelease(proof(cat)));
    assertThat(stage.refusal(story.rotate("a", ann, bob, cat))).isEqualTo(ErrorCode.STALE_EPOCH);
    assertThat(Stream.of(ann, bob, cat).map(Holding::isOwned)).containsExactly(true, true, false);
    assertThat(seen(RACK)).containsExactly("axe", "bow", "cap");
  }

  private Keeper keeper(String cluster) {
    return new Keeper(stage.group, () -> stage.group.hosts(cluster).getFirst(), Keeper.PATIENCE);
  }
}
