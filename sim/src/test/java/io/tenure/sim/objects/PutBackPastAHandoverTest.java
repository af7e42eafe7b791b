package io.tenure.sim.objects;

import static io.tenure.core.controller.RecoveryOption.GATHER;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Holding;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Cluster a is put back to before it took a new seat, whose handover has long ended. */
class PutBackPastAHandoverTest {
  private static final List<String> A = List.of("a");

  enum NewSeat {
    GATHERING,
    TWO_GATHERINGS,
    GIVE_UP
  }

  private final Stage stage =
      new Stage(new World(1), 3, SimGroup::skipComparingMaps, List.of("a", "b", "c", "d"));

  @ParameterizedTest
  @EnumSource
  void theSnapshotsObjectsAreServedUnlessTheyHaveGoneOn(NewSeat way) {
    String stayed = Forgetting.idIn(Forgetting.INVENTORY, 0, "stayed");
    String left = Forgetting.idIn(Forgetting.INVENTORY, 0, "left");
    List.of(stayed, left).forEach(id -> stage.put("a", "inventory", id, "old"));
    Holding minted =
        stage.await(stage.client("a").mint("inventory", ByteString.copyFromUtf8("old")));
    stage.await(stage.client("a").release(minted));
    stage.killClient("a");
    stage.run(5);
    stage.group.dismissAttendant();
    PuttingBack.undo(
        stage,
        A,
        () -> {
          takeANewSeat(way);
          stage.put("b", "inventory", left, "new");
          stage.run(60);
        });

    PuttingBack.recover(stage, A);
    stage.awaitHandover("b");
    stage.run(60);

    assertThat(List.of(stayed, minted.id(), left))
        .map(id -> stage.shown("c", "inventory", id))
        .containsExactly("old", "old", "new");
    assertThat(stage.shown("b", "inventory", left)).isEqualTo("OWNED");
    assertThat(stage.records("a")).noneMatch(key -> key.id().equals(stayed) && key.list() == 0);
  }

  @Test
  void aLeftoverDoesNotHideWhatAStrandedHeirHasOfIt() {
    stage.put("a", "inventory", "p", "old");
    stage.killClient("a");
    stage.run(5);
    stage.group.dismissAttendant();
    var dark = new ArrayList<SimNetwork.Fault>();
    PuttingBack.undo(
        stage,
        A,
        () -> {
          stage.retire("c", "a", "b");
          stage.awaitHandover("c");
          stage.await(
              stage
                  .client("c")
                  .post(
                      "inventory",
                      "p",
                      "key",
                      stage.world.wallMillis(),
                      ByteString.copyFromUtf8("gift")));
          stage.group.change("c", new ConfigChange.Add(A));
          stage.awaitHandover("c");
          dark.add(stage.darken("b"));
          stage.retire("c", "b", "a");
          stage.run(60);
        });
    PuttingBack.recover(stage, A);

    dark.getFirst().heal();
    stage.awaitHandover("c");

    Holding held = stage.hold("c", "inventory", "p");
    assertThat(stage.await(stage.client("c").inbox(held)).getLettersList()).hasSize(1);
  }

  private void takeANewSeat(NewSeat way) {
    switch (way) {
      case GATHERING -> gather();
      case TWO_GATHERINGS -> {
        gather();
        gather();
      }
      case GIVE_UP -> {
        new Forgetting(stage).giveUp("a", Forgetting.ESCROW, 0);
        stage.awaitHandover("b");
      }
    }
  }

  private void gather() {
    stage.await(stage.group.node("a").controller().recover(List.of(), false, GATHER));
    stage.run(40);
    stage.awaitHandover("b");
  }
}
