package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.record.Epochs;
import io.tenure.core.record.ServedShard;
import io.tenure.core.shard.Change;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.ShardMark;
import io.tenure.protocol.Ids;
import io.tenure.sim.group.Keeper;
import io.tenure.sim.world.SimNetwork;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Cluster a has changed a standby, and has yet to copy its escrows to the new list. Release 0.2.0
 * could then leave a mark on that list's members which says that the first list is finished.
 */
class FalseMarkTest {
  private static final ByteString MARK_KEY = ServedShard.seatMark(1).bytes();
  private static final ShardMark FALSE_MARK = ShardMark.newBuilder().setFinishedBelow(1).build();

  private final Stage stage = Stage.of("a", "b", "c", "d");
  private final Forgetting forgetting = new Forgetting(stage);
  private final String staying = stage.keepers("a", "escrow").get(1);
  private final String leaving = stage.keepers("a", "escrow").get(2);

  @Test
  void aHolderThatAnswersHandsEverythingOverAndIsBackedUp() {
    String id = mint();
    changeStandbyAndLeave(FALSE_MARK);
    stallSweepsOf(staying);
    stallSweepsOf(leaving);
    stage.retire(staying, "a", staying);
    stage.run(5);

    Keeper.Backup backup =
        new Keeper(stage.group, () -> stage.group.hosts(staying).getFirst(), Keeper.PATIENCE)
            .backup();

    assertThat(backup.objects()).containsKey(new Keeper.Name("escrow", id));
    assertThat(shown(id)).isEqualTo("coins");
  }

