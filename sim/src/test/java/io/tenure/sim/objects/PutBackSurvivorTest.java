package io.tenure.sim.objects;

import static io.tenure.core.controller.RecoveryOption.GATHER;
import static io.tenure.core.controller.RecoveryOption.SWITCHED_OFF;
import static io.tenure.core.controller.RecoveryOption.UNCHANGED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The only disk that is left of a shard has been put back. */
class PutBackSurvivorTest {
  private static final int INVENTORY = 2;
  private static final List<String> NO_SUBSTITUTE = List.of("host in (h1, h2, h3)");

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
  @EnumSource(names = {"ROLLED_BACK", "COPIED_BACK", "ROLLED_BACK_AND_REBOOTED"})
  void aGatheringDoesNotBelieveADiskThatRejoinedAndWasNotYetRefilled(Fault fault) {
    assertThat(gatherAfterRejoining(fault)).isEqualTo("UNAVAILABLE");
  }

  @Test
  void aGatheringBelievesADiskThatOnlyRebooted() {
    assertThat(gatherAfterRejoining(Fault.REBOOTED)).isEqualTo("new");
  }

  @ParameterizedTest
  @CsvSource({"REBOOTED, new", "ROLLED_BACK_AND_REBOOTED, UNAVAILABLE"})
  void aSubstituteIsFilledOnlyFromADiskThatHasAllOfItsTerm(Fault fault, String shown) {
    var story = new Story(7, List.of());
    story.saveAfterASnapshot();
    story.withholdRepair();
    story.strike(fault);
    story.stage.run(20);
    story.loseTheOthers();

    assertThat(story.gather()).isEqualTo(shown);
  }

  @ParameterizedTest
  @CsvSource({"REBOOTED, new, new", "ROLLED_BACK_AND_REBOOTED, UNAVAILABLE, old"})
  void aDiskThatHadNoSubstituteLeadsOnlyWithAllOfItsTermOrTheOperatorsWord(
      Fault fault, String shown, String kept) {
    var story = new Story(7, NO_SUBSTITUTE);
    story.saveAfterASnapshot();
    story.strike(fault);
    story.stage.run(20);
    story.loseTheOthers();

    assertThat(story.gather()).isEqualTo(shown);
    if (!shown.equals(kept)) {
      Node node = story.stage.group.node("a");
      assertThat(node.shards().unavailable())
          .anyMatch(outage -> outage.reason().contains("--keep-older"));
      story.stage.await(node.aftermath().questions().keepOlder("test"));
      story.stage.run(40);
      assertThat(story.stage.shown("a", "inventory", "p")).isEqualTo(kept);
    }
  }

  @Test
  void aSnapshotThatHasARecordButNotItsVouchKeepsTheRecord() {
    var story = new Story(7, NO_SUBSTITUTE);
    Holding held = story.stage.hold("a", "inventory", "p");
    story.stage.run(2);
    SimDisk disk = story.survivor.disk();
    disk.watch(
        bytes -> {
          if (ByteString.copyFrom(bytes).toStringUtf8().contains("the new state")) {
            disk.onNextWrite(() -> story.image = disk.snapshot());
          }
        });
    story.stage.await(story.stage.client("a").write(held, "the new state"));
    story.strike(Fault.ROLLED_BACK_AND_REBOOTED);
    story.stage.run(20);
    story.loseTheOthers();

    assertThat(story.gather()).isEqualTo("the new state");
  }

  enum Fault {
    REBOOTED,
    ROLLED_BACK,
    COPIED_BACK,
    ROLLED_BACK_AND_REBOOTED
  }

  /** The shard's other two disks are lost after that one has its lease, and before any repair. */
  private static String gatherAfterRejoining(Fault fault) {
    var story = new Story(5, List.of());
    story.saveAfterASnapshot();
    story.withholdRepair();
    story.strike(fault);
    story.survivor.start();
    story.stage.run(10);
    story.loseTheOthers();
    return story.gather();
  }

  /** The cluster has so many racks that its controller outlives the shard's disks. */
  private static final class Story {
    final Stage stage;
    final List<Machine<Node>> members;
    final Machine<Node> survivor;
    SimDisk.Snapshot image;
    private Runnable allowRepair = () -> {};

    Story(int racks, List<String> rules) {
      stage = new Stage(racks, List.of("a"));
      if (!rules.isEmpty()) {
        var inventory = new ClassSpec("inventory", 3, false, rules);
        stage.group.change("a", new ConfigChange.ApplyClasses(List.of(inventory)));
        stage.run(20);
      }
      stage.put("a", "inventory", "p", "old");
      stage.run(2);
      var shard = new ShardId(INVENTORY, Ids.shard(Ids.hash("p"), 2));
      members =
          Terms.hosts(stage.group.node("a").shards().map().state(shard).getOpen()).stream()
              .map(name -> stage.group.host("a/" + name))
              .toList();
      survivor = members.getLast();
    }

    void saveAfterASnapshot() {
      image = survivor.disk().snapshot();
      stage.put("a", "inventory", "p", "new");
      stage.run(2);
    }

    void withholdRepair() {
      SimNetwork.Fault noRepair =
          stage
              .world
              .network()
              .drop(
                  flight ->
                      flight.body() instanceof CopyRequest
                          || flight.body() instanceof RelayedPacket);
      allowRepair = noRepair::heal;
    }

    void strike(Fault fault) {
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
    }

    void loseTheOthers() {
      for (Machine<Node> lost : members.subList(0, 2)) {
        lost.powerOff();
        lost.disk().wipe();
      }
      stage.run(10);
      members.stream().filter(host -> !host.running()).forEach(Machine::start);
      allowRepair.run();
      stage.run(30);
    }

    String gather() {
      stage.await(
          stage.group.persist(() -> survivor.get().controller().recover(List.of(), false, GATHER)));
      stage.killClient("a");
      stage.run(40);
      return stage.shown("a", "inventory", "p");
    }
  }
}
