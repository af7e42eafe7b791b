package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tenure.client.Claim;
import io.tenure.core.Node;
import io.tenure.core.config.change.Change;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.shard.Terms;
import io.tenure.core.wire.ShardBatch;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.group.Keeper;
import io.tenure.sim.world.Machine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Cluster a is rebuilt beside one that has no hosts for a class. */
class UnopenedShardTest {
  private final Stage stage = Stage.of("a", "b", "c");

  @AfterEach
  void noPromiseIsBroken() {
    stage.group.check();
  }

  @Test
  void aShardThatNeverOpenedHoldsNothingUp() {
    addClassThatOnlyACanPlace();
    stage.put("a", "mail", "p", "letter");
    rebuild("a");

    assertThat(stage.get("a", "mail", "p")).isEqualTo("letter");
    stage.put("a", "mail", "fresh", "card");
    stage.awaitHandover("a");
  }

  @Test
  void norDoesOneWhoseClusterHasInheritedASeat() {
    addClassThatOnlyACanPlace();
    stage.put("a", "mail", "p", "letter");
    stage.retire("a", "c", "b");
    stage.run(30);
    rebuild("a");

    assertThat(stage.shown("a", "mail", "p")).isEqualTo("letter");
  }

  @Test
  void norOneWhoseClusterWasRebuiltItself() {
    addClassThatOnlyACanPlace();
    stage.put("a", "mail", "p", "letter");
    rebuild("b");
    rebuild("a");

    assertThat(stage.shown("a", "mail", "p")).isEqualTo("letter");
  }

  @Test
  void itStopsNoBackupAndNoRetirement() {
    addClassThatOnlyACanPlace();
    stage.put("a", "mail", "p", "letter");
    assertThat(backup()).containsExactly("p");

    stage.retire("a", "b", "a");
    stage.awaitHandover("a");
    assertThat(backup()).containsExactly("p");
  }

  @Test
  void norDoesAClusterOfOneHost() {
    var small = new Stage(List.of("a", "b"));
    small.put("a", "inventory", "p", "sword");
    Machine<Node> lone = small.group.addHost("d", Map.of("rack", "r1"));
    lone.start();
    small.run(1);
    small.await(small.group.persist(() -> lone.get().controller().init(2)));
    small.run(10);
    small.group.change("a", new Change.Add(List.of("d")));
    small.awaitHandover("a");
    assertThat(backup(small)).containsExactly("p");

    small.retire("a", "d", "b");
    small.awaitHandover("a");
    assertThat(backup(small)).containsExactly("p");
    small.group.check();
  }

  @Test
  void itTakesNoObjectUntilItsRulesAreMet() {
    addClassThatOnlyACanPlace();
    stage.put("a", "mail", "p", "letter");
    assertThat(stage.shown("b", "mail", "p")).isEqualTo("RULES_UNMET");

    for (String rack : List.of("r1", "r2", "r3")) {
      stage.group.addHost("b", Map.of("rack", rack, "disk", "ssd")).start();
    }
    stage.run(60);

    assertThat(stage.get("b", "mail", "p")).isEqualTo("letter");
    assertThat(stage.group.node("b").shards().map().states())
        .filteredOn(state -> state.getPlacement().getTable() == 3)
        .isNotEmpty()
        .allSatisfy(
            state -> assertThat(Terms.hosts(state.getOpen())).containsOnly("h4", "h5", "h6"));
  }

  @Test
  void itKeepsNoHostFromStopping() {
    stage.group.addHost("b", Map.of("rack", "spare")).start();
    addClassThatOnlyACanPlace();
    stage.run(60);

    for (Machine<Node> host : stage.group.hosts("b")) {
      assertThat(stage.await(host.get().layout().safeToStop(host.name())).reasons()).isEmpty();
    }
  }

  @Test
  @ExpectedToFail(
      value = "small-cluster-stops-restore: it is asked whether it can save",
      withExceptions = AssertionError.class)
  void itHoldsNoRestoreUp() {
    addClassThatOnlyACanPlace();
    stage.put("a", "mail", "p", "letter");
    var keeper = new Keeper(stage.group, () -> stage.group.hosts("a").getFirst(), Keeper.PATIENCE);
    Keeper.Backup backup = keeper.backup();

    assertThat(catchThrowable(() -> keeper.restore(backup))).isNull();
  }

  private List<String> backup() {
    return backup(stage);
  }

  private static List<String> backup(Stage of) {
    var keeper = new Keeper(of.group, () -> of.group.hosts("a").getFirst(), Keeper.PATIENCE);
    return keeper.backup().objects().keySet().stream().map(Keeper.Name::id).toList();
  }

  @Test
  void oneThatHasBeenOpenIsAwaited() {
    stage.put("a", "inventory", "p", "old");
    stage.group.host("a/h3").powerOff();
    stage.put("b", "inventory", "p", "new");
    stage.world.network().drop(f -> f.body() instanceof ShardBatch && f.to().cluster().equals("b"));
    stage.group.hosts("b").forEach(Machine::powerOff);
    stage.group.hosts("b").forEach(Machine::start);
    stage.run(10);
    rebuild("a");

    assertThat(stage.refusal(stage.client("a").activate("inventory", "p", Claim.FAIL)))
        .isIn(ErrorCode.UNAVAILABLE, ErrorCode.UNKNOWN);
  }

  private void addClassThatOnlyACanPlace() {
    for (Machine<Node> host : stage.group.hosts("a")) {
      host.kill();
      stage.group.tags(host).put("disk", "ssd");
      host.start();
      stage.run(10);
    }
    var mail = new ClassSpec("mail", 3, false, List.of("at most 1 per rack", "disk = ssd"));
    stage.group.change("a", new Change.ApplyClasses(List.of(mail)));
    stage.run(10);
  }

  private void rebuild(String cluster) {
    Machine<Node> survivor = stage.group.host(cluster + "/h3");
    List<Machine<Node>> lost = stage.group.hosts(cluster).subList(0, 2);
    stage.group.hosts(cluster).forEach(Machine::powerOff);
    lost.forEach(host -> host.disk().wipe());
    survivor.start();
    stage.run(3);
    stage.await(
        stage.group.persist(() -> survivor.get().controller().recover(List.of("h1", "h2"), true)));
    lost.forEach(Machine::start);
    stage.killClient(cluster);
    stage.client(cluster);
    stage.run(40);
  }
}
