package io.tenure.sim.objects;

import static io.tenure.core.wire.ClusterRequest.KindCase.COLLECT_FROM;
import static io.tenure.core.wire.ClusterRequest.KindCase.COPY;
import static io.tenure.core.wire.ClusterRequest.KindCase.PEEK;
import static io.tenure.core.wire.ClusterRequest.KindCase.RECEIVED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.client.Holding;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.port.Release;
import io.tenure.core.record.Epochs;
import io.tenure.core.record.Key;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.Change;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.CopyPage;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.ShardBatch;
import io.tenure.core.wire.ShardsDrained;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A protected object moves from a to b, and d inherits it from b. No standby gets either record,
 * and both go dark. Then a is rebuilt from a host that missed the move, and keeps the object.
 * Release 0.4.1 left that record a generation below d's, as these stories do. Nothing then tells
 * which of the two has the acknowledged change.
 */
class KeptByOlderReleaseTest {
  private static final int SEAT_OF_A = 1;
  private static final int SEAT_OF_B = 2;
  private static final int SHARD = 0;
  private static final ByteString SHIELD = ByteString.copyFromUtf8("shield");

  enum Use {
    UPDATE,
    LETTER,
    DELETION
  }

  private Stage stage;
  private Forgetting forgetting;
  private final String id = Forgetting.idIn(Forgetting.ESCROW, SHARD, "p");
  private int gainOfKept = 1;

  private void begin(Release release) {
    stage =
        new Stage(
            new World(1),
            3,
            group -> group.hosts().forEach(host -> host.install(release)),
            List.of("a", "b", "c", "d", "e"));
    forgetting = new Forgetting(stage);
    var both = List.of("c", "e");
    var standbys = Map.of("a", both, "b", both, "d", both);
    var escrow = new ClassSpec("escrow", 3, true, SimGroup.ESCROW.rules(), standbys, false);
    stage.group.change("a", new ConfigChange.ApplyClasses(List.of(escrow)));
    stage.awaitHandover("a");
  }

  @ParameterizedTest
  @EnumSource(names = {"UPDATE", "LETTER"})
  void aChangeThatLostItsStandbyTooIsNotUndoneWithoutTheWord(Use use) throws Exception {
    returnOnceTheChangeHasLostItsStandby(use);

    assertHeldBackAndThenSetAside();
  }

  /** The claim that deletes it moves it, and so raises it to the arrival's generation. */
  @Test
  void aDeletionThatLostItsStandbyTooOutlivesTheArrival() throws Exception {
    returnOnceTheChangeHasLostItsStandby(Use.DELETION);
    upgradeAndAwaitHandover();

    assertThat(stage.shown("c", "escrow", id)).isEqualTo("NOT_FOUND");
  }

  private void returnOnceTheChangeHasLostItsStandby(Use use) throws InvalidProtocolBufferException {
    SimNetwork.Fault dark = keepAtTheSender("a");
    make(use);
    stage.killClient("a");
    SimNetwork.Fault unheard = forgetting.drop(request -> request.hasPeek() || request.hasAdopt());
    // The holder notes only in memory that a standby has the change.
    stage.group.hosts("a").forEach(host -> host.kill());
    SimNetwork.Fault uncopied = stage.drop(COPY, (from, _) -> !from.equals("c"));
    stage.group.hosts("a").forEach(host -> host.start());
    stage.run(15);
    forgetting.giveUp("c", Forgetting.ESCROW, SHARD);
    stage.run(30);
    stage.retire("c", "a", "c");

    dark.heal();
    stage.run(Forgetting.OWNERS_STOP_SECONDS);
    unheard.heal();
    var _ = stage.group.node("c").objects().inspector().show("escrow", id, false, false);
    stage.run(10);
    uncopied.heal();
  }

  @Test
  void aChangeWhoseClusterIsRebuiltAgainIsNotUndoneWithoutTheWord() throws Exception {
    SimNetwork.Fault dark = keepAtTheSender("a");
    make(Use.UPDATE);
    SimNetwork.Fault unheard = stage.drop(PEEK, (_, _) -> true);
    stage.rebuild("a");

    dark.heal();
    stage.run(30);
    unheard.heal();

    assertHeldBackAndThenSetAside();
  }

  @ParameterizedTest
  @CsvSource({"a, false", "a, true", "a e, false"})
  void aChangeInMidMoveWhoseEndsAreRebuiltIsNotUndoneWithoutTheWord(
      String rebuilt, boolean twoHeirs) throws Exception {
    // A second heir would put the arrival one more generation ahead.
    gainOfKept = twoHeirs ? 0 : 1;
    returnInMidMove(List.of(rebuilt.split(" "))).heal();

    assertHeldBackAndThenSetAside();
  }

