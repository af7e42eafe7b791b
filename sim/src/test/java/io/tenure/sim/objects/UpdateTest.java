package io.tenure.sim.objects;

import static io.tenure.sim.objects.Exchanges.CLUSTER;
import static io.tenure.sim.objects.Exchanges.RACK;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.TransferStep;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Requests;
import io.tenure.protocol.Tag;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.Contents;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.IfOwned;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Update;
import io.tenure.protocol.wire.Updated;
import io.tenure.sim.group.Chronicler;
import io.tenure.sim.group.Keeper;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Writes that no owner makes, and where they meet the other mechanisms. */
class UpdateTest {
  private Stage stage = new Stage(4, List.of("a", "b", "c"));
  private final Exchanges story = new Exchanges(stage);

  @ParameterizedTest
  @ValueSource(strings = {"inventory", "escrow"})
  void itIsMadeAtTheObjectsHomeAndMovesNothing(String className) {
    stage.put("a", className, "p", "sword");
    Updated made = stage.await(update("b", className, look(className).getTag(), "shield"));
    assertThat(made.getVersion()).isEqualTo(2);
    assertThat(made.getTag()).isEqualTo(look(className).getTag());

    Holding next = stage.hold("a", className, "p");
    assertThat(Stage.text(next)).isEqualTo("shield");
    assertThat(next.grant().getRoamed()).isFalse();
    stage.group.check("a", "b", "c");
  }

  @Test
  void anOwnerIsNeitherOverwrittenNorTold() {
    Holding owner = story.holding("a", RACK, "p", "sword");
    boolean[] wanted = {false};
    owner.onWanted(() -> wanted[0] = true);

    assertThat(stage.refusal(update("b", RACK, look(RACK).getTag(), "x")))
        .isEqualTo(ErrorCode.OWNED);
    stage.run(5);
    assertThat(wanted[0]).isFalse();
    assertThat(stage.await(stage.client("a").write(owner, "shield")).getVersion()).isEqualTo(2);
  }

  @Test
  void itEndsTheEpochOfAnEvictedOwnerWhoseTakerHasGone() {
    Hold deaf = stage.holdDeaf("a", RACK, "p");
    var take =
        Activate.newBuilder()
            .setClassName(RACK)
            .setId("p")
            .setSession(stage.await(stage.client("a").session()))
            .setRequest(5)
            .setIfOwned(IfOwned.TAKE)
            .setWaitMs(2_300);
    assertThat(code(stage.raw("a", Request.newBuilder().setActivate(take)))).isEqualTo("OWNED");
    stage.run(15);
    stage.await(update("b", RACK, look(RACK).getTag(), "sword"));

    assertThat(code(stage.raw("a", Stage.write(deaf, 2, "late")))).isEqualTo("STALE_EPOCH");
    var lateClaim = take.setSession(deaf.getSession()).setRequest(1_000);
    assertThat(code(stage.raw("a", Request.newBuilder().setActivate(lateClaim))))
        .isEqualTo("STALE_EPOCH");
  }

  @Test
  void ofRivalsWithTheSameTagAndBytesOneIsMade() {
    stage.put("a", RACK, "p", "0");
    String tag = look(RACK).getTag();
    List<Async<String>> rivals =
        IntStream.range(0, 5).mapToObj(_ -> outcome(update("b", RACK, tag, "1"))).toList();

    assertThat(stage.await(Async.all(rivals)))
        .containsExactlyInAnyOrder("OK", "CONFLICT", "CONFLICT", "CONFLICT", "CONFLICT");
  }

  @Test
  @ExpectedToFail(
      value = "rival-updates-are-uneven: a tag is outdated before a distant caller can use it",
      withExceptions = AssertionError.class)
  void aDistantAdderHasItsTurnBesideANearOne() {
    stage.put("a", RACK, "p", "0");
    SimClient near = stage.client("a");
    Async<Integer> distant = add(stage.client("b"), RACK, 1);
    long end = stage.world.nowNanos() + ofSeconds(15).toNanos();

    while (!distant.isDone() && stage.world.nowNanos() < end) {
      stage.await(add(near, RACK, 1));
      stage.world.runFor(ofMillis(10));
    }

    assertThat(distant.succeeded()).as("the distant update is made within 15 s").isTrue();
  }

  @Test
  void aTagDoesNotFitAnotherObjectOrTheNextOfItsName() {
    stage.put("a", RACK, "p", "sword");
    stage.put("a", CLUSTER, "p", "sword");
    Update.Builder stale = request(RACK, "k", "x");
    assertThat(code(send(request(CLUSTER, "k", "x").setTag(stale.getTag()))))
        .isEqualTo("WRONG_VERSION");

    stage.await(stage.client("a").delete(stage.hold("a", RACK, "p")));
    assertThat(code(send(stale))).isEqualTo("NOT_FOUND");
    stage.put("a", RACK, "p", "sword");
    assertThat(code(send(stale))).isEqualTo("WRONG_VERSION");
  }