  /** Its standbys would hold the very same if it had been deleted and forgotten since. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withTheHolderDarkAMintedIdWaitsUntilThatIsAbandoned(boolean swept) {
    String id = mint();
    stage.put("a", "escrow", "named", "coins");
    changeStandbyAndLeave(FALSE_MARK);
    if (!swept) {
      forgetting.stallSweeps();
    }

    retireDarkHolder();

    assertThat(shown(id)).isEqualTo("UNAVAILABLE");
    assertThat(shown("named")).isEqualTo("coins");
    stage.abandon(staying, "a");
    assertThat(shown(id)).isEqualTo("LOST");
    Holding again =
        stage.await(stage.client(staying).activate("escrow", id, Claim.FAIL.acceptingLoss()));
    Head ofNewEra = Head.newBuilder().setGeneration(Epochs.generationOfEra(1)).build();
    assertThat(again.epoch()).isGreaterThan(Epochs.of(ofNewEra));
    if (swept) {
      GoneKeepersTest.assertHandedOver(stage, staying);
    }
  }

  @Test
  void aDarkHolderThatReturnsBringsItBack() {
    String id = mint();
    SimNetwork.Fault stalled = changeStandbyAndLeave(FALSE_MARK);
    SimNetwork.Fault dark = retireDarkHolder();

    dark.heal();
    stalled.heal();
    stage.awaitHandover(staying);

    assertThat(shown(id)).isEqualTo("coins");
    stage.group.check();
  }

  @Test
  void aLiveHolderThatMissesAQuestionLosesNothing() {
    String id = mint();
    changeStandbyAndLeave(FALSE_MARK);
    SimNetwork.Fault deaf = stage.drop(ClusterRequest.KindCase.RECALL, (_, to) -> to.equals("a"));
    stage.retire(staying, "a", staying);
    stage.run(100);
    stage.refusal(stage.client(staying).activate("escrow", id, Claim.FAIL));

    deaf.heal();

    assertThat(shown(id)).isEqualTo("coins");
    stage.group.check();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatWasLeavingIsLostOnlyIfItNeverArrived(boolean arrived) {
    String id = mint();
    stage.drop(ClusterRequest.KindCase.RECEIVED, (_, to) -> to.equals("a"));
    stage
        .world
        .network()
        .drop(
            flight ->
                !arrived
                    && flight.from().cluster().equals("a")
                    && flight.body() instanceof ClusterAnswer answer
                    && !answer.getBody().isEmpty());
    stage.client(staying).activate("escrow", id, Claim.FAIL);
    stage.run(1);
    stage.killClient(staying);
    changeStandbyAndLeave(FALSE_MARK);

    retireDarkHolder();
    if (arrived) {
      assertThat(stage.get(staying, "escrow", id)).isEqualTo("coins");
    } else {
      assertThat(shown(id)).isEqualTo("UNAVAILABLE");
    }
    stage.abandon(staying, "a");

    assertThat(shown(id)).isEqualTo(arrived ? "coins" : "LOST");
  }

  @Test
  void theFirstListIsNotCalledFinishedBeforeItIsSwept() {
    SimNetwork.Fault missed =
        stage.drop(ClusterRequest.KindCase.COPY, (_, to) -> to.equals(staying));
    stage.put("a", "escrow", "named", "coins");
    changeStandbyAndLeave(FALSE_MARK);
    SimNetwork.Fault slow = stallSweepsOf(leaving);
    retireDarkHolder();
    missed.heal();

    slow.heal();
    stage.run(30);

    assertThat(shown("named")).isEqualTo("coins");
    stage.abandon(staying, "a");
    GoneKeepersTest.assertHandedOver(stage, staying);
  }

  @Test
  void aMarkOfThisReleaseIsBelieved() {
    String id = mint();
    changeStandbyAndLeave(FALSE_MARK.toBuilder().setSurelyFinishedBelow(1).build());
    forgetting.stallSweeps();

    retireDarkHolder();

    assertThat(shown(id)).isEqualTo("NOT_FOUND");
  }

  @Test
  void forgettingAnIdLeavesSuchAMarkOnEveryMember() {
    stage.retire("a", leaving, staying);
    stage.awaitHandover("a");
    Holding minted = stage.await(stage.client("a").mint("escrow"));

    stage.await(stage.client("a").delete(minted));
    stage.run(60);

    assertThat(stage.keepers("a", "escrow"))
        .map(member -> primary(member, Ids.shard(Ids.hash(minted.id()), 2)).head(MARK_KEY))
        .map(
            head ->
                ServedShard.parse(head, ShardMark.getDefaultInstance()).getSurelyFinishedBelow())
        .containsExactly(1, 1, 1);
  }

  private String mint() {
    Holding minted =
        stage.await(stage.client("a").mint("escrow", ByteString.copyFromUtf8("coins")));
    stage.await(stage.client("a").release(minted));
    return minted.id();
  }

  private SimNetwork.Fault changeStandbyAndLeave(ShardMark mark) {
    SimNetwork.Fault stalled = stallSweepsOf("a");
    stage.retire("a", leaving, staying);
    for (String member : stage.keepers("a", "escrow")) {
      for (int shard : List.of(0, 1)) {
        stage.await(primary(member, shard).commit(new Change.Mark(MARK_KEY, mark.toByteString())));
      }
    }
    return stalled;
  }

  private SimNetwork.Fault stallSweepsOf(String cluster) {
    return stage
        .world
        .network()
        .drop(
            flight ->
                flight.from().cluster().equals(cluster)
                    && flight.body() instanceof ClusterRequest request
                    && request.getTable() == Forgetting.ESCROW
                    && request.getSubject() == 1
                    && request.getPriority() != ClusterRequest.Priority.FOREGROUND
                    && !request.hasGenerationAtCut());
  }

  private SimNetwork.Fault retireDarkHolder() {
    SimNetwork.Fault dark = stage.darken("a");
    stage.retire(staying, "a", staying);
    stage.run(60);
    return dark;
  }

  private PrimaryHandle primary(String cluster, int shard) {
    return forgetting.primary(cluster, new ShardId(Forgetting.ESCROW, shard));
  }

  private String shown(String id) {
    return stage.shown(staying, "escrow", id);
  }
}
