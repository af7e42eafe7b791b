package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Objects are minted in a and move to b, whose disks are later put back and kept. */
class KeptMintTest {
  private static final String COINS = "coins";
  private static final String NOT_FOUND = "NOT_FOUND";
  private static final List<String> B = List.of("b");

  private final Stage stage =
      new Stage(new World(1), 3, SimGroup::skipComparingMaps, List.of("a", "b", "c", "d"));
  private final Forgetting forgetting = new Forgetting(stage);

  @Test
  void oneThatWasDeletedAndForgottenStaysDeleted() {
    List<String> deleted = mintAndMove();
    List<String> alive = mintAndMove();
    List<String> buried = mintAndMove();
    delete(buried);

    PuttingBack.undo(stage, B, () -> deleteAndForget(deleted));
    PuttingBack.recover(stage, B);

    assertEverywhere(deleted, NOT_FOUND);
    assertEverywhere(buried, NOT_FOUND);
    assertEverywhere(alive, COINS);
  }

  @Test
  void aStateThatWasStillCarriedDoesNotReviveADeletedObject() {
    List<String> ids = mintAndMove();
    SimNetwork.Fault untold = stage.drop(ClusterRequest.KindCase.RECEIVED, (_, _) -> true);
    ids.forEach(id -> stage.get("c", "inventory", id));
    stage.run(2);

    PuttingBack.undo(
        stage,
        B,
        () -> {
          untold.heal();
          deleteAndForget(ids);
        });
    PuttingBack.recover(stage, B);
    stage.run(60);

    assertEverywhere(ids, NOT_FOUND);
  }

  @Test
  void aTombstoneAtAnAbandonedFirstHomeProvesTheDeletion() {
    List<String> deleted = mintAndMove();
    List<String> alive = mintAndMove();
    forgetting.lose("a", "d");

    PuttingBack.undo(stage, B, () -> deleteAndForget(deleted));
    PuttingBack.recover(stage, B);

    assertEverywhere(deleted, NOT_FOUND);
    assertEverywhere(alive, COINS);
  }

  @Test
  void theHeirOfARetiredFirstHomeSpeaksForIt() {
    List<String> deleted = mintAndMove();
    List<String> alive = mintAndMove();

    PuttingBack.undo(stage, B, () -> deleteAndForget(deleted));
    stage.retire("d", "a", "d");
    PuttingBack.recover(stage, B);

    assertEverywhere(deleted, NOT_FOUND);
    assertEverywhere(alive, COINS);
  }

  @Test
  void aFirstHomeThatGaveUpItsShardsProvesNothing() {
    List<String> ids = mintAndMove();
    forgetting.giveUp("a", Forgetting.INVENTORY, 0);
    forgetting.giveUp("a", Forgetting.INVENTORY, 1);

    PuttingBack.undo(stage, B, () -> stage.put("b", "inventory", "other", "new"));
    PuttingBack.recover(stage, B);

    assertEverywhere(ids, COINS);
  }

  @Test
  void aFirstHomeThatWasPutBackToBeforeTheMintProvesNothing() {
    var ids = new ArrayList<String>();
    PuttingBack.undo(
        stage,
        List.of("a"),
        () -> {
          ids.addAll(mintAndMove());
          PuttingBack.undo(stage, B, () -> stage.put("b", "inventory", "other", "new"));
        });
    PuttingBack.recover(stage, List.of("b", "a"));

    assertEverywhere(ids, COINS);
  }

  @Test
  void aSilentFirstHomeIsWaitedFor() {
    List<String> deleted = mintAndMove();
    List<String> alive = mintAndMove();
    stage.retire("d", "a", "d");
    stage.awaitHandover("d");
    stage.run(10);

    PuttingBack.undo(stage, B, () -> deleteAndForget(deleted));
    SimNetwork.Fault unasked = stage.drop(ClusterRequest.KindCase.PEEK, (_, to) -> to.equals("d"));
    PuttingBack.recover(stage, B);
    stage.run(30);
    unasked.heal();

    assertEverywhere(deleted, NOT_FOUND);
    assertEverywhere(alive, COINS);
  }

  @Test
  void aRebuiltFirstHomeProvesNothingAndPointsToTheKeptCopy() {
    List<String> ids = mintAndMove();
    stage.rebuild("a");
    stage.awaitHandover("a");

    PuttingBack.undo(stage, B, () -> deleteAndForget(ids));
    PuttingBack.recover(stage, B);

    assertEverywhere(ids, COINS);
  }

  private List<String> mintAndMove() {
    List<String> ids = Stream.generate(this::mint).limit(4).toList();
    ids.forEach(id -> stage.get("b", "inventory", id));
    stage.run(2);
    return ids;
  }

  private String mint() {
    Holding held = stage.await(stage.client("a").mint("inventory", ByteString.copyFromUtf8(COINS)));
    stage.await(stage.client("a").release(held));
    return held.id();
  }

  private void deleteAndForget(List<String> ids) {
    delete(ids);
    stage.run(100);
  }

  private void delete(List<String> ids) {
    for (String id : ids) {
      Holding held = stage.await(stage.client("b").activate("inventory", id, Claim.FAIL));
      stage.await(stage.client("b").delete(held));
    }
  }

  /** Asks c first, which goes by the first home, and then the cluster that has the copy. */
  private void assertEverywhere(List<String> ids, String expected) {
    stage.awaitHandover("b");
    for (String cluster : List.of("c", "b", "d")) {
      assertThat(ids).as("in %s", cluster).map(id -> look(cluster, id)).containsOnly(expected);
    }
  }

  private String look(String cluster, String id) {
    return stage.await(
        stage
            .client(cluster)
            .activate("inventory", id, Claim.FAIL)
            .handle(
                held -> stage.client(cluster).release(held).map(_ -> Stage.text(held)),
                refusal -> Async.of(refusal.code().name())));
  }
}
