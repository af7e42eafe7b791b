package io.tenure.sim.objects;

import static io.tenure.core.controller.RecoveryOption.SWITCHED_OFF;
import static io.tenure.core.controller.RecoveryOption.UNCHANGED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.sim.group.Keeper;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Objects are on their way to a cluster that is then rebuilt, and whose older copies are kept. */
class KeptArrivalTest {
  private final Stage stage = new Stage(4, List.of("a", "b", "c"));
  private final List<String> ids = IntStream.range(0, 4).mapToObj(n -> "p" + n).toList();

  @Test
  void theStateThatItsSenderStillHasIsKeptToo() {
    rebuildWhileTheyTravel();

    assertThat(ids).map(id -> stage.shown("b", "inventory", id)).doesNotContain("LOST");
  }

  @Test
  void aCarriedStateTakesAPostWithNoClaim() {
    rebuildWhileTheyTravel().heal();
    stage.run(Forgetting.OWNERS_STOP_SECONDS);

    for (String id : ids) {
      ByteString gift = ByteString.copyFromUtf8("gift");
      stage.await(stage.client("c").post("inventory", id, "key", stage.world.wallMillis(), gift));
    }

    for (String id : ids) {
      Holding held = stage.hold("c", "inventory", id);
      assertThat(Stage.text(held)).isEqualTo("sword");
      assertThat(stage.await(stage.client("c").inbox(held)).getLettersList()).hasSize(1);
    }
  }

  @Test
  void aBackupBeforeTheirFirstClaimHasThem() {
    rebuildWhileTheyTravel();
    Keeper.Backup backup = backup();

    assertThat(ids).map(id -> stage.shown("b", "inventory", id)).containsOnly("sword");
    assertThat(backup.objects().keySet())
        .as("saved, while these are absent: %s", backup.absences())
        .map(Keeper.Name::id)
        .containsAll(ids);
    assertThat(backup.absences()).isEmpty();
  }

  @Test
  void butNotWhatTheSenderStillHasOfOneThatWentOn() {
    ids.forEach(id -> stage.put("b", "inventory", id, "sword"));
    stage.drop(ClusterRequest.KindCase.RECEIVED, (from, to) -> to.equals("b"));
    ids.forEach(id -> stage.get("a", "inventory", id));
    ids.forEach(id -> stage.put("c", "inventory", id, "shield"));
    rebuildAndKeepOlder(survivor(), () -> {});

    assertThat(backup().objects().values())
        .map(saved -> saved.getState().toStringUtf8())
        .hasSameSizeAs(ids)
        .containsOnly("shield");
  }

  @Test
  void aCopyThatMissedItsObjectsLeavingAndReturnIsKeptAsTheNewestLeft() {
    ids.forEach(id -> stage.put("a", "inventory", id, "stick"));
    Machine<Node> away = survivor();
    stage.run(2);
    away.kill();
    stage.run(20);
    ids.forEach(id -> stage.put("b", "inventory", id, "sword"));
    ids.forEach(id -> stage.get("a", "inventory", id));
    stage.run(2);

    rebuildAndKeepOlder(
        away,
        () -> {
          away.start();
          stage.run(3);
        });

    stage.run(Forgetting.OWNERS_STOP_SECONDS);
    assertThat(ids).map(id -> stage.shown("b", "inventory", id)).containsOnly("stick");
    assertThat(ids).map(id -> stage.shown("a", "inventory", id)).containsOnly("OWNED");
  }

  @Test
  void afterALaterAbandonmentACarriedStateWaitsForTheWordAgain() {
    rebuildWhileTheyTravel();
    giveUpWhatIsNotKept();
    assertThat(notes()).noneMatch(note -> note.contains("inventory objects"));

    abandonAThirdCluster();

    assertThat(ids).map(id -> stage.shown("b", "inventory", id)).containsOnly("UNAVAILABLE");
    assertThat(notes())
        .anyMatch(
            note ->
                note.contains("inventory objects")
                    && note.endsWith("--keep-older` at a host of a"));
    keepOlder();
    assertThat(notes()).noneMatch(note -> note.contains("inventory objects"));
    assertThat(ids).map(id -> stage.shown("b", "inventory", id)).containsOnly("sword");
  }

  @Test
  void aBackupDoesNotCallACarriedStateLostWhileItWaitsForTheWord() {
    rebuildWhileTheyTravel();
    giveUpWhatIsNotKept();
    abandonAThirdCluster();

    assertThatThrownBy(this::backUpAtB).hasMessageContaining("--keep-older");

    keepOlder();
    assertThat(backUpAtB().objects().keySet()).map(Keeper.Name::id).containsAll(ids);
  }

  private void abandonAThirdCluster() {
    stage.darken("c");
    stage.retire("b", "c", "b");
    stage.abandon("b", "c");
    stage.run(Forgetting.OWNERS_STOP_SECONDS);
  }

  private List<String> notes() {
    return stage.await(stage.group.node("b").group().operator().status()).clusters().stream()
        .flatMap(cluster -> cluster.notes().stream())
        .toList();
  }

  private Machine<Node> survivor() {
    return stage.group.host("a/" + stage.group.node("a").roster().voters().getFirst());
  }

  private Keeper.Backup backup() {
    giveUpWhatIsNotKept();
    return backUpAtB();
  }

  /** No backup is taken, and no handover ends, while the escrow's shards are lost. */
  private void giveUpWhatIsNotKept() {
    stage.await(stage.group.node("a").giveUps().giveUp(null, "", "test", false));
    stage.run(Forgetting.OWNERS_STOP_SECONDS);
    stage.awaitHandover("a");
  }

  private Keeper.Backup backUpAtB() {
    return new Keeper(stage.group, () -> stage.group.hosts("b").getFirst(), Keeper.PATIENCE)
        .backup();
  }

  /** Gives what keeps their moves from being ended by anything but a claim. */
  private SimNetwork.Fault rebuildWhileTheyTravel() {
    SimNetwork.Fault uncollected = stage.drop(ClusterRequest.KindCase.COLLECT_FROM, (_, _) -> true);
    ids.forEach(id -> stage.put("b", "inventory", id, "sword"));
    SimNetwork.Fault unheard =
        stage.world.network().cutOneWay(stage.group.hosts("b"), stage.group.hosts("a"));
    ids.forEach(id -> stage.client("a").activate("inventory", id, Claim.FAIL));
    stage.run(2);
    rebuildAndKeepOlder(survivor(), unheard::heal);
    return uncollected;
  }

  private void rebuildAndKeepOlder(Machine<Node> survivor, Runnable heal) {
    stage.killClient("a");
    var lost = stage.group.hosts("a").stream().filter(host -> !host.equals(survivor)).toList();
    lost.forEach(Machine::powerOff);
    lost.forEach(host -> host.disk().wipe());
    stage.run(20);
    heal.run();
    var controller = survivor.get().controller();
    stage.await(
        controller.recover(
            lost.stream().map(Machine::name).toList(), true, SWITCHED_OFF, UNCHANGED));
    lost.forEach(Machine::start);
    stage.run(40);
    keepOlder();
  }

  private void keepOlder() {
    long cluster = stage.group.node("a").controller().clusterId();
    stage.group.change("a", new ConfigChange.KeepOlder("a", cluster));
    stage.run(10);
  }
}
