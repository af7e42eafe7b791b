package io.tenure.sim.objects;

import static io.tenure.sim.objects.Forgetting.ESCROW;
import static io.tenure.sim.objects.Forgetting.INVENTORY;
import static io.tenure.sim.objects.Forgetting.OWNERS_STOP_SECONDS;
import static io.tenure.sim.objects.Forgetting.idIn;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.config.GroupStatus;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.ShardsDrained;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.group.SimGroup;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Objects whose holders or standbys are abandoned or give shards up. */
class GoneHoldersTest {
  @Test
  void aClusterIsAbandonedThoughItsStandbyGaveAShardUp() {
    var stage = Stage.of("a", "b", "c");
    var forgetting = new Forgetting(stage);
    String lost = idIn(ESCROW, 0, "p");
    String kept = idIn(ESCROW, 1, "p");
    stage.put("a", "escrow", lost, "gold");
    stage.put("a", "escrow", kept, "silver");
    stage.darken("a");
    var stalled = forgetting.drop(ClusterRequest::hasRecallCopy);
    stage.retire("c", "a", "c");
    forgetting.giveUp("b", ESCROW, 0);
    stage.abandon("c", "a");
    stalled.heal();

    GoneKeepersTest.assertHandedOver(stage, "c");
    assertLost(stage, "c", "escrow", lost);
    assertThat(stage.get("c", "escrow", kept)).isEqualTo("silver");
    stage.group.check();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aHolderAndItsStandbyBothGiveAShardUp(int standbysShard) {
    var stage = Stage.of("a", "b", "c");
    var forgetting = new Forgetting(stage);
    String first = idIn(ESCROW, 0, "p");
    String second = idIn(ESCROW, 1, "p");
    stage.put("a", "escrow", first, "gold");
    stage.put("a", "escrow", second, "silver");
    forgetting.giveUp("a", ESCROW, 0);
    forgetting.giveUp("b", ESCROW, standbysShard);

    GoneKeepersTest.assertHandedOver(stage, "c");
    assertThat(stage.get("c", "escrow", second)).isEqualTo("silver");
    if (standbysShard == 0) {
      assertLost(stage, "c", "escrow", first);
    } else {
      assertThat(stage.get("c", "escrow", first)).isEqualTo("gold");
    }
    stage.group.check();
  }

  @Test
  void anEmptiedHolderDoesNotFinishItsListForTheStandbys() {
    var stage = Stage.of("a", "b", "c");
    var forgetting = new Forgetting(stage);
    String id = idIn(ESCROW, 0, "p");
    stage.put("a", "escrow", id, "gold");
    var unread = forgetting.drop(ClusterRequest::hasRecallCopy);
    forgetting.giveUp("a", ESCROW, 0);
    stage.run(2 * OWNERS_STOP_SECONDS);
    unread.heal();

    assertThat(stage.get("c", "escrow", id)).isEqualTo("gold");
  }

  @Test
  void aStandbyThatIsOnlyDarkHandsOverAfterTheHolderIsAbandoned() {
    var stage = Stage.of("a", "b", "c", "d", "e");
    stage.put("a", "escrow", "p", "gold");
    List<String> keepers = stage.keepers("a", "escrow");
    String heir = keepers.get(1);
    var standbyOut = stage.darken(keepers.get(2));
    new Forgetting(stage).lose("a", heir);

    assertThat(stage.await(stage.group.node(heir).group().operator().status()).stranded())
        .extracting(GroupStatus.Handover::waitsFor)
        .contains(List.of(keepers.get(2)));
    standbyOut.heal();
    assertThat(stage.get(heir, "escrow", "p")).isEqualTo("gold");
    stage.group.check();
  }

  @Test
  void aListThatWaitsForADarkStandbyHoldsUpNeitherOtherListsNorAnAbandonment() {
    var stage = Stage.of("a", "b", "c", "d", "e");
    var standbys = Map.of("c", List.of("a", "b"), "d", List.of("a", "c"));
    var escrow = new ClassSpec("escrow", 3, true, SimGroup.ESCROW.rules(), standbys);
    stage.group.change("a", new ConfigChange.ApplyClasses(List.of(escrow)));
    stage.awaitHandover("a");
    stage.put("c", "escrow", "of c", "gold");
    stage.put("d", "escrow", "of d", "silver");
    stage.darken("c", "d");
    stage.group.change("a", new ConfigChange.Retire(List.of("c", "d"), true, "e"));
    stage.run(60);

    GroupStatus status = stage.await(stage.group.node("a").group().operator().status());
    assertThat(status.unfinished()).isEqualTo(status.stranded());

    stage.abandon("a", "d");
    stage.abandon("a", "c");
    GoneKeepersTest.assertHandedOver(stage, "a");
    assertThat(stage.get("a", "escrow", "of c")).isEqualTo("gold");
    assertLost(stage, "a", "escrow", "of d");
  }

  @Test
  void aClusterThatReturnsAfterItsHeirGaveUpRevivesNothing() {
    var stage = Stage.of("a", "b", "c");
    var forgetting = new Forgetting(stage);
    String taken = idIn(INVENTORY, 0, "taken");
    String untouched = idIn(INVENTORY, 0, "untouched");
    stage.put("a", "inventory", taken, "old");
    stage.put("a", "inventory", untouched, "safe");
    var stalled = forgetting.stallSweeps();
    stage.retire("c", "a", "b");
    stage.put("b", "inventory", taken, "new");
    var dark = stage.darken("a");
    stalled.heal();
    stage.run(20);
    forgetting.giveUp("b", INVENTORY, 0);
    stage.run(OWNERS_STOP_SECONDS);
    stage.group.change("c", new ConfigChange.Inject(List.of("b", "c"), false, null));
    dark.heal();

    GoneKeepersTest.assertHandedOver(stage, "c");
    assertLost(stage, "c", "inventory", taken);
    assertThat(stage.get("c", "inventory", untouched)).isEqualTo("safe");
    stage.group.check();
  }

  @Test
  void aClusterThatDiedWhileBeingProtectedIsNotBelievedAfterItsHeirIsAbandoned() {
    var stage = Stage.of("a", "b", "c", "d", "e");
    var forgetting = new Forgetting(stage);
    stage.put("a", "inventory", "p", "old");
    // The record is copied, but a never gets to say that its list of one is finished.
    stage
        .world
        .network()
        .drop(
            flight ->
                flight.from().cluster().equals("a") && flight.body() instanceof ShardsDrained);
    var standbys = Map.of("a", List.of("d", "e"), "b", List.of("c", "d"));
    var safer = new ClassSpec("inventory", 3, true, SimGroup.INVENTORY.rules(), standbys);
    stage.group.change("b", new ConfigChange.ApplyClasses(List.of(safer)));
    stage.run(5);
    var dark = stage.darken("a");
    stage.retire("b", "a", "b");
    stage.run(40);
    stage.put("b", "inventory", "p", "new");

    stage.darken("b");
    stage.retire("e", "b", "e");
    // Before the standbys may step in, one of them goes too.
    forgetting.stallSweeps();
    stage.run(20);
    forgetting.lose("c", "e");
    stage.abandon("e", "b");
    dark.heal();
    stage.run(10);

    assertLost(stage, "e", "inventory", "p");
  }

  @Test
  void aDeleteAfterTheFirstHomeWasAbandonedStaysADelete() {
    var stage = Stage.of("a", "b", "c");
    Holding minted = stage.await(stage.client("a").mint("inventory"));
    stage.await(stage.client("a").release(minted));
    Holding moved = stage.hold("b", "inventory", minted.id());
    stage.run(2);
    new Forgetting(stage).lose("a", "c");

    stage.await(stage.client("b").delete(moved));
    stage.run(120);

    assertThat(stage.refusal(stage.client("c").activate("inventory", minted.id(), Claim.FAIL)))
        .isEqualTo(ErrorCode.NOT_FOUND);
  }

  private static void assertLost(Stage stage, String cluster, String className, String id) {
    assertThat(stage.refusal(stage.client(cluster).activate(className, id, Claim.FAIL.orCreate())))
        .isEqualTo(ErrorCode.LOST);
  }
}
