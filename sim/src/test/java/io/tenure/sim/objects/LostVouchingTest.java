package io.tenure.sim.objects;

import static io.tenure.core.controller.RecoveryOption.SWITCHED_OFF;
import static io.tenure.core.controller.RecoveryOption.UNCHANGED;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.Terms;
import io.tenure.core.wire.ShardBatch;
import io.tenure.protocol.Ids;
import io.tenure.sim.store.LastWrite;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A cluster loses power just after a save, and only one backup survives. Its last write was the
 * word that vouched for that save.
 */
class LostVouchingTest {
  private static final int INVENTORY = 2;

  private final Stage stage = Stage.of("a", "b");
  private final Machine<Node> survivor = aBackup();
  private final LastWrite word = new LastWrite(survivor.disk());

  @ParameterizedTest
  @CsvSource({"GARBLED, false", "ZEROED, false", "GARBLED, true"})
  void theSaveOutlivesDamageToThatWriteAndItsMark(SimDisk.Spoiling how, boolean restartsTwice) {
    saveAndLosePower();
    word.spoil(how);
    word.spoilMark();
    if (restartsTwice) {
      survivor.start();
      stage.run(5);
      survivor.powerOff();
    }
    rebuild();

    assertThat(stage.shown("a", "inventory", "p")).isEqualTo("UNAVAILABLE");
    assertThat(stage.get("a", "escrow", "p")).isEqualTo("untouched");
    stage.group.change(
        "a", new ConfigChange.KeepOlder("a", survivor.get().controller().clusterId()));
    assertThat(stage.get("a", "inventory", "p")).isEqualTo("new");
    stage.group.check();
  }

  @Test
  void damageToTheWriteAloneNeedsNoOperator() {
    saveAndLosePower();
    word.spoil(SimDisk.Spoiling.GARBLED);
    rebuild();

    assertThat(stage.shown("a", "inventory", "p")).isEqualTo("new");
  }

  @Test
  void norDoesDamageToTheMarkAlone() {
    saveAndLosePower();
    word.spoilMark();
    rebuild();

    assertThat(stage.shown("a", "inventory", "p")).isEqualTo("new");
  }

  private Machine<Node> aBackup() {
    var shard = new ShardId(INVENTORY, Ids.shard(Ids.hash("p"), 2));
    var state = Objects.requireNonNull(stage.group.node("a").shards().map().state(shard));
    return stage.group.host("a/" + Terms.hosts(state.getOpen()).getLast());
  }

  private void saveAndLosePower() {
    stage.put("a", "escrow", "p", "untouched");
    stage.put("a", "inventory", "p", "old");
    Holding held = stage.hold("a", "inventory", "p");
    stage.run(5);
    stage
        .world
        .network()
        .watch(
            flight -> {
              if (flight.to().equals(survivor)
                  && flight.body() instanceof ShardBatch batch
                  && batch.getRunsList().stream().anyMatch(run -> run.getUnvouchedFrom() > 0)) {
                word.comesNext();
              }
            });
    stage.await(stage.client("a").write(held, "new"));
    stage.group.hosts("a").forEach(Machine::powerOff);
  }

  private void rebuild() {
    var lost = stage.group.hosts("a").stream().filter(host -> !host.equals(survivor)).toList();
    lost.forEach(host -> host.disk().wipe());
    survivor.start();
    stage.run(3);
    List<String> names = lost.stream().map(Machine::name).toList();
    stage.await(
        stage.group.persist(
            () -> survivor.get().controller().recover(names, true, SWITCHED_OFF, UNCHANGED)));
    lost.forEach(Machine::start);
    stage.killClient("a");
    stage.run(40);
  }
}
