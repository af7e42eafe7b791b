package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.core.Node;
import io.tenure.core.config.change.Change;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.wire.ShardBatch;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.world.Machine;
import java.util.List;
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
  @ExpectedToFail(
      value = "rebuild-waits-for-small-heir: nobody answers for the seat that it inherited",
      withExceptions = AssertionError.class)
  void norDoesOneWhoseClusterHasInheritedASeat() {
    addClassThatOnlyACanPlace();
    stage.put("a", "mail", "p", "letter");
    stage.retire("a", "c", "b");
    stage.run(30);
    rebuild("a");

    assertThat(stage.shown("a", "mail", "p")).isEqualTo("letter");
  }

  @Test
  @ExpectedToFail(
      value = "rebuild-waits-for-small-heir: it may have forgotten a term",
      withExceptions = AssertionError.class)
  void norOneWhoseClusterWasRebuiltItself() {
    addClassThatOnlyACanPlace();
    stage.put("a", "mail", "p", "letter");
    rebuild("b");
    rebuild("a");

    assertThat(stage.shown("a", "mail", "p")).isEqualTo("letter");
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
