package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Request;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Objects are erased in b, whose disks are then put back to before that, and kept. */
class KeptErasureTest {
  private static final List<String> B = List.of("b");

  private final Stage stage =
      new Stage(new World(1), 3, SimGroup::skipComparingMaps, List.of("a", "b", "c", "d"));

  @Test
  void anErasedObjectIsNotServedFromItsOlderCopy() {
    stage.put("b", "inventory", "ann", "sword");
    stage.put("b", "inventory", "bob", "shield");
    Holding minted =
        stage.await(stage.client("b").mint("inventory", ByteString.copyFromUtf8("coins")));
    stage.await(stage.client("b").release(minted));
    stage.run(2);

    PuttingBack.undo(stage, B, () -> List.of("ann", minted.id()).forEach(this::erase));
    PuttingBack.recover(stage, B);

    assertThat(stage.shown("c", "inventory", "ann")).as("it may be in use again").isEqualTo("LOST");
    assertThat(stage.shown("c", "inventory", minted.id())).isEqualTo("NOT_FOUND");
    assertThat(stage.shown("c", "inventory", "bob")).isEqualTo("shield");
  }

  @Test
  void anErasedObjectIsNotServedFromTheStateThatItsSenderStillCarries() {
    stage.put("a", "inventory", "ann", "sword");
    stage.run(2);
    SimNetwork.Fault untold = stage.drop(ClusterRequest.KindCase.RECEIVED, (_, _) -> true);

    PuttingBack.undo(stage, B, () -> erase("ann"));
    PuttingBack.recover(stage, B);
    untold.heal();
    stage.run(Forgetting.OWNERS_STOP_SECONDS);

    assertThat(stage.shown("c", "inventory", "ann")).isEqualTo("LOST");
  }

  @Test
  void theNextObjectOfAnErasedNameIsKept() {
    stage.put("b", "inventory", "ann", "sword");
    erase("ann");
    stage.put("b", "inventory", "ann", "stick");
    stage.run(2);

    PuttingBack.undo(stage, B, () -> stage.put("b", "inventory", "ann", "club"));
    PuttingBack.recover(stage, B);

    assertThat(stage.shown("c", "inventory", "ann")).isEqualTo("stick");
  }

  /** It lacks the mark, which was lost with the tombstone. */
  @Test
  void anObjectThatWasStartedAgainAfterTheLossIsKept() {
    stage.put("b", "inventory", "ann", "sword");
    stage.run(2);
    PuttingBack.undo(stage, B, () -> erase("ann"));
    PuttingBack.recover(stage, B);
    stage.killClient("b");
    Holding anew =
        stage.await(stage.client("b").activate("inventory", "ann", Claim.FAIL.acceptingLoss()));
    stage.await(stage.client("b").write(anew, "stick"));
    stage.await(stage.client("b").release(anew));
    stage.awaitHandover("b");
    stage.run(10);

    PuttingBack.undo(stage, B, () -> stage.put("b", "inventory", "ann", "club"));
    PuttingBack.recover(stage, B);

    assertThat(stage.shown("c", "inventory", "ann")).isEqualTo("stick");
  }

  private void erase(String id) {
    Hold hold = stage.holdPastTheLibrary("b", "inventory", id);
    var erasure = Request.newBuilder().setDelete(hold.toBuilder().setErase(true));
    assertThat(stage.raw("b", erasure).hasFailure()).isFalse();
  }
}
