package io.tenure.sim.objects;

import static io.tenure.core.controller.RecoveryOption.SWITCHED_OFF;
import static io.tenure.core.controller.RecoveryOption.UNCHANGED;
import static io.tenure.core.wire.ClusterRequest.KindCase.COPY;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.controller.RecoveryOption;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.ShardsDrained;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.SimNetwork;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * An object's seat passes from b to c, whose copy no standby gets, and on to a, which is rebuilt.
 */
class UncommittedHeirTest {
  private static final int SEAT_OF_A = 1;

  private boolean pointerCommitted;

  @Test
  void aPointerThatSawThatCopyDoesNotOutdateTheObject() {
    interruptTwice("escrow", _ -> {}, stage -> stage.rebuild("a"));
  }

  @Test
  void norOnceAnOperatorHasSaidToGoOnFromTheSurvivor() {
    interruptTwice("escrow", _ -> {}, stage -> keepOlder(stage, SWITCHED_OFF, UNCHANGED));
  }

  /** Its lists from before it had standbys are unfinished, so its older copies are kept. */
  @Test
  void norInAClassWhoseOlderCopiesWereKept() {
    // With a as its standby, c's list could not be read without c.
    var standbys = Map.of("b", List.of("d", "e"), "c", List.of("d", "e"));
    var protect = new ClassSpec("inventory", 3, true, SimGroup.INVENTORY.rules(), standbys, false);
    interruptTwice(
        "inventory",
        stage -> stage.group.change("a", new ConfigChange.ApplyClasses(List.of(protect))),
        stage -> {
          keepOlder(stage, SWITCHED_OFF);
          assertThat(stage.group.configurations().latest().getRebuilds(0).getKeptTablesList())
              .contains(Forgetting.INVENTORY);
        });
  }

  private static void keepOlder(Stage stage, RecoveryOption... words) {
    stage.rebuild("a", words);
    long cluster = stage.group.node("a").controller().clusterId();
    stage.group.change("a", new ConfigChange.KeepOlder("a", cluster));
  }

  private void interruptTwice(String type, Consumer<Stage> prepare, Consumer<Stage> rebuild) {
    int table = type.equals("escrow") ? Forgetting.ESCROW : Forgetting.INVENTORY;
    // As a standby, a would invite itself to take the object over, out of turn.
    var stage =
        Stage.where(
            each -> !each.keepers("b", "escrow").contains("a"), List.of("a", "b", "c", "d", "e"));
    var faults = new Forgetting(stage);
    stage.put("a", type, "p", "stick");
    stage.put("b", type, "p", "sword");
    SimNetwork.Fault unfinished =
        stage.world.network().drop(flight -> flight.body() instanceof ShardsDrained);
    prepare.accept(stage);
    stage.run(40);

    stage.drop(COPY, (from, _) -> from.equals("c"));
    stage.retire("a", "b", "c");
    stage.run(30);
    SimNetwork.Fault stalled =
        faults.drop(
            request ->
                request.hasAdopt()
                    && request.getTable() == table
                    && clusterOf(stage, request.getSubject()).equals("b"));
    SimNetwork.Fault unread =
        faults.drop(request -> request.hasRecall() || request.hasRecallCopy());
    stage.retire("a", "c", "a");
    stage.run(90);
    rebuild.accept(stage);

    // Cluster c answers the survey for a's pointer, and not the reading of the object itself.
    SimNetwork.Fault silent =
        faults.drop(
            request -> {
              pointerCommitted |= request.getCopy().getHead().getKind() == Head.Kind.MOVED;
              return pointerCommitted
                  && request.hasRecall()
                  && clusterOf(stage, request.getToSeat()).equals("c")
                  && clusterOf(stage, request.getSubject()).equals("b");
            });
    // The object's own survey must meet a's new pointer, and not the one that it replaces.
    faults.drop(
        request ->
            !pointerCommitted
                && request.getPeek().getCandidates()
                && request.getSubject() == SEAT_OF_A);
    unread.heal();
    stage.run(60);
    assertThat(pointerCommitted).isTrue();
    stalled.heal();
    stage.run(60);
    assertThat(stage.get("e", type, "p")).isEqualTo("sword");
    List.of(unfinished, silent).forEach(SimNetwork.Fault::heal);
    stage.run(30);

    assertThat(stage.shown("d", type, "p")).isEqualTo("sword");
    stage.group.check();
  }

  private static String clusterOf(Stage stage, int seat) {
    return stage.group.configurations().latest().getSeats(seat - 1).getCluster();
  }
}