  @Test
  void aChangeInMidMoveBetweenSoundClustersNeedsNoWord() throws Exception {
    gainOfKept = 0;
    SimNetwork.Fault undelivered = returnInMidMove(List.of());
    upgradeAndAwaitHandover();
    undelivered.heal();

    assertThat(Stage.text(stage.hold("e", "escrow", id))).isEqualTo("shield");
    assertThat(stage.shown("c", "escrow", id)).isEqualTo("OWNED");
  }

  /** Gives what keeps the move from ending. */
  private SimNetwork.Fault returnInMidMove(List<String> rebuilt)
      throws InvalidProtocolBufferException {
    SimNetwork.Fault dark = keepAtTheSender("a");
    make(Use.UPDATE);
    SimNetwork.Fault undelivered =
        stage
            .world
            .network()
            .drop(
                flight ->
                    flight.body() instanceof ClusterAnswer answer
                        && answer.getHead().getCarrying() == Head.Kind.HELD
                        && flight.to().cluster().equals("e"));
    var _ = stage.client("e").prefetch("escrow", id, false);
    stage.run(3);
    stage.killClient("e");
    stage.client("e");
    SimNetwork.Fault unheard = stage.drop(PEEK, (_, _) -> true);
    rebuilt.forEach(stage::rebuild);

    dark.heal();
    stage.run(30);
    unheard.heal();
    stage.run(30);
    return undelivered;
  }

  /** The object's first home is rebuilt while the arrival shows, and has yet to be judged. */
  @Test
  void aPointerThatWasInferredFromTheArrivalDoesNotOutdateIt() throws Exception {
    SimNetwork.Fault dark = keepAtTheSender("e");
    make(Use.UPDATE);
    SimNetwork.Fault unjudged = stage.drop(PEEK, (from, to) -> from.equals("c") && to.equals("a"));
    dark.heal();
    stage.run(30);
    stage.rebuild("e");
    stage.run(60);
    unjudged.heal();
    upgradeAndAwaitHandover();

    stage.rebuild("a");
    stage.awaitHandover("c");

    assertThat(stage.shown("c", "escrow", id)).isEqualTo("shield");
  }

  /** Here the receiver's record is the object, though its holder too was retired first. */
  @Test
  void butASenderThatForgotTheMoveStillGivesWay() {
    begin(Release.CURRENT);
    stage.put("a", "escrow", id, "sword");
    stage.run(5);
    stage.group.host("a/h3").powerOff();
    stage.run(10);

    assertAWriteAtTheReceiverOutlivesTheSendersRebuild();
  }

  /**
   * It came from d, which never hears so. Removing a's record stands for a survivor that lacks it.
   */
  @Test
  void andSoDoesAStateThatIsStillCarriedForOneThatForgotItsArrivalToo() {
    begin(Release.CURRENT);
    stage.put("d", "escrow", id, "sword");
    stage.run(5);
    stage.drop(RECEIVED, (_, to) -> to.equals("d"));
    stage.drop(COLLECT_FROM, (_, _) -> true);
    stage.get("a", "escrow", id);
    stage.get("b", "escrow", id);
    stage.run(5);
    var forgotten = new Key(Key.Kind.HOME, SEAT_OF_A, 0, id).bytes();
    PrimaryHandle primary = forgetting.primary("a", new ShardId(Forgetting.ESCROW, SHARD));
    assertThat(primary.head(forgotten)).isNotNull();
    stage.await(primary.commit(new Change.Remove(forgotten)));
    stage.group.host("a/h3").powerOff();
    stage.run(10);

    assertAWriteAtTheReceiverOutlivesTheSendersRebuild();
  }

  private void assertAWriteAtTheReceiverOutlivesTheSendersRebuild() {
    stage.drop(COPY, (from, to) -> from.equals("b") && to.equals("e"));
    Holding held = stage.hold("b", "escrow", id);
    stage.run(1);
    stage.await(stage.client("b").write(held, SHIELD));
    stage.killClient("b");
    stage.group.hosts("b").forEach(host -> host.powerOff());
    SimNetwork.Fault behind = startTheSurvivorBehind();
    SimNetwork.Fault unheard = stage.drop(PEEK, (_, _) -> true);
    forgetting.giveUp("c", Forgetting.ESCROW, SHARD);
    stage.run(30);
    stage.retire("c", "b", "c");
    stage.run(Forgetting.OWNERS_STOP_SECONDS);
    behind.heal();
    stage.rebuild("a");

    stage.group.hosts("b").forEach(host -> host.start());
    stage.run(30);
    unheard.heal();
    stage.awaitHandover("c");

    assertThat(stage.shown("c", "escrow", id)).isEqualTo("shield");
  }

