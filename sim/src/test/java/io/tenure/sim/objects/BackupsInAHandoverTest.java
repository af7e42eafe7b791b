package io.tenure.sim.objects;

import static io.tenure.sim.objects.Forgetting.DIRECTORY;
import static io.tenure.sim.objects.Forgetting.INVENTORY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tenure.core.backup.Backups;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.config.change.DirectorySlots;
import io.tenure.core.directory.Directory;
import io.tenure.core.record.Key;
import io.tenure.core.record.ServedShard;
import io.tenure.core.shard.Change;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.ShardMark;
import io.tenure.protocol.Ids;
import io.tenure.sim.group.Keeper;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A group moves from cluster a to cluster b. What its backup lacks, a restore would delete. */
class BackupsInAHandoverTest {
  private static final Keeper.Name NAME =
      new Keeper.Name("inventory", Forgetting.idIn(INVENTORY, 0, "p"));

  private final Stage stage = new Stage(List.of("a"), "b");
  private final Forgetting forgetting = new Forgetting(stage);

  @Test
  void aLostNameIsRecordedThoughTheDirectoryHasYetToBeHandedOver() {
    loseTheName();
    SimNetwork.Fault stall =
        forgetting.drop(
            request ->
                request.getTable() == DIRECTORY
                    && request.getKindCase() != ClusterRequest.KindCase.PAGE);
    moveToB();
    stage.run(90);
    stage.world.after(Duration.ofSeconds(30), stall::heal);

    assertThat(keeper("b").backup().absences()).containsKey(NAME);
  }

  @Test
  void aBackupFailsIfTheDirectoryLeavesBeforeItIsRead() {
    loseTheName();
    keepObjectsFromTheDirectorysPrimaries();
    Keeper keeper = keeper("a");
    Backups.Taken cut = keeper.cut();
    moveToB();
    stage.awaitHandover("b");
    stage.run(60);
    assertThat(stage.records("a")).noneMatch(key -> key.kind() == Key.Kind.DIRECTORY);

    assertThatThrownBy(() -> assertThat(keeper.read(cut).absences()).containsKey(NAME))
        .hasMessageContaining("run this again");
    assertThat(keeper("b").backup().absences()).containsKey(NAME);
  }

  @Test
  void evenIfItsKeeperNoLongerKnowsWhetherItHasLetGo() {
    String id =
        IntStream.range(0, 100_000)
            .mapToObj(n -> Forgetting.idIn(INVENTORY, 0, n + "p"))
            .filter(each -> Ids.hash(Directory.name(INVENTORY, each)) % DirectorySlots.COUNT == 0)
            .findFirst()
            .orElseThrow();
    var inSlotZero = new Keeper.Name("inventory", id);
    lose(inSlotZero);
    keepObjectsFromTheDirectorysPrimaries();
    Keeper keeper = keeper("a");
    Backups.Taken cut = keeper.cut();
    moveToB();
    stage.awaitHandover("b");
    stage.run(60);
    // What a ruined pin is mended to, if a power cut has taken the news of the list's end.
    ShardMark mended =
        ShardMark.newBuilder()
            .setVersion(stage.group.configurations().latest().getVersion())
            .setMaybeClosedBelow(2)
            .build();
    stage.await(
        forgetting
            .primary("a", new ShardId(DIRECTORY, 0))
            .commit(new Change.Mark(ServedShard.seatMark(0).bytes(), mended.toByteString())));

    assertThatThrownBy(() -> assertThat(keeper.read(cut).absences()).containsKey(inSlotZero))
        .hasMessageContaining("run this again");
  }

  @Test
  void butItsEntriesStayUntilTheCutEnds() {
    loseTheName();
    assertACutOutlasts(
        () -> {
          moveToB();
          stage.awaitHandover("b");
          stage.run(60);
        });
    stage.run(60);

    assertThat(stage.records("a")).noneMatch(key -> key.kind() == Key.Kind.DIRECTORY);
  }