  @Test
  void aRepeatIsToldWhatItMadeAfterOtherUpdatesAndAMove() {
    stage.put("a", RACK, "p", "sword");
    Update.Builder first = request(RACK, "k", "shield");
    Updated made = send(first).getUpdated();
    assertThat(code(send(request(RACK, "k", "gem")))).as("the key, with a new tag").isEqualTo("OK");
    stage.get("c", RACK, "p");

    assertThat(send(first).getUpdated()).isEqualTo(made);
    assertThat(code(send(first.clone().setKey("other")))).isEqualTo("CONFLICT");
    assertThat(look(RACK).getVersion()).isEqualTo(3);

    stage.put("c", RACK, "p", "an owner's");
    assertThat(code(send(first))).isEqualTo("WRONG_VERSION");
  }

  @Test
  void aRepeatIsSettledUntil64OtherCallersHaveCome() {
    stage.put("a", RACK, "p", "sword");
    Update.Builder made = request(RACK, "made", "shield");
    Update.Builder late = made.clone().setKey("late");
    send(made);
    for (int i = 0; i < 150; i++) {
      assertThat(code(send(request(RACK, "k" + i, "x").setCaller("c" + i % 63)))).isEqualTo("OK");
    }
    assertThat(code(send(made))).isEqualTo("OK");
    assertThat(code(send(late))).isEqualTo("CONFLICT");

    Update.Builder lateToo = request(RACK, "late", "x");
    send(request(RACK, "one too many", "x"));
    assertThat(code(send(made))).isEqualTo("WRONG_VERSION");
    assertThat(code(send(lateToo))).isEqualTo("CONFLICT");
  }

  @ParameterizedTest
  @ValueSource(strings = {"inventory", "escrow"})
  void twelveAddersReachTheExactSumWhileHostsFail(String className) {
    stage.put("a", className, "p", "0");
    List<Async<?>> adders =
        IntStream.range(0, 12)
            .<Async<?>>mapToObj(
                i ->
                    add(
                        stage.group.client(stage.group.clusters().get(i % 3), ofSeconds(60)),
                        className,
                        25))
            .toList();
    int faults = 0;
    for (; faults < 4 || !adders.stream().allMatch(Async::isDone); faults++) {
      stage.world.runFor(ofMillis(150));
      Machine<Node> host = stage.group.hosts("a").get(faults % 4);
      if (faults % 3 == 0) {
        host.pause();
      } else {
        host.kill();
      }
      SimNetwork.Fault deaf = story.drop(Exchanges.stepAnswerTo(faults % 2 == 0 ? "b" : "c"));
      stage.run(2);
      deaf.heal();
      if (faults % 3 == 0) {
        host.resume();
      } else {
        host.start();
      }
      stage.run(4);
    }

    adders.forEach(stage::await);
    assertThat(stage.get("b", className, "p")).isEqualTo("300");
    stage.group.check();
  }

  @Test
  void aTryThatGotNoAnswerIsNeverDenied() {
    stage.put("a", RACK, "p", "sword");
    var update = Request.newBuilder().setUpdate(request(RACK, "k", "shield"));
    story.holdFirst(Exchanges.stepAnswerTo("b"));
    Async<Response> answer = stage.client("b").raw(stage.group.hosts("b").getFirst(), update);
    stage.world.runFor(ofMillis(150));
    assertThat(story.holding("a", RACK, "p", "gem").grant().getVersion()).isEqualTo(2);

    assertThat(code(stage.await(answer))).isEqualTo("UNKNOWN");
  }

  @Test
  void inALiveHandoverItWaitsForTheLastSave() {
    Holding owner = story.holding("a", RACK, "p", "sword");
    stage.retire("b", "a", "b");
    stage.run(2);
    assertThat(code(send(request(RACK, "k", "x")))).isEqualTo("OWNED");

    stage.await(stage.client("a").writeAndRelease(owner, ByteString.copyFromUtf8("last")));
    stage.awaitHandover("b");
    assertThat(look(RACK).getState().toStringUtf8()).isEqualTo("last");
    stage.await(update("c", RACK, look(RACK).getTag(), "gem"));
    assertThat(stage.get("c", RACK, "p")).isEqualTo("gem");
    stage.group.check();
  }

