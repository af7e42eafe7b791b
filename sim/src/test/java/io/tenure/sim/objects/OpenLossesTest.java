package io.tenure.sim.objects;

import static io.tenure.sim.objects.Forgetting.INVENTORY;
import static io.tenure.sim.objects.Forgetting.OWNERS_STOP_SECONDS;
import static io.tenure.sim.objects.Forgetting.idIn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tenure.client.Claim;
import io.tenure.core.record.ServedShard;
import io.tenure.core.shard.Change;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ShardMark;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import java.util.List;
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
  void anHeirReadsAListThatWasFalselyMarkedFinished() {
    String id = idIn(INVENTORY, 0, "p");
    stage.put("a", "inventory", id, "sword");

    retireUnderAFalseMark(id);

    assertThat(catchThrowable(() -> stage.get("c", "inventory", id))).isNull();
  }

  @Test
  @ExpectedToFail(
      value = "new-name-is-lost: nothing tells it from a name whose entry and record are both gone",
      withExceptions = AssertionError.class)
  void aNameThatNeverExistedIsNotLost() {
    Stage lone = withoutAnyTrace();

    assertThat(catchThrowable(() -> lone.hold("a", "inventory", idIn(INVENTORY, 0, "new"))))
        .isNull();
  }

  @Test
  void aNewNameNeedsAcceptLossWhereEveryTraceOfAnOldOneWouldBeGone() {
    Stage lone = withoutAnyTrace();

    String id = idIn(INVENTORY, 0, "new");
    Claim creating = Claim.FAIL.orCreate();
    assertThat(lone.refusal(lone.client("a").activate("inventory", id, creating)))
        .isEqualTo(ErrorCode.LOST);
    Claim accepting = creating.acceptingLoss();
    assertThat(lone.await(lone.client("a").activate("inventory", id, accepting)).isOwned())
        .isTrue();
  }

  private static Stage withoutAnyTrace() {
    var lone = new Stage(List.of("a"), "b", "c");
    var its = new Forgetting(lone);
    its.giveUp("a", Forgetting.DIRECTORY, 0);
    its.giveUp("a", INVENTORY, 0);
    lone.run(OWNERS_STOP_SECONDS);
    return lone;
  }

  private void retireUnderAFalseMark(String id) {
    forgetting.stallSweeps();
    stage.retire("c", "a", "b");
    var mark = ShardMark.newBuilder().setFinishedBelow(1).build();
    PrimaryHandle heir =
        forgetting.primary("b", new ShardId(INVENTORY, Ids.shard(Ids.hash(id), 2)));
    stage.await(heir.commit(new Change.Mark(ServedShard.seatMark(1).bytes(), mark.toByteString())));
  }
}
