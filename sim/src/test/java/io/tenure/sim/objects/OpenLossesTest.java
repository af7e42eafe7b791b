package io.tenure.sim.objects;

import static io.tenure.sim.objects.Forgetting.INVENTORY;
import static io.tenure.sim.objects.Forgetting.OWNERS_STOP_SECONDS;
import static io.tenure.sim.objects.Forgetting.idIn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tenure.core.record.ServedShard;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ShardMark;
import io.tenure.protocol.wire.Hold;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Known bugs: what is lost or ended though it need not be. */
class OpenLossesTest {
  private final Stage stage = Stage.of("a", "b", "c", "d");
  private final Forgetting forgetting = new Forgetting(stage);

  @Test
  @ExpectedToFail(
      value = "give-up-evicts: every session of the cluster ends, whatever it owns",
      withExceptions = AssertionError.class)
  void aGiveUpLeavesTheOwnersOfOtherShardsAlone() {
    Hold owner = stage.holdDeaf("a", "inventory", idIn(INVENTORY, 1, "p"));

    forgetting.giveUp("a", INVENTORY, 0);
    stage.run(OWNERS_STOP_SECONDS);

    assertThat(stage.group.node("a").sessions().live(owner.getSession())).isNotNull();
  }

  @Test
  @ExpectedToFail(
      value = "sent-to-an-abandoned-heir: a record that never arrived is written off with the heir",
      withExceptions = AssertionError.class)
  void aRecordThatNeverReachedItsHeirOutlivesIt() {
    stage.put("a", "inventory", "p", "sword");
    forgetting.drop(request -> request.hasAdopt() && request.getParcel().getItemsCount() > 0);
    stage.retire("c", "a", "b");
    stage.run(2);

    forgetting.lose("b", "c");

    assertThat(catchThrowable(() -> stage.get("c", "inventory", "p"))).isNull();
  }

  @Test
  @ExpectedToFail(
      value = "false-finished-mark: an heir believes a mark that release 0.2.0 wrote too early",
      withExceptions = AssertionError.class)
  void anHeirReadsAListThatWasFalselyMarkedFinished() {
    String id = idIn(INVENTORY, 0, "p");
    stage.put("a", "inventory", id, "sword");
    forgetting.stallSweeps();
    stage.retire("c", "a", "b");
    var mark = ShardMark.newBuilder().setFinishedBelow(1).build();
    PrimaryHandle heir = forgetting.primary("b", new ShardId(INVENTORY, 0));
    stage.await(heir.mark(ServedShard.seatMark(1).bytes(), mark.toByteString()));

    assertThat(catchThrowable(() -> stage.get("c", "inventory", id))).isNull();
  }
}