  /** Gives what keeps b and d dark. Their standby c has lost its copies by then. */
  private SimNetwork.Fault keepAtTheSender(String firstHome) throws InvalidProtocolBufferException {
    begin(Release.V0_5);
    stage.put(firstHome, "escrow", id, "sword");
    Holding held = stage.hold("a", "escrow", id);
    stage.await(stage.client("a").release(held));
    stage.run(5);
    stage.group.host("a/h3").powerOff();
    stage.run(10);
    SimNetwork.Fault uncopied =
        forgetting.drop(request -> request.hasCopy() && request.getSubject() == SEAT_OF_B);
    stage.await(stage.client("b").prefetch("escrow", id, false));
    stage.run(3);
    stage.killClient("b");

    SimNetwork.Fault behind = startTheSurvivorBehind();
    SimNetwork.Fault unfinished =
        stage.world.network().drop(flight -> flight.body() instanceof ShardsDrained);
    SimNetwork.Fault uncollected = stage.drop(COLLECT_FROM, (_, _) -> true);
    stage.retire("c", "b", "d");
    stage.run(30);
    SimNetwork.Fault dark = stage.darken("b", "d");
    uncopied.heal();
    stage.retire("c", "d", "c");
    stage.run(30);

    behind.heal();
    stage.rebuild("a");
    stage.run(60);
    uncollected.heal();
    stage.await(stage.client("a").look("escrow", id));
    stage.run(5);
    lowerKeptRecordsTo(Epochs.generationOf(held.epoch()) + gainOfKept);
    forgetting.giveUp("c", Forgetting.ESCROW, SHARD);
    unfinished.heal();
    stage.run(Forgetting.OWNERS_STOP_SECONDS);
    return dark;
  }

  /** It hears of the retirements, but does not catch up. */
  private SimNetwork.Fault startTheSurvivorBehind() {
    var survivor = stage.group.host("a/h3");
    SimNetwork.Fault behind =
        stage
            .world
            .network()
            .drop(
                flight ->
                    flight.to().equals(survivor)
                        && (flight.body() instanceof ShardBatch
                            || flight.body() instanceof CopyPage));
    survivor.start();
    stage.run(5);
    return behind;
  }

  /** Release 0.4.1 added only the generation that any heir does. */
  private void lowerKeptRecordsTo(long generation) throws InvalidProtocolBufferException {
    int lowered = 0;
    for (String cluster : List.of("a", "c", "e")) {
      PrimaryHandle primary = forgetting.primary(cluster, new ShardId(Forgetting.ESCROW, SHARD));
      for (Key key : stage.records(cluster)) {
        if (key.subject() == SEAT_OF_A && key.kind() != Key.Kind.DIRECTORY && key.id().equals(id)) {
          Head head = Head.parseFrom(primary.head(key.bytes()));
          if (head.getKind() == Head.Kind.HELD && head.getGeneration() > generation) {
            Head older = head.toBuilder().setGeneration(generation).clearHinted().build();
            stage.await(primary.commit(new Change.Amend(key.bytes(), older.toByteString())));
            lowered++;
          }
        }
      }
    }
    assertThat(lowered).as("the record, and its standbys' copies").isEqualTo(3);
  }

  /** No state is set aside until then. */
  private void upgradeAndAwaitHandover() {
    stage.upgrade("a", "c", "e");
    stage.awaitHandover("c");
  }

  private void make(Use use) {
    SimClient client = stage.client("a");
    String tag = stage.await(client.look("escrow", id)).getTag();
    Async<?> call =
        switch (use) {
          case UPDATE -> client.update("escrow", id, tag, SHIELD);
          case LETTER -> client.post("escrow", id, "gift", stage.world.wallMillis(), SHIELD);
          case DELETION -> client.delete(stage.hold("a", "escrow", id));
        };
    stage.await(call);
  }

  private void assertHeldBackAndThenSetAside() {
    stage.run(30);
    assertThat(List.of("c", "e"))
        .map(each -> stage.shown(each, "escrow", id))
        .isSubsetOf("UNAVAILABLE", "UNKNOWN");
    assertThat(forgetting.notesOn("c"))
        .anyMatch(note -> note.endsWith("--keep-older` at a host of c"));

    PuttingBack.keepOlder(stage, "c");
    upgradeAndAwaitHandover();

    assertThat(stage.shown("c", "escrow", id)).isEqualTo("sword");
    assertThat(stage.shown("e", "escrow", id)).isEqualTo("OWNED");
    assertThat(
            Stream.of("a", "c")
                .flatMap(each -> forgetting.statesAside(each, Forgetting.ESCROW).stream()))
        .singleElement()
        .asString()
        .contains("shield");
  }
}
