package io.tenure.sim.objects;

import static io.tenure.sim.objects.Exchanges.CLUSTER;
import static io.tenure.sim.objects.Exchanges.RACK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.client.Holding;
import io.tenure.core.catalog.Importer;
import io.tenure.core.catalog.ObjectInfo;
import io.tenure.core.config.GroupStatus;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.history.FeedCursors;
import io.tenure.core.record.Key;
import io.tenure.core.record.Wrapped;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Envelope;
import io.tenure.core.wire.FeedChange;
import io.tenure.core.wire.FeedEntry;
import io.tenure.core.wire.FeedPull;
import io.tenure.core.wire.Stamp;
import io.tenure.protocol.Limits;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Request;
import io.tenure.sim.group.Chronicler;
import io.tenure.sim.group.Keeper;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FeedTest {
  private final Stage stage = new Stage(4, List.of("a", "b", "c"));

  private Chronicler archive(ClassSpec type) {
    stage.group.change("a", new ConfigChange.ApplyClasses(List.of(type.withHistory())));
    stage.run(5);
    var chronicler = new Chronicler(stage.group, type.name());
    stage.run(4);
    assertThat(chronicler.gaps("a")).as("all that came before").hasSize(1);
    return chronicler;
  }

  /** Without repeats, and in the object's order. */
  private List<String> told(Chronicler chronicler) {
    stage.run(5);
    return chronicler.changes().stream()
        .distinct()
        .sorted(
            Comparator.comparing(
                change -> change.getStamp().getEntry(),
                Comparator.comparingLong(FeedEntry::getGeneration)
                    .thenComparingLong(FeedEntry::getSequence)))
        .map(
            change ->
                change.getStamp().getCause() == Stamp.Cause.WRITE
                    ? change.getState().toStringUtf8()
                    : change.getStamp().getCause().name())
        .toList();
  }

  private ObjectInfo.Changed shown(String id) {
    return stage
        .await(
            stage.group.persist(
                () -> stage.group.node("c").objects().inspector().show(RACK, id, false, false)))
        .changed();
  }

  private Keeper keeper() {
    return new Keeper(stage.group, () -> stage.group.hosts("c").getFirst(), Keeper.PATIENCE);
  }

  @Test
  void whoAndWhenGoWithTheObjectAndOutlastALetter() {
    long before = stage.world.wallMillis();
    Hold hold = stage.holdDeaf("a", RACK, "ann");
    Request.Builder write = Stage.write(hold, 1, "sword");
    write.getWriteBuilder().setRelease(true);
    stage.raw("a", write);
    ObjectInfo.Changed changed = shown("ann");
    assertThat(changed.by()).isEqualTo("deaf");
    assertThat(Instant.parse(changed.at()).toEpochMilli())
        .isBetween(before, stage.world.wallMillis());

    stage.get("b", RACK, "ann");
    new Exchanges(stage).post("a", RACK, "ann", "coins", before);
    assertThat(shown("ann")).isEqualTo(changed);
    assertThat(stage.await(stage.client("c").look(RACK, "ann")).getWriter()).isEqualTo("deaf");
    assertThat(stage.world.probe("history_change_kept")).isZero();
  }

  @Test
  void replacedChangesOutliveTheArchiverAndEveryPrimaryAndThenGo() {
    Chronicler chronicler = archive(SimGroup.INVENTORY);
    chronicler.kill();
    stage.put("a", RACK, "ann", "1");
    stage.put("a", RACK, "ann", "2");
    stage.group.hosts("a").forEach(Machine::powerOff);
    stage.group.hosts("a").forEach(Machine::start);
    stage.run(40);
    stage.put("a", RACK, "ann", "3");
    stage.put("b", RACK, "ann", "4");
    stage.await(stage.client("b").delete(stage.hold("b", RACK, "ann")));
    stage.put("a", RACK, "ann", "5");
    stage.run(40);
    chronicler.start();
    assertThat(told(chronicler))
        .containsExactly("CREATE", "1", "2", "3", "4", "DELETE", "CREATE", "5");
    assertThat(chronicler.gaps("a")).hasSize(1);
    assertThat(stage.records("a")).noneMatch(key -> key.kind() == Key.Kind.KEPT);
  }

  @Test
  void aNewPrimaryMissesNoChangeThatIsUnderWayAsItScans() {
    Chronicler chronicler = archive(SimGroup.INVENTORY);
    chronicler.kill();
    stage.group.hosts("a").forEach(Machine::restart);
    stage.run(40);
    stage.group.hosts("a").forEach(host -> host.disk().latency(Duration.ofMillis(30)));
    List<String> ids = IntStream.range(0, 40).mapToObj(Integer::toString).toList();
    List<Holding> held = ids.stream().map(id -> stage.hold("a", RACK, id)).toList();
    chronicler.start();
    held.forEach(each -> stage.await(stage.client("a").write(each, each.id())));
    assertThat(told(chronicler)).containsAll(ids);
  }

  @Test
  void aChangeThatIsArchivedInTimeIsNeverCopied() {
    Chronicler chronicler = archive(SimGroup.INVENTORY);
    Holding ann = stage.hold("a", RACK, "ann");
    for (String state : List.of("1", "2")) {
      stage.run(4);
      stage.await(stage.client("a").write(ann, state));
    }
    assertThat(told(chronicler)).containsExactly("CREATE", "1", "2");
    assertThat(chronicler.changes()).hasSize(3);
    assertThat(stage.world.probe("history_change_kept")).isZero();
  }

  @Test
  void pastTheBoundSavesGoOnAndTheGapIsNamedBeforeTheLastState() {
    Chronicler chronicler = archive(SimGroup.INVENTORY);
    chronicler.kill();
    stage.group.hosts("a").forEach(host -> host.disk().capacity(256 << 20));
    stage.run(2);
    long from = stage.world.wallMillis();
    Holding ann = stage.hold("a", RACK, "ann");
    for (int i = 0; i < 20; i++) {
      stage.await(stage.client("a").write(ann, "x".repeat(1 << 20)));
    }
    stage.await(stage.client("a").write(ann, "last"));
    long to = stage.world.wallMillis();
    stage.run(2);
    assertThat(stage.records("a")).noneMatch(key -> key.kind() == Key.Kind.KEPT);
    stage.group.hosts("a").forEach(Machine::restart);
    stage.run(20);
    chronicler.start();
    assertThat(told(chronicler)).containsExactly("last");
    FeedCursors.Gap gap = chronicler.gaps("a").get(1);
    assertThat(gap.fromMs()).isLessThanOrEqualTo(from);
    assertThat(gap.throughMs()).isGreaterThanOrEqualTo(to);
  }

  @Test
  void anArchiveThatIsPutBackHasAGapWhereItLacksChanges() {
    Chronicler chronicler = archive(SimGroup.INVENTORY);
    stage.put("a", RACK, "ann", "1");
    stage.run(4);
    Runnable putBack = chronicler.snapshot();
    long lostAt = stage.world.wallMillis();
    stage.put("a", RACK, "ann", "2");
    stage.run(4);
    putBack.run();
    chronicler.start();
    stage.put("a", RACK, "ann", "3");
    assertThat(told(chronicler)).containsExactly("CREATE", "1", "3");
    assertThat(chronicler.vouchesFor("a", lostAt, lostAt)).isFalse();
    assertThat(chronicler.gaps("a")).hasSize(2);
    assertThat(chronicler.vouchesFor("b", lostAt, lostAt)).isTrue();
  }

  @Test
  void aChangeIsHeldBackUntilAStandbyHasIt() {
    Chronicler chronicler = archive(SimGroup.ESCROW);
    Hold hold = stage.holdDeaf("a", CLUSTER, "ann");
    SimNetwork.Fault fault = stage.drop(ClusterRequest.KindCase.COPY, (_, _) -> true);
    assertThat(stage.raw("a", Stage.write(hold, 1, "sword")).getFailure().getCode())
        .isEqualTo(ErrorCode.UNKNOWN);
    assertThat(told(chronicler)).containsExactly("CREATE");
    fault.heal();
    stage.run(5);
    assertThat(told(chronicler)).containsExactly("CREATE", "sword");
  }

  @Test
  void oneThatADarkClustersHeirWentOnWithoutIsMarked() {
    Chronicler chronicler = archive(SimGroup.ESCROW);
    Hold hold = stage.holdDeaf("a", CLUSTER, "ann");
    stage.raw("a", Stage.write(hold, 1, "saved"));
    SimNetwork.Fault dark = stage.group.isolate(stage.group.site("a"));
    assertThat(stage.raw("a", Stage.write(hold, 2, "cut short")).hasFailure()).isTrue();
    stage.run(8);
    stage.retire("b", "a", "b");
    stage.run(40);
    stage.put("b", CLUSTER, "ann", "at the heir");
    dark.heal();
    stage.run(40);
    assertThat(told(chronicler)).containsExactly("CREATE", "saved", "cut short", "at the heir");
    assertThat(chronicler.changes())
        .filteredOn(FeedChange::getUnconfirmed)
        .extracting(change -> change.getState().toStringUtf8())
        .containsExactly("cut short");
    assertThat(chronicler.gaps("a")).hasSizeGreaterThan(1);
  }

  @Test
  void aRetiredClusterIsSafeToSwitchOffOnlyOnceItsLastChangeIsArchived() {
    Chronicler chronicler = archive(SimGroup.INVENTORY);
    chronicler.kill();
    stage.put("a", RACK, "ann", "last");
    stage.retire("b", "a", "b");
    stage.run(90);
    stage.put("b", RACK, "ann", "at the heir");
    assertThat(status().unfinished()).isEmpty();
    assertThat(status().unarchived()).containsExactly("a");
    assertThat(status().clusters().getFirst().notes()).contains(GroupStatus.AWAITS_ARCHIVER);
    stage.group.hosts("a").forEach(Machine::powerOff);
    stage.run(20);
    assertThat(status().safeToSwitchOff()).as("silence proves nothing").isEmpty();

    stage.group.hosts("a").forEach(Machine::start);
    chronicler.start();
    for (int seconds = 0; status().safeToSwitchOff().isEmpty(); seconds++) {
      assertThat(seconds).isLessThan(60);
      stage.run(1);
    }
    stage.group.hosts("a").forEach(Machine::powerOff);
    assertThat(told(chronicler)).containsExactly("CREATE", "last", "at the heir");
    assertThat(chronicler.gaps("a")).hasSize(1);
    assertThat(status().safeToSwitchOff()).containsExactly("a");
  }

  @Test
  void norIfHistoryBeganWhileItWasHandingOver() {
    Hold hold = stage.holdDeaf("a", RACK, "ann");
    stage.retire("b", "a", "b");
    stage.run(3);
    stage.group.change(
        "b", new ConfigChange.ApplyClasses(List.of(SimGroup.INVENTORY.withHistory())));
    stage.run(2);
    assertThat(stage.raw("a", Stage.write(hold, 1, "last")).hasFailure()).isFalse();
    stage.run(120);
    assertThat(status().safeToSwitchOff()).isEmpty();
    assertThat(status().unarchived()).containsExactly("a");
  }

  private GroupStatus status() {
    return stage.await(stage.group.node("b").group().operator().status());
  }

  @Test
  void anotherArchiveIsRefused() {
    archive(SimGroup.INVENTORY);
    var pull = FeedPull.newBuilder().setClassName(RACK).setArchive(2).setParts(1).build();
    assertThatThrownBy(
            () -> stage.group.hosts("a").forEach(host -> host.get().objects().feeds().pull(pull)))
        .hasMessageContaining("--take-over");
  }

  @Test
  void aFenceThatAnImportRaisesOnAnObjectIsInTheFeed() {
    Chronicler chronicler = archive(SimGroup.INVENTORY);
    stage.put("a", RACK, "ann", "sword");

    Envelope fenced = importFence();

    assertThat(told(chronicler)).containsExactly("CREATE", "sword", "sword");
    assertThat(chronicler.changes().getLast().getEnvelope()).isEqualTo(fenced.toByteString());
  }

  @Test
  void soIsOneOnADeletedName() {
    Chronicler chronicler = archive(SimGroup.INVENTORY);

    Envelope fenced = importFence();

    assertThat(told(chronicler)).hasSize(1);
    assertThat(chronicler.changes().getLast().getEnvelope()).isEqualTo(fenced.toByteString());
    assertThat(chronicler.changes().getLast().getStamp().getEntry().getDeleted()).isTrue();
  }

  @Test
  void suchANameStillGivesWayToItsObjectInAnotherHome() {
    Chronicler chronicler = archive(SimGroup.INVENTORY);
    importFence();
    var sword = new Wrapped(Envelope.getDefaultInstance(), ByteString.copyFromUtf8("sword"));
    var line = new Importer.Line("ann", sword, 1, "b");

    stage.await(stage.group.node("a").objects().importer().load(RACK, List.of(line), false));

    assertThat(told(chronicler)).containsExactly("", "IMPORT");
    assertThat(stage.shown("c", RACK, "ann")).isEqualTo("sword");
  }

  private Envelope importFence() {
    Envelope fenced = Envelope.newBuilder().setPostsAfterMs(9).build();
    var deleted = new Importer.Line("ann", new Wrapped(fenced, ByteString.EMPTY), 1, null);
    stage.await(stage.group.node("a").objects().importer().loadDeleted(RACK, List.of(deleted)));
    return fenced;
  }

  @Test
  void anErasureDoesNotWaitForALetterToAFullInbox() {
    stage.put("b", RACK, "bob", "");
    String body = "x".repeat(Limits.LETTER_BYTES);
    var story = new Exchanges(stage);
    long now = stage.world.wallMillis();
    IntStream.range(0, 15)
        .forEach(
            i ->
                stage.await(
                    stage
                        .client("b")
                        .post(RACK, "bob", "k" + i, now, ByteString.copyFromUtf8(body))));
    Holding ann = story.holding("a", RACK, "ann", body);
    stage.await(story.give("a", ann, "bob"));
    stage.await(stage.client("a").release(ann));
    stage.run(40);
    Hold.Builder hold = stage.holdPastTheLibrary("a", RACK, "ann").toBuilder().setDiscard(true);
    assertThat(stage.raw("a", Request.newBuilder().setDelete(hold)).hasFailure()).isTrue();
    assertThat(
            stage
                .raw("a", Request.newBuilder().setDelete(hold.setErase(true)))
                .getFailure()
                .getMessage())
        .isEmpty();
    assertThat(stage.shown("c", RACK, "ann")).isEqualTo("NOT_FOUND");
  }

  @Test
  void noRestoreBringsAnErasedObjectBackButALaterOneOfItsNameIsRestored() {
    stage.put("a", RACK, "ann", "secret");
    Keeper.Backup before = keeper().backup();
    Hold hold = stage.holdPastTheLibrary("b", RACK, "ann");
    stage.raw("b", Request.newBuilder().setDelete(hold.toBuilder().setErase(true)));
    keeper().restore(before);
    assertThat(stage.shown("a", RACK, "ann")).isEqualTo("NOT_FOUND");

    stage.put("c", RACK, "ann", "new");
    Keeper.Backup after = keeper().backup();
    keeper().restore(before);
    assertThat(stage.shown("a", RACK, "ann")).isEqualTo("NOT_FOUND");
    keeper().restore(after);
    assertThat(stage.shown("a", RACK, "ann")).isEqualTo("new");
  }
}