  @Test
  void inADarkHandoverItOutwaitsTheOwner() {
    Holding owner = story.holding("a", CLUSTER, "p", "sword");
    SimNetwork.Fault dark = stage.darken("a");
    stage.retire("b", "a", "b");
    stage.await(update("c", CLUSTER, look(CLUSTER).getTag(), "gem"));
    assertThat(owner.isOwned()).isFalse();

    dark.heal();
    stage.run(3);
    var proof =
        Hold.newBuilder()
            .setClassName(CLUSTER)
            .setId("p")
            .setEpoch(owner.epoch())
            .setSession(stage.await(stage.client("a").session()));
    assertThat(stage.raw("a", Stage.write(proof.build(), 2, "late")).hasFailure()).isTrue();
    assertThat(stage.get("c", CLUSTER, "p")).isEqualTo("gem");
    stage.group.check();
  }

  @Test
  void anAbandonmentRefusesALateCopy() {
    stage.put("a", RACK, "p", "sword");
    Update.Builder late = request(RACK, "k", "x");
    stage.darken("a");
    stage.retire("b", "a", "b");
    stage.abandon("b", "a");
    assertThat(code(send(late))).isEqualTo("LOST");

    Holding anew = stage.await(stage.client("c").activate(RACK, "p", Claim.FAIL.acceptingLoss()));
    stage.await(stage.client("c").writeAndRelease(anew, ByteString.copyFromUtf8("sword")));
    assertThat(code(send(late))).isEqualTo("WRONG_VERSION");
  }

  @Test
  void itKeepsTheInboxAndTheKeysOfPosts() {
    stage.put("a", RACK, "p", "sword");
    String tag = look(RACK).getTag();
    long now = stage.world.wallMillis();
    story.post("c", RACK, "p", "coins", now);
    stage.await(update("b", RACK, tag, "shield"));

    assertThat(story.post("c", RACK, "p", "coins", now)).isEqualTo("repeat");
    assertThat(story.inbox("a", stage.hold("a", RACK, "p"))).containsExactly("coins");
  }

  @Test
  void itDoesNotPassOverAPreparedPart() {
    String decider = Exchanges.inShard(0, "d");
    String part = Exchanges.inShard(1, "p");
    Holding first = story.holding("a", RACK, decider, "gem");
    Holding second = story.holding("a", RACK, part, "axe");
    String tag = stage.await(stage.client("b").look(RACK, part)).getTag();
    SimNetwork.Fault open =
        story.drop(
            Exchanges.step(TransferStep.KindCase.DECIDED)
                .or(Exchanges.step(TransferStep.KindCase.VERDICT)));
    story.rotate("a", first, second);
    stage.run(1);
    stage.killClient("a");
    stage.run(15);

    var update =
        stage.client("b").update(RACK, part, tag, ByteString.copyFromUtf8("axe, sharpened"));
    stage.run(3);
    assertThat(update.isDone()).isFalse();
    open.heal();
    assertThat(stage.refusal(update)).isIn(ErrorCode.CONFLICT, ErrorCode.UNKNOWN);
    assertThat(stage.get("b", RACK, decider)).isEqualTo("axe");
    assertThat(stage.get("b", RACK, part)).isEqualTo("gem");
  }

  @Test
  void historyNamesTheCallerAndNotTheLastOwner() {
    stage.group.change(
        "a", new ConfigChange.ApplyClasses(List.of(SimGroup.INVENTORY.withHistory())));
    stage.run(5);
    var chronicler = new Chronicler(stage.group, RACK);
    stage.run(4);
    stage.put("a", RACK, "p", "sword");
    stage.await(update("b", RACK, look(RACK).getTag(), "shield"));
    stage.run(5);

    assertThat(look(RACK).getWriter()).startsWith("b/");
    assertThat(chronicler.changes())
        .filteredOn(change -> change.getVersion() == 2)
        .isNotEmpty()
        .allSatisfy(
            change -> {
              assertThat(change.getState().toStringUtf8()).isEqualTo("shield");
              assertThat(change.getStamp().getWriter()).startsWith("b/");
              assertThat(change.getEnvelope()).isEmpty();
            });
  }

  @Test
  void aBackupHasItsStateAndNoKeyAndARestoreSpoilsTags() {
    var keeper = new Keeper(stage.group, () -> stage.group.hosts("b").getFirst(), Keeper.PATIENCE);
    stage.put("a", RACK, "p", "sword");
    send(request(RACK, "k", "shield"));
    Keeper.Backup backup = keeper.backup();
    assertThat(backup.objects().values()).singleElement().matches(p -> p.getEnvelope().isEmpty());
    Update.Builder undone = request(RACK, "k", "gem");
    assertThat(code(send(undone))).isEqualTo("OK");

    keeper.restore(backup);
    stage.run(15);
    assertThat(code(send(undone))).isEqualTo("WRONG_VERSION");
    assertThat(story.look("c", RACK, "p")).isEqualTo("shield");
  }