  @Test
  void aCutOutlastsAClustersBeingAdded() {
    stage.put("a", "inventory", NAME.id(), "sword");

    assertACutOutlasts(this::addB);
  }

  @Test
  void evenIfAClassHasHadALoss() {
    loseTheName();

    assertACutOutlasts(this::addB);
  }

  @Test
  void andTheNewClusterHasAllOfTheDirectory() {
    loseTheName();
    assertACutOutlasts(
        () -> {
          addB();
          stage.awaitHandover("b");
          stage.run(60);
        });
  }

  @Test
  void orAClusterIsRetired() {
    loseTheName();
    addB();
    stage.awaitHandover("b");
    assertACutOutlasts(() -> stage.retire("a", "b", "a"));
  }

  @Test
  @ExpectedToFail(
      value = "backup-fails-after-its-cut: after any new loss, no lost name is read",
      withExceptions = AssertionError.class)
  void orEntriesAreGivenUpThatAnotherClusterHas() {
    loseTheName();
    addB();
    stage.awaitHandover("b");
    assertACutOutlasts(() -> forgetting.giveUp("b", DIRECTORY, 0));
  }

  private void assertACutOutlasts(Runnable change) {
    Keeper keeper = keeper("a");
    Keeper.Backup before = keeper.backup();
    Backups.Taken cut = keeper.cut();
    change.run();

    var read = new ArrayList<Keeper.Backup>();
    assertThat(catchThrowable(() -> read.add(keeper.read(cut)))).isNull();
    assertThat(read.getFirst().objects()).isEqualTo(before.objects());
    assertThat(read.getFirst().absences()).isEqualTo(before.absences());
  }

  @Test
  void aNameIsSavedThoughItsHeirHasAFalseMark() {
    stage.put("a", "inventory", NAME.id(), "sword");
    forgetting.drop(
        request ->
            request.getTable() == INVENTORY
                && request.getPriority() == ClusterRequest.Priority.SWEEP
                && !request.hasGenerationAtCut());
    moveToB();
    stage.run(5);
    stage.await(
        forgetting
            .primary("b", new ShardId(INVENTORY, 0))
            .commit(
                new Change.Mark(
                    ServedShard.seatMark(1).bytes(),
                    ShardMark.newBuilder().setFinishedBelow(1).build().toByteString())));

    assertThat(keeper("b").backup().objects()).containsKey(NAME);
  }

  private void loseTheName() {
    lose(NAME);
  }

  private void lose(Keeper.Name name) {
    stage.put("a", "inventory", name.id(), "sword");
    forgetting.giveUp("a", INVENTORY, 0);
    stage.run(Forgetting.OWNERS_STOP_SECONDS);
    assertThat(keeper("a").backup().absences()).containsKey(name);
  }

  /** They then have no part of a cut, and hold no entry back for it. */
  private void keepObjectsFromTheDirectorysPrimaries() {
    String other =
        stage.group.hosts("a").stream()
            .map(Machine::get)
            .filter(
                node ->
                    node.loop().shards().primaries().stream()
                        .noneMatch(each -> each.shard().table() == DIRECTORY))
            .map(node -> node.ports().self().name())
            .findFirst()
            .orElseThrow();
    List<ClassSpec> classes =
        Stream.of(SimGroup.INVENTORY, SimGroup.ESCROW)
            .map(
                type ->
                    new ClassSpec(
                        type.name(), 1, type.survivesCluster(), List.of("host = " + other)))
            .toList();
    stage.group.change("a", new ConfigChange.ApplyClasses(classes));
    stage.run(20);
  }

  private void addB() {
    stage.group.change("a", new ConfigChange.Add(List.of("b")));
    stage.run(5);
  }

  private void moveToB() {
    addB();
    stage.retire("b", "a", "b");
  }

  private Keeper keeper(String cluster) {
    return new Keeper(stage.group, () -> stage.group.hosts(cluster).getFirst(), Keeper.PATIENCE);
  }
}
