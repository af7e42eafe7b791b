package io.tenure.sim.objects;

import static io.tenure.sim.objects.Forgetting.DIRECTORY;
import static io.tenure.sim.objects.Forgetting.INVENTORY;
import static io.tenure.sim.objects.Forgetting.OWNERS_STOP_SECONDS;
import static io.tenure.sim.objects.Forgetting.idIn;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.directory.Directory;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.DirectoryCall;
import io.tenure.core.wire.RestoreOutcome;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.world.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The directory, when its keepers are abandoned or give shards up. */
class GoneKeepersTest {
  @Test
  void eitherOfTwoKeepersHandsTheirSlotOver() {
    var stage = new Stage(List.of("a", "b"), "c");
    var forgetting = new Forgetting(stage);
    stage.put("a", "inventory", "old", "sword");
    var stalled = forgetting.stallSweeps();
    stage.group.change("a", new ConfigChange.Add(List.of("c")));
    stage.darken("b");

    stage.put("c", "inventory", "while dark", "bow");
    stalled.heal();
    stage.retire("a", "b", "a");
    stage.abandon("a", "b");

    assertHandedOver(stage, "a");
    stage.put("c", "inventory", "afterwards", "axe");
    assertThat(Stage.text(stage.hold("c", "inventory", "old"))).isEqualTo("sword");
    stage.group.check();
  }

  @Test
  void aSlotThatLostItsOnlyKeeperToAnAbandonmentIsWrittenOff() {
    var stage = new Stage(List.of("a"), "b", "c");
    var forgetting = new Forgetting(stage);
    stage.put("a", "inventory", "moved", "sword");
    stage.put("a", "inventory", "stayed", "bow");
    var stalled = forgetting.stallSweeps();
    stage.group.change("a", new ConfigChange.Add(List.of("b", "c")));
    stage.run(2);
    stage.get("b", "inventory", "moved");
    forgetting.lose("a", "b");
    stalled.heal();
    forgetting.drop(ClusterRequest::hasScout);

    assertHandedOver(stage, "b");
    assertThat(Stage.text(stage.hold("c", "inventory", "moved"))).isEqualTo("sword");
    assertThat(
            stage.refusal(stage.client("c").activate("inventory", "stayed", Claim.FAIL.orCreate())))
        .isEqualTo(ErrorCode.LOST);
    stage.await(
        stage.client("c").activate("inventory", "new", Claim.FAIL.orCreate().acceptingLoss()));
    stage.group.check();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void twoOfThreeKeepersGiveShardsUp(int secondShard) {
    var stage = Stage.of("a", "b", "c");
    var forgetting = new Forgetting(stage);
    String id = idIn(INVENTORY, 0, "p");
    stage.put("a", "inventory", id, "sword");
    var stalled = forgetting.stallSweeps();
    forgetting.giveUp("a", DIRECTORY, 0);
    forgetting.giveUp("b", DIRECTORY, secondShard);
    stalled.heal();
    forgetting.drop(ClusterRequest::hasScout);

    assertHandedOver(stage, "c");
    assertThat(Stage.text(stage.hold("b", "inventory", id))).isEqualTo("sword");
    stage.put("b", "inventory", idIn(INVENTORY, 0, "new"), "bow");
    stage.group.check();
  }

  @Test
  void anImportLeavesAnObjectAloneWhoseOnlyEntryWasLost() {
    var stage = Stage.of("a");
    String id = idIn(INVENTORY, 0, "p");
    stage.put("a", "inventory", id, "newer than the export");
    new Forgetting(stage).giveUp("a", DIRECTORY, 0);
    stage.awaitHandover("a");

    assertThat(stage.await(Imports.load(stage.group.node("a"), "inventory", List.of(id))))
        .containsExactly(RestoreOutcome.RESTORE_KEPT);
    assertThat(stage.get("a", "inventory", id)).isEqualTo("newer than the export");
  }

  @Test
  void theVoteOfOneOfTwoKeepersOutweighsTheOtherThatForgot() {
    var stage = Stage.of("a", "b");
    var forgetting = new Forgetting(stage);
    String id = idIn(INVENTORY, 0, "p");
    forgetting.drop(r -> r.getDirectory().getStep() == DirectoryCall.Step.LEARN);
    stage.put("a", "inventory", id, "sword");
    stage.run(10);
    // Nor does b get to settle its vote by itself.
    stage.drop(ClusterRequest.KindCase.DIRECTORY, (from, to) -> from.equals("b") && to.equals("a"));
    // The decision was learned only where it was made, so b's bare vote is all that is left.
    forgetting.giveUp("a", DIRECTORY, 0);

    assertThat(
            stage
                .await(
                    stage
                        .group
                        .node("a")
                        .objects()
                        .directory()
                        .resolve(Directory.name(INVENTORY, id), 3))
                .getFirstHome())
        .isEqualTo(stage.group.configurations().latest().getSeats(0).getId());
  }

  @Test
  void aNameThatBothKeepersForgotKeepsItsHome() {
    var stage = Stage.of("a", "b");
    var forgetting = new Forgetting(stage);
    String id = idIn(INVENTORY, 0, "p");
    stage.put("a", "inventory", id, "sword");
    var stalled = forgetting.stallSweeps();
    forgetting.giveUp("b", DIRECTORY, 0);
    forgetting.giveUp("a", DIRECTORY, 0);
    // The sweep that a had begun has the entry in memory.
    stage.group.hosts("a").forEach(Machine::kill);
    stage.group.hosts("a").forEach(Machine::start);
    stalled.heal();
    forgetting.drop(ClusterRequest::hasScout);

    assertHandedOver(stage, "a");
    assertThat(Stage.text(stage.hold("b", "inventory", id))).isEqualTo("sword");
    stage.group.check();
  }

  @Test
  void aNameWhoseEntryAndHomeAreBothGoneIsLostAndNotNew() {
    var stage = new Stage(List.of("a"), "b", "c");
    var forgetting = new Forgetting(stage);
    String stayed = idIn(INVENTORY, 0, "stayed");
    String moved = idIn(INVENTORY, 0, "moved");
    stage.put("a", "inventory", stayed, "sword");
    stage.put("a", "inventory", moved, "bow");
    forgetting.giveUp("a", DIRECTORY, 0);
    stage.awaitHandover("a");
    stage.group.change("a", new ConfigChange.Add(List.of("b", "c")));
    stage.awaitHandover("a");
    stage.get("b", "inventory", moved);
    forgetting.lose("a", "b");
    forgetting.drop(ClusterRequest::hasScout);

    assertThat(
            stage.refusal(stage.client("c").activate("inventory", stayed, Claim.FAIL.orCreate())))
        .isEqualTo(ErrorCode.LOST);
    assertThat(stage.get("c", "inventory", moved)).isEqualTo("bow");
    stage.group.check();
  }

  static void assertHandedOver(Stage stage, String cluster) {
    stage.run(OWNERS_STOP_SECONDS);
    assertThat(stage.await(stage.group.node(cluster).group().operator().status()).unfinished())
        .isEmpty();
  }
}