  @Test
  void itBeginsOnceEveryClusterIsUpgraded() {
    stage =
        new Stage(
            new World(1),
            3,
            group -> group.site("c").forEach(host -> host.install(Release.OLDEST_PEER)),
            List.of("a", "b", "c"));
    stage.put("a", RACK, "p", "sword");

    assertThat(look(RACK).getTag()).isEmpty();
    assertThat(stage.refusal(update("b", RACK, "", "x"))).isEqualTo(ErrorCode.UNAVAILABLE);
    Response refused = send(request(RACK, "k", "x").setTag(new Tag(1, 1, 1).text()));
    assertThat(refused.getFailure().getMessage()).isEqualTo(Requests.NOT_YET_0_5);
  }

  @Test
  void badInputChangesNothing() {
    stage.put("a", RACK, "p", "sword");
    Update good = request(RACK, "k", "x").build();
    String longText = "x".repeat(Limits.LABEL_BYTES + 1);

    assertThat(
            List.of(
                good.toBuilder().clearTag(),
                good.toBuilder().setTag(good.getTag() + "="),
                good.toBuilder().setTag("é".repeat(32)),
                good.toBuilder().clearKey(),
                good.toBuilder().clearOf(),
                good.toBuilder().setOf(Requests.name("nothing", "p"))))
        .allMatch(bad -> code(send(bad)).equals("INVALID"));
    assertThat(
            List.of(
                good.toBuilder().setKey(longText),
                good.toBuilder().setCaller(longText),
                good.toBuilder().setWriter(longText),
                good.toBuilder().setState(ByteString.copyFrom(new byte[Limits.STATE_BYTES + 1]))))
        .allMatch(bad -> code(send(bad)).equals("TOO_LARGE"));
    assertThat(look(RACK).getTag()).isEqualTo(good.getTag());
  }

  @Test
  void aFloodOfTheLargestStatesIsCountedAndShed() {
    stage.put("a", RACK, "p", "sword");
    Update.Builder update =
        request(RACK, "k", "").setState(ByteString.copyFrom(new byte[Limits.STATE_BYTES]));
    Machine<Node> host = stage.group.hosts("b").getFirst();
    SimNetwork.Fault slow =
        stage.world.network().hold(Exchanges.step(TransferStep.KindCase.UPDATE));
    List<Async<Response>> flood =
        IntStream.range(0, 48)
            .mapToObj(i -> Request.newBuilder().setUpdate(update.setKey("k" + i).build()))
            .map(request -> stage.client("b").raw(host, request))
            .toList();
    stage.run(2);
    slow.heal();

    assertThat(stage.await(Async.all(flood)).stream().map(UpdateTest::code))
        .contains("OVERLOADED")
        .filteredOn("OK"::equals)
        .hasSizeLessThan(2);
    assertThat(look(RACK).getVersion()).isEqualTo(2);
  }

  /** Any failure but a conflict fails the test. */
  private Async<Integer> add(SimClient server, String className, int times) {
    if (times == 0) {
      return Async.of(0);
    }
    return server
        .look(className, "p")
        .then(
            seen -> {
              int sum = Integer.parseInt(seen.getState().toStringUtf8()) + 1;
              return server.update(
                  className, "p", seen.getTag(), ByteString.copyFromUtf8("" + sum));
            })
        .handle(
            _ -> add(server, className, times - 1),
            refusal ->
                refusal.code() == ErrorCode.CONFLICT
                    ? add(server, className, times)
                    : Async.refused(refusal));
  }

  private Contents look(String className) {
    return stage.await(stage.client("b").look(className, "p"));
  }

  private Async<Updated> update(String cluster, String className, String tag, String state) {
    return stage.client(cluster).update(className, "p", tag, ByteString.copyFromUtf8(state));
  }

  /** With the tag of a new look. */
  private Update.Builder request(String className, String key, String state) {
    return Update.newBuilder()
        .setOf(Requests.name(className, "p"))
        .setTag(look(className).getTag())
        .setKey(key)
        .setState(ByteString.copyFromUtf8(state));
  }

  private Response send(Update.Builder update) {
    return stage.raw("b", Request.newBuilder().setUpdate(update));
  }

  private static String code(Response response) {
    return response.hasFailure() ? response.getFailure().getCode().name() : "OK";
  }

  private static Async<String> outcome(Async<?> call) {
    return call.handle(_ -> Async.of("OK"), refusal -> Async.of(refusal.code().name()));
  }
}
