package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.config.change.Change;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.rpc.Async;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A rebuild judges by the tags, rules and history that its survivor has, and those may be old. */
class UnknownToTheSurvivorTest {
  @Test
  @ExpectedToFail(
      value = "rebuild-forgets-retag: the lost hosts are judged by the racks that they once had",
      withExceptions = AssertionError.class)
  void aHostThatChangedItsRack() {
    var stage = Stage.of("a", "b", "c");
    Machine<Node> survivor = stage.group.host("a/h3");
    Machine<Node> fourth = stage.group.addHost("a", Map.of("rack", "r1"));
    fourth.start();
    stage.run(30);
    stage.put("a", "inventory", "p", "old");
    survivor.powerOff();
    fourth.kill();
    stage.group.tags(fourth).put("rack", "r4");
    fourth.start();
    stage.run(30);
    stage.put("a", "inventory", "p", "new");

    rebuildFrom(stage, survivor);

    assertThat(shown(stage)).isIn("new", "LOST", "UNAVAILABLE");
  }

  @Test
  @ExpectedToFail(
      value = "rebuild-forgets-class-change: a lone cluster's survivor knows only the old rules",
      withExceptions = AssertionError.class)
  void aClassThatWasGivenFewerReplicas() {
    var stage = Stage.of("a");
    Machine<Node> survivor = stage.group.host("a/h3");
    stage.put("a", "inventory", "p", "old");
    survivor.powerOff();
    stage.run(10);
    stage.group.change(
        "a", new Change.ApplyClasses(List.of(new ClassSpec("inventory", 2, false, List.of()))));
    stage.run(10);
    stage.put("a", "inventory", "p", "new");

    rebuildFrom(stage, survivor);

    assertThat(shown(stage)).isIn("new", "LOST", "UNAVAILABLE");
  }

  @Test
  @ExpectedToFail(
      value = "rebuild-from-lost-disk: a disk that an earlier rebuild gave up is believed",
      withExceptions = AssertionError.class)
  void anEarlierRebuild() {
    var stage = Stage.of("a", "b", "c");
    Machine<Node> lost = stage.group.host("a/h1");
    stage.put("a", "inventory", "p", "old");
    lost.powerOff();
    SimDisk.Snapshot firstDisk = lost.disk().snapshot();
    rebuildFrom(stage, stage.group.host("a/h3"));
    stage.put("a", "inventory", "p", "new");
    stage.awaitHandover("a");

    lost.powerOff();
    lost.disk().restore(firstDisk);
    rebuildFrom(stage, lost);

    assertThat(shown(stage)).isIn("new", "LOST", "UNAVAILABLE");
  }

  @Test
  @ExpectedToFail(
      value = "rebuild-waits-for-dead-cluster: it waits for every joined cluster's word for ever",
      withExceptions = AssertionError.class)
  void whatADeadClusterVoted() {
    var stage = Stage.of("a", "b", "c");
    stage.put("a", "inventory", "p", "new");
    stage.group.site("c").forEach(Machine::powerOff);

    rebuildFrom(stage, stage.group.host("a/h3"));
    stage.run(60);

    assertThat(stage.group.node("b").group().active()).isTrue();
  }

  /** Destroys the other hosts, and starts empty ones in their place. */
  private static void rebuildFrom(Stage stage, Machine<Node> survivor) {
    var others = stage.group.hosts("a").stream().filter(host -> !host.equals(survivor)).toList();
    survivor.powerOff();
    for (Machine<Node> host : others) {
      host.powerOff();
      host.disk().wipe();
    }
    survivor.start();
    stage.run(3);
    List<String> lost = others.stream().map(Machine::name).toList();
    stage.await(stage.group.persist(() -> survivor.get().controller().recover(lost, true)));
    others.forEach(Machine::start);
    stage.killClient("a");
    stage.run(40);
  }

  /** The state that a claim is granted, or the code of its refusal. */
  private static String shown(Stage stage) {
    Async<Holding> claim = stage.client("a").activate("inventory", "p", Claim.FAIL);
    return stage.await(
        claim.handle(
            held -> Async.of(Stage.text(held)), refusal -> Async.of(refusal.code().name())));
  }
}
