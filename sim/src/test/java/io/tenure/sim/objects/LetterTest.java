package io.tenure.sim.objects;

import static io.tenure.sim.objects.Exchanges.CLUSTER;
import static io.tenure.sim.objects.Exchanges.RACK;
import static io.tenure.sim.objects.Exchanges.letter;
import static io.tenure.sim.objects.Exchanges.state;
import static io.tenure.sim.objects.Exchanges.step;
import static io.tenure.sim.objects.Exchanges.stepAnswerTo;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.port.Release;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.Change;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.ShardMark;
import io.tenure.core.wire.TransferStep.KindCase;
import io.tenure.protocol.Ids;
import io.tenure.protocol.Limits;
import io.tenure.protocol.wire.Empty;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.IfOwned;
import io.tenure.protocol.wire.ObjectRef;
import io.tenure.protocol.wire.Part;
import io.tenure.protocol.wire.Request;
import io.tenure.sim.group.Keeper;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LetterTest {
  private final Stage stage = Stage.of("a", "b", "c");
  private final Exchanges story = new Exchanges(stage);
  private final Holding ann = story.holding("a", RACK, "ann", "sword");
  private final Holding bob = story.holding("b", RACK, "bob", "");

  @Test
  void theOwnerInAnotherClusterIsToldAtOnceAndKeepsItsObject() {
    var told = new AtomicInteger();
    bob.onMail(told::incrementAndGet);
    stage.await(story.give("a", ann, "bob"));
    stage.world.runFor(Stage.ROUND_TRIP.multipliedBy(4));
    assertThat(told).hasValue(1);
    assertThat(story.inbox("b", bob)).containsExactly("sword");
    story.consumeAll("b", bob, "sword");
    assertThat(story.inbox("b", bob)).isEmpty();
    assertThat(story.look("c", RACK, "bob")).isEqualTo("sword");
    assertThat(bob.isOwned()).isTrue();
  }

  @Test
  void anOwnerWithNoConnectionIsToldAsItRenews() {
    SimClient http = stage.group.client("c").likeHttp();
    var told = new AtomicInteger();
    stage.await(http.activate(RACK, "cat", Claim.FAIL.orCreate())).onMail(told::incrementAndGet);
    stage.await(story.give("a", ann, "cat"));
    stage.run(5);
    assertThat(told).hasValue(1);
  }

  @Test
  void lateCopiesOfEveryStepBringNothingOnceTheLetterIsConsumed() {
    SimNetwork.Fault book = story.holdFirst(step(KindCase.BOOK));
    SimNetwork.Fault deliver = story.holdFirst(step(KindCase.DELIVER));
    stage.await(story.give("a", ann, "bob"));
    stage.run(20);
    assertThat(story.inbox("b", bob)).containsExactly("sword");
    story.consumeAll("b", bob, "sword");
    book.heal();
    stage.world.runFor(Duration.ofMillis(100));
    deliver.heal();
    stage.run(5);
    assertThat(story.inbox("b", bob)).isEmpty();
    stage.await(stage.client("b").delete(bob));
  }

  @Test
  void aPostIsNotRefusedWhileATryOfItMayYetArrive() {
    long issued = stage.world.wallMillis() + 60_000;
    stage.await(stage.client("b").delete(bob));
    SimNetwork.Fault late =
        story.holdFirst(step(KindCase.POST).and(flight -> flight.to().cluster().equals("b")));
    assertThat(story.post("a", RACK, "bob", "coins", issued)).isEqualTo("UNKNOWN");
    assertThat(story.post("a", RACK, "bob", "gems", issued)).isEqualTo("NOT_FOUND");
    Holding again = story.holding("b", RACK, "bob", "");
    late.heal();
    stage.run(2);
    assertThat(story.inbox("b", again)).containsExactly("coins");
  }

  @Test
  void oneThatWasDeliveredDoesNotReturnWhenItsReceiverIsDeleted() {
    SimNetwork.Fault slow = story.holdFirst(step(KindCase.DELIVER));
    stage.await(story.give("a", ann, "bob"));
    stage.run(1);
    SimNetwork.Fault unanswered = story.drop(stepAnswerTo("a"));
    slow.heal();
    stage.run(1);
    assertThat(story.inbox("b", bob)).containsExactly("sword");
    story.consumeAll("b", bob, "sword");
    stage.await(stage.client("b").delete(bob));
    unanswered.heal();
    stage.run(40);
    assertThat(story.inbox("a", ann)).isEmpty();
    stage.await(stage.client("a").delete(ann));
  }

  @Test
  void oneThatCannotBeDeliveredReturnsWithTheReason() {
    stage.darken("b");
    stage.await(
        stage
            .client("a")
            .write(
                ann,
                state("")
                    .addSend(letter(RACK, "nobody", "sword"))
                    .addSend(letter(RACK, "bob", "shield").setReturnAfterMs(10_000))
                    .build()));
    stage.run(5);
    assertThat(story.inbox("a", ann)).containsExactly("NOT_FOUND sword");
    stage.run(30);
    assertThat(story.inbox("a", ann)).containsExactly("NOT_FOUND sword", "UNAVAILABLE shield");
  }

  @Test
  void itDoesNotLeaveBeforeAStandbyHasItsWrite() {
    Holding cat = story.holding("a", CLUSTER, "cat", "cap");
    stage.drop(ClusterRequest.KindCase.COPY, (from, _) -> from.equals("a"));
    stage.client("a").write(cat, state("").addSend(letter(RACK, "bob", "cap")).build());
    stage.run(5);
    assertThat(stage.world.probe("transfer_letter_booked")).isZero();
    stage.darken("a");
    stage.retire("b", "a", "b");
    assertThat(stage.shown("b", CLUSTER, "cat")).isEqualTo("cap");
    assertThat(story.inbox("b", bob)).isEmpty();
  }

  @Test
  void aNewPrimaryFinishesWhatTheLastLeftOpen() {
    SimNetwork.Fault lost = story.drop(step(KindCase.BOOK));
    stage.await(story.give("a", ann, "bob"));
    stage.killClient("a");
    stage.run(1);
    stage.group.hosts("a").forEach(Machine::restart);
    lost.heal();
    stage.run(8);
    assertThat(story.inbox("b", bob)).containsExactly("sword");
  }

  @Test
  void soDoesOneThatCouldNotServeItsShardAtFirst() {
    SimNetwork.Fault lost = story.drop(step(KindCase.BOOK));
    stage.await(story.give("a", ann, "bob"));
    stage.killClient("a");
    stage.run(1);
    stage.group.hosts("a").forEach(Machine::powerOff);
    SimNetwork.Fault unconfirmed = stage.darken("a");
    stage.group.hosts("a").forEach(Machine::start);
    lost.heal();
    stage.run(70);
    unconfirmed.heal();
    stage.run(8);
    assertThat(story.inbox("b", bob)).containsExactly("sword");
  }

  @Test
  void aSweepFindsTheFirstLetterOfAShardThatHadNoTimeToNoteIt() {
    SimNetwork.Fault lost = story.drop(step(KindCase.BOOK));
    stage.await(story.give("a", ann, "bob"));
    takeBackTheNoteOfTickets();
    stage.group.hosts("a").forEach(Machine::powerOff);
    stage.killClient("a");
    SimNetwork.Fault unconfirmed = stage.darken("a");
    stage.group.hosts("a").forEach(Machine::start);
    lost.heal();
    stage.run(70);
    unconfirmed.heal();
    stage.run(45);
    assertThat(story.inbox("b", bob)).containsExactly("sword");
  }

  /** It commits just after the letter, so whether a power cut comes between them is a race. */
  private void takeBackTheNoteOfTickets() {
    stage.run(1);
    ByteString key = ServedShard.SHARD_MARK.bytes();
    var id = new ShardId(Forgetting.INVENTORY, Ids.shard(Ids.hash("ann"), 2));
    PrimaryHandle shard = new Forgetting(stage).primary("a", id);
    ShardMark noted = assertDoesNotThrow(() -> ShardMark.parseFrom(shard.head(key)));
    assertThat(noted.getHadTickets()).isTrue();
    ShardMark before = noted.toBuilder().clearHadTickets().build();
    stage.await(shard.commit(new Change.Mark(key, before.toByteString())));
  }

  @Test
  void aDeliveryFromBeforeARestoreIsRefusedAfterIt() {
    var keeper = new Keeper(stage.group, () -> stage.group.hosts("c").getFirst(), Keeper.PATIENCE);
    SimNetwork.Fault unanswered = story.drop(stepAnswerTo("a"));
    stage.await(story.give("a", ann, "bob"));
    stage.run(1);
    Keeper.Backup booked = keeper.backup();
    SimNetwork.Fault late = story.holdFirst(step(KindCase.DELIVER));
    unanswered.heal();
    stage.run(20);
    SimNetwork.Fault idle = story.drop(step(KindCase.BOOK));
    keeper.restore(booked);
    stage.run(5);
    late.heal();
    stage.run(1);
    idle.heal();
    stage.run(40);
    assertThat(story.inbox("b", stage.hold("b", RACK, "bob"))).containsExactly("sword");
  }

  @Test
  void aDeleteKeepsLettersUnlessItDiscardsThemAndWaitsForThoseUnderWay() {
    SimNetwork.Fault slow = story.drop(step(KindCase.BOOK));
    stage.await(story.give("a", ann, "bob"));
    Async<Empty> deleted = stage.client("a").delete(ann);
    stage.run(3);
    assertThat(deleted.isDone()).isFalse();
    slow.heal();
    stage.await(deleted);
    assertThat(stage.refusal(stage.client("b").delete(bob))).isEqualTo(ErrorCode.NOT_EMPTY);
    Holding again = stage.hold("b", RACK, "bob");
    assertThat(again.grant().getLetters()).isOne();
    stage.await(stage.client("b").deleteWithLetters(again));
    assertThat(story.look("a", RACK, "bob")).isEqualTo("NOT_FOUND");
  }

  @Test
  void theLargestStateMovesAndIsRestoredWithAFullInbox() {
    Holding cat = stage.hold("a", CLUSTER, "cat");
    // It begins as an envelope of no length would.
    var largest = ByteString.copyFrom(new byte[Limits.STATE_BYTES]);
    var body = ByteString.copyFrom(new byte[Limits.LETTER_BYTES]);
    long now = stage.world.wallMillis();
    IntStream.range(0, 15)
        .forEach(i -> stage.await(stage.client("b").post(CLUSTER, "cat", "k" + i, now, body)));
    assertThat(stage.refusal(stage.client("b").post(CLUSTER, "cat", "k", now, body)))
        .isEqualTo(ErrorCode.FULL);
    stage.await(stage.client("a").writeAndRelease(cat, largest));
    var keeper = new Keeper(stage.group, () -> stage.group.hosts("c").getFirst(), Keeper.PATIENCE);
    keeper.restore(keeper.backup());

    Holding moved = stage.hold("c", CLUSTER, "cat");
    assertThat(moved.contents().getState().equals(largest)).isTrue();
    assertThat(story.inbox("c", moved)).hasSize(15);
  }

  @Test
  void anErasureAtTheWrongVersionReturnsNoLetter() {
    var body = ByteString.copyFrom(new byte[Limits.LETTER_BYTES]);
    long now = stage.world.wallMillis();
    IntStream.range(0, 15)
        .forEach(i -> stage.await(stage.client("b").post(RACK, "bob", "k" + i, now, body)));
    Part sending = state("").addSend(letter(RACK, "bob", "").setBody(body)).build();
    stage.await(stage.client("a").write(ann, sending));
    var erasure =
        Hold.newBuilder()
            .setClassName(RACK)
            .setId("ann")
            .setSession(stage.await(stage.client("a").session()))
            .setEpoch(ann.grant().getEpoch())
            .setVersion(1)
            .setErase(true)
            .setDiscard(true);

    assertThat(stage.raw("a", Request.newBuilder().setDelete(erasure)).getFailure().getCode())
        .isEqualTo(ErrorCode.WRONG_VERSION);
    stage.run(20);
    assertThat(story.inbox("a", ann).size()).isZero();
  }

  @Test
  void aWritePastALimitChangesNothing() {
    Part.Builder many = state("");
    IntStream.range(0, 7)
        .forEach(_ -> many.addSend(letter(RACK, "bob", "x".repeat(Limits.LETTER_BYTES))));
    assertThat(
            Stream.of(
                    many,
                    state("").addSend(letter(RACK, "bob", "x".repeat(Limits.LETTER_BYTES + 1))),
                    state("").addSend(letter("nonesuch", "bob", "")),
                    state("").addSend(letter(RACK, "", "")),
                    state("").addConsume(1))
                .map(draft -> stage.refusal(stage.client("a").write(ann, draft.build())).name()))
        .containsExactly("FULL", "TOO_LARGE", "INVALID", "INVALID", "CONFLICT");
    assertThat(story.look("b", RACK, "ann")).isEqualTo("sword");
    assertThat(story.inbox("b", bob)).isEmpty();
  }

  @Test
  void aPostIsTakenOnceThoughItsKeyIsForgotten() {
    long now = stage.world.wallMillis();
    long yesterday = now - Duration.ofDays(1).toMillis();
    assertThat(story.post("a", RACK, "bob", "old", yesterday)).isEqualTo("new");
    assertThat(story.post("c", RACK, "bob", "old", yesterday)).isEqualTo("repeat");
    IntStream.range(0, 64).forEach(i -> story.post("b", RACK, "bob", "k" + i, now));
    assertThat(story.post("a", RACK, "bob", "old", yesterday)).isEqualTo("TOO_OLD");
    assertThat(story.post("a", RACK, "bob", "late", yesterday + 1)).isEqualTo("new");
    assertThat(story.post("a", RACK, "bob", "early", now + 3_600_000)).isEqualTo("UNKNOWN");
    assertThat(story.post("a", RACK, "bob", "in microseconds", now * 1000)).isEqualTo("INVALID");
    assertThat(story.post("a", RACK, "nobody", "k", now)).isEqualTo("NOT_FOUND");
    assertThat(story.inbox("b", bob)).hasSize(66);
  }

  @Test
  void aPostIsNotTakenAgainByTheNextObjectOfItsName() {
    long now = stage.world.wallMillis();
    story.post("a", RACK, "bob", "coins", now);
    story.consumeAll("b", bob, "");
    stage.await(stage.client("b").delete(bob));
    stage.put("c", RACK, "bob", "new");
    Keeper keeper = keeper(stage);
    assertThat(story.post("a", RACK, "bob", "coins", now)).isEqualTo("TOO_OLD");
    keeper.restore(keeper.backup());
    assertThat(story.post("a", RACK, "bob", "coins", now)).isEqualTo("TOO_OLD");
    assertThat(story.post("a", RACK, "bob", "gems", now + 1)).isEqualTo("new");
  }

  @Test
  void aPostIsNotTakenAgainByAnObjectThatWasLostAndStartedAgain() {
    long now = stage.world.wallMillis();
    story.post("a", RACK, "bob", "coins", now);
    stage.darken("b");
    stage.retire("a", "b", "a");
    stage.abandon("a", "b");
    assertThat(story.post("a", RACK, "bob", "coins", now)).isEqualTo("TOO_OLD");
    stage.await(stage.client("a").activate(RACK, "bob", Claim.FAIL.acceptingLoss()));
    assertThat(story.post("a", RACK, "bob", "coins", now)).isEqualTo("TOO_OLD");
  }

  @Test
  void norWhateverTheClocksOfTheHostsSay() {
    long ahead = stage.world.wallMillis() + Duration.ofMinutes(4).toMillis();
    assertThat(story.post("a", RACK, "bob", "coins", ahead)).isEqualTo("new");
    stepWallClocks(Duration.ofHours(-1));
    loseAndBeginAnew(stage, "b", "c");
    stepWallClocks(Duration.ofHours(1));
    assertThat(story.post("a", RACK, "bob", "coins", ahead)).isEqualTo("TOO_OLD");
    String key = prefixAskedFor(stage) + "gems";
    assertThat(story.post("a", RACK, "bob", key, ahead)).isEqualTo("new");
    assertThat(story.post("c", RACK, "bob", key, ahead)).isEqualTo("repeat");
  }

  @Test
  void norIfItIsLostASecondTime() {
    Stage four = Stage.of("a", "b", "c", "d");
    var shop = new Exchanges(four);
    four.put("b", RACK, "bob", "");
    loseAndBeginAnew(four, "b", "c");
    long now = four.world.wallMillis();
    String key = prefixAskedFor(four) + "coins";
    assertThat(shop.post("a", RACK, "bob", key, now)).isEqualTo("new");
    loseAndBeginAnew(four, "c", "a");
    assertThat(shop.post("a", RACK, "bob", key, now)).isEqualTo("TOO_OLD");
    assertThat(shop.post("a", RACK, "bob", prefixAskedFor(four) + "gems", now)).isEqualTo("new");
  }

  @Test
  void norOnceThatObjectHasForgottenKeysMovedAndBeenDeletedAndRestored() {
    long now = stage.world.wallMillis();
    long yesterday = now - Duration.ofDays(1).toMillis();
    story.post("a", RACK, "bob", "coins", now + 1);
    loseAndBeginAnew(stage, "b", "c");
    String prefix = prefixAskedFor(stage);
    story.post("c", RACK, "bob", prefix + "old", yesterday);
    IntStream.range(0, 64).forEach(i -> story.post("c", RACK, "bob", prefix + i, now));
    assertThat(story.post("a", RACK, "bob", prefix + "old", yesterday)).isEqualTo("TOO_OLD");
    stage.await(stage.client("a").deleteWithLetters(stage.hold("a", RACK, "bob")));
    Keeper keeper = keeper(stage);
    keeper.restore(keeper.backup());
    stage.put("c", RACK, "bob", "new");
    keeper.restore(keeper.backup());
    assertThat(story.post("a", RACK, "bob", "coins", now + 1)).isEqualTo("TOO_OLD");
    assertThat(story.post("a", RACK, "bob", prefix + 0, now)).isEqualTo("TOO_OLD");
    assertThat(story.post("a", RACK, "bob", prefix + "gems", now + 1)).isEqualTo("new");
  }

  private void stepWallClocks(Duration by) {
    Stream.of("a", "c").forEach(c -> stage.group.hosts(c).forEach(host -> host.stepWallClock(by)));
  }

  private static void loseAndBeginAnew(Stage stage, String home, String heir) {
    stage.darken(home);
    stage.retire("a", home, heir);
    stage.abandon("a", home);
    Holding anew =
        stage.await(stage.client(heir).activate(RACK, "bob", Claim.FAIL.acceptingLoss()));
    stage.await(stage.client(heir).writeAndRelease(anew, ByteString.EMPTY));
  }

  /** The last word of the refusal. */
  private static String prefixAskedFor(Stage stage) {
    String message =
        stage.await(
            stage
                .client("a")
                .post(RACK, "bob", "probe", stage.world.wallMillis(), ByteString.EMPTY)
                .map(_ -> "delivered")
                .recover(refusal -> Async.of(refusal.failure().getMessage())));
    assertThat(message).matches(".* anew-\\d+:");
    return message.substring(message.lastIndexOf(' ') + 1);
  }

  @Test
  void norByTheNextObjectOfItsNameInAnotherGroup() {
    long now = stage.world.wallMillis();
    story.post("a", RACK, "bob", "coins", now);
    story.consumeAll("b", bob, "");
    stage.await(stage.client("b").delete(bob));
    var other = new Stage(new World(2), 3, List.of("a", "b", "c"));
    keeper(other).restore(keeper(stage).backup());
    other.put("c", RACK, "bob", "new");
    assertThat(new Exchanges(other).post("a", RACK, "bob", "coins", now)).isEqualTo("TOO_OLD");
    assertThat(new Exchanges(other).post("a", RACK, "bob", "gems", now + 1)).isEqualTo("new");
  }

  private static Keeper keeper(Stage stage) {
    return new Keeper(stage.group, () -> stage.group.hosts("c").getFirst(), Keeper.PATIENCE);
  }

  @Test
  void theRepeatOfADeliveredPostIsNotRefusedOnceItsReceiverIsLost() {
    long now = stage.world.wallMillis();
    stage.await(
        stage.client("a").post(RACK, "bob", "coins", now, ByteString.copyFromUtf8("coins")));
    stage.darken("b");
    stage.retire("a", "b", "a");
    stage.abandon("a", "b");
    assertThat(story.post("a", RACK, "bob", "coins", now)).isIn("repeat", "TOO_OLD", "UNKNOWN");
  }

  @Test
  void aStepThatChangesNothingIsAnsweredOnlyIfNoHeirCanHaveTheObject() {
    long now = stage.world.wallMillis();
    stage.put("a", CLUSTER, "cat", "");
    story.post("a", CLUSTER, "cat", "coins", now);
    stage.drop(ClusterRequest.KindCase.CHECK_OPEN, (_, _) -> true);
    assertThat(story.post("a", CLUSTER, "cat", "coins", now)).isEqualTo("UNKNOWN");
  }

  @Test
  void anOwnerIsToldWhetherAClaimantOnlyWaits() {
    var claims = new ArrayList<IfOwned>();
    bob.onWantedBy(claims::add);
    stage.client("a").activate(RACK, "bob", Claim.WAIT);
    stage.run(3);
    assertThat(claims).containsExactly(IfOwned.WAIT);
    stage.client("c").activate(RACK, "bob", Claim.TAKE);
    stage.world.runFor(Duration.ofMillis(400));
    assertThat(claims).containsExactly(IfOwned.WAIT, IfOwned.TAKE);

    ann.onWantedBy(claims::add);
    stage.retire("b", "a", "b");
    stage.run(10);
    assertThat(claims).containsExactly(IfOwned.WAIT, IfOwned.TAKE, IfOwned.TAKE);
  }

  @Test
  void aLookAtHomeLeavesTheClusterForNothing() {
    stage.put("a", RACK, "cat", "cap");
    long began = stage.world.nowNanos();
    assertThat(story.look("a", RACK, "cat")).isEqualTo("cap");
    assertThat(stage.world.nowNanos() - began).isLessThan(Stage.ROUND_TRIP.toNanos() / 4);
  }

  @Test
  void oneAtAProtectedObjectAsksAStandbyAndHoldsNobodyUpMeanwhile() {
    stage.put("a", CLUSTER, "cat", "cap");
    Holding cat = stage.hold("a", CLUSTER, "cat");
    long began = stage.world.nowNanos();
    var look = stage.client("a").look(CLUSTER, "cat");
    stage.world.runFor(Stage.ROUND_TRIP.dividedBy(4));

    stage.await(stage.client("a").release(cat));

    assertThat(look.isDone()).isFalse();
    assertThat(stage.await(look).getState().toStringUtf8()).isEqualTo("cap");
    assertThat(stage.world.nowNanos() - began).isLessThan(Stage.ROUND_TRIP.toNanos() * 5 / 4);
  }

  @Test
  void noEnvelopeIsMadeWhileAClusterThatWouldMisreadItIsLeftBehind() {
    var mixed =
        new Stage(
            new World(1),
            3,
            group -> {
              group.hosts().forEach(host -> host.install(Release.V0_4_1));
              group.host("b/h2").install(Release.V0_3_1);
            },
            List.of("a", "b", "c"));
    var early = new Exchanges(mixed);
    Holding cat = early.holding("a", RACK, "cat", "cap");
    mixed.put("b", RACK, "dan", "");
    for (Machine<Node> host : mixed.group.hosts("a")) {
      host.install(Release.CURRENT);
      host.restart();
      mixed.run(10);
    }
    assertThat(mixed.refusal(early.give("a", cat, "dan"))).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(early.post("a", RACK, "cat", "k", 1)).isEqualTo("UNKNOWN");

    var look = Request.newBuilder().setLook(ObjectRef.newBuilder().setClassName(RACK).setId("cat"));
    assertThat(mixed.raw("a", look).getFailure().getMessage())
        .contains("once every host of the group runs release 0.4.0");

    Machine<Node> old = mixed.group.host("b/h2");
    old.kill();
    old.install(Release.V0_4_1);
    old.start();
    mixed.await(early.give("a", cat, "dan"));
    mixed.run(10);
    assertThat(early.inbox("b", mixed.hold("b", RACK, "dan"))).containsExactly("cap");
    assertThat(early.inbox("a", cat)).as("the early post").isEmpty();
  }
}
