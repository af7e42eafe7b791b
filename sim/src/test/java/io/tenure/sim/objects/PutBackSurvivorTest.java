package io.tenure.sim.objects;

import static io.tenure.core.controller.RecoveryOption.GATHER;
import static io.tenure.core.controller.RecoveryOption.SWITCHED_OFF;
import static io.tenure.core.controller.RecoveryOption.UNCHANGED;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.Terms;
import io.tenure.core.wire.CopyRequest;
import io.tenure.core.wire.RelayedPacket;
import io.tenure.protocol.Ids;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk;
import io.tenure.sim.world.SimNetwork;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The only disk that is left of a shard has been put back. */
class PutBackSurvivorTest {
  private static final int INVENTORY = 2;

  @Test
  void theMachinesMemoryOverrulesAWrongUnchanged() {
    var stage = Stage.of("a");
    Machine<Node> survivor = stage.group.host("a/h3");
    List<Machine<Node>> lost = stage.group.hosts("a").subList(0, 2);
    stage.put("a", "inventory", "p", "old");
    stage.run(2);
    SimDisk.Snapshot image = survivor.disk().snapshot();
    stage.put("a", "inventory", "p", "new");
    lost.forEach(Machine::powerOff);
    lost.forEach(host -> host.disk().wipe());
    survivor.kill();
    survivor.disk().restore(image);
    survivor.start();
    stage.run(3);

    stage.await(
        stage.group.persist(
            () ->
                survivor
                    .get()
                    .controller()
                    .recover(List.of("h1", "h2"), true, SWITCHED_OFF, UNCHANGED)));
    lost.forEach(Machine::start);
    stage.killClient("a");
    stage.run(40);

    assertThat(stage.shown("a", "inventory", "p")).isEqualTo("UNAVAILABLE");
    stage.await(stage.group.node("a").aftermath().questions().keepOlder("test"));
    stage.run(20);
    assertThat(stage.shown("a", "inventory", "p")).isEqualTo("old");
  }

  @ParameterizedTest
  @EnumSource(names = {"ROLLED_BACK", "COPIED_BACK"})
  void aGatheringDoesNotBelieveADiskThatRejoinedAndWasNotYetRefilled(Fault fault) {
    assertThat(gatherFromADiskThatWas(fault)).isEqualTo("UNAVAILABLE");
  }

  @Test
  void aGatheringBelievesADiskThatOnlyRebooted() {
    assertThat(gatherFromADiskThatWas(Fault.REBOOTED)).isEqualTo("new");
  }

  @Test
  @ExpectedToFail(
      value = "gather-believes-rollback: nothing on the host shows the rollback",
      withExceptions = AssertionError.class)
  void aGatheringDoesNotBelieveADiskThatWasRolledBackWithAReboot() {
    assertThat(gatherFromADiskThatWas(Fault.ROLLED_BACK_AND_REBOOTED)).isNotEqualTo("old");
  }

  enum Fault {
    REBOOTED,
    ROLLED_BACK,
    COPIED_BACK,
    ROLLED_BACK_AND_REBOOTED
  }

  /** The shard's other two disks are lost after that one has its lease, and before any repair. */
  private static String gatherFromADiskThatWas(Fault fault) {
    var stage = new Stage(5, List.of("a"));
    stage.put("a", "inventory", "p", "old");
    stage.run(2);
    var shard = new ShardId(INVENTORY, Ids.shard(Ids.hash("p"), 2));
    List<Machine<Node>> members =
        Terms.hosts(stage.group.node("a").shards().map().state(shard).getOpen()).stream()
            .map(name -> stage.group.host("a/" + name))
            .toList();
    Machine<Node> survivor = members.getLast();
    SimDisk.Snapshot image = survivor.disk().snapshot();
    stage.put("a", "inventory", "p", "new");
    stage.run(2);
    SimNetwork.Fault noRepair =
        stage
            .world
            .network()
            .drop(
                flight ->
                    flight.body() instanceof CopyRequest || flight.body() instanceof RelayedPacket);
    switch (fault) {
      case REBOOTED -> survivor.powerOff();
      case ROLLED_BACK -> {
        survivor.kill();
        survivor.disk().restore(image);
      }
      case COPIED_BACK -> {
        survivor.powerOff();
        survivor.disk().copyBack(image);
      }
      case ROLLED_BACK_AND_REBOOTED -> {
        survivor.powerOff();
        survivor.disk().restore(image);
      }
    }
    survivor.start();
    stage.run(10);
    for (Machine<Node> lost : members.subList(0, 2)) {
      lost.powerOff();
      lost.disk().wipe();
    }
    stage.run(10);
    members.subList(0, 2).forEach(Machine::start);
    noRepair.heal();
    stage.run(30);

    stage.await(
        stage.group.persist(() -> survivor.get().controller().recover(List.of(), false, GATHER)));
    stage.killClient("a");
    stage.run(40);
    return stage.shown("a", "inventory", "p");
  }
}
