package io.tenure.sim.objects;

import static io.tenure.core.controller.RecoveryOption.SWITCHED_OFF;
import static io.tenure.core.controller.RecoveryOption.UNCHANGED;
import static io.tenure.core.wire.ClusterRequest.KindCase.COPY;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.controller.RecoveryOption;
import io.tenure.core.wire.ClusterAnswer;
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
    interruptTwice("escrow", _ -> {}, stage -> keepOlder(stage, "a", SWITCHED_OFF, UNCHANGED));
  }

  /** Its lists from before it had standbys are unfinished, so its older copies are kept. */
  @Test
  void norInAClassWhoseOlderCopiesWereKept() {
    // With a as its standby, c's list could not be read without c.
    var standbys = Map.of("a", List.of("f"), "b", List.of("d", "e"), "c", List.of("d", "e"));
    var protect = new ClassSpec("inventory", 3, true, SimGroup.INVENTORY.rules(), standbys, false);
    interruptTwice(
        "inventory",
        stage -> stage.group.change("a", new ConfigChange.ApplyClasses(List.of(protect))),
        stage -> {
          // A sound standby would make up for what a has lost.
          keepOlder(stage, "f", SWITCHED_OFF);
          keepOlder(stage, "a", SWITCHED_OFF);
          assertThat(stage.group.configurations().latest().getRebuilds(1).getKeptTablesList())
              .contains(Forgetting.INVENTORY);
        });
  }

  private static void keepOlder(Stage stage, String cluster, RecoveryOption... words) {
    stage.rebuild(cluster, words);
    long id = stage.group.node(cluster).controller().clusterId();
    stage.group.change(cluster, new ConfigChange.KeepOlder(cluster, id));
  }

  private void interruptTwice(String type, Consumer<Stage> prepare, Consumer<Stage> rebuild) {
    int table = type.equals("escrow") ? Forgetting.ESCROW : Forgetting.INVENTORY;
    // Protecting a class begins a list.
    int listOfC = type.equals("escrow") ? 1 : 2;
    // As a standby, a would invite itself to take the object over, out of turn.
    var stage =
        Stage.where(
            each -> !each.keepers("b", "escrow").contains("a"),
            List.of("a", "b", "c", "d", "e", "f"));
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
              pointerCommitted |= request.getCopy().getHead().getInferredAt() != 0;
              return pointerCommitted
                  ? request.hasRecall()
                      && clusterOf(stage, request.getToSeat()).equals("c")
                      && clusterOf(stage, request.getSubject()).equals("b")
                  : request.getRecallCopy().getIndex() == listOfC
                      && clusterOf(stage, request.getSubject()).equals("b");
            });
    // The pointer is one that release 0.4.1 made, whose surveys took no notice of this mark.
    stage
        .world
        .network()
        .rewrite(
            body ->
                !pointerCommitted && body instanceof ClusterAnswer answer
                    ? asConfirmed(answer)
                    : body);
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

  private static ClusterAnswer asConfirmed(ClusterAnswer answer) {
    ClusterAnswer.Builder edited = answer.toBuilder();
    if (answer.hasHead()) {
      edited.getHeadBuilder().clearUnconfirmed();
    }
    edited.getOutcomesBuilderList().stream()
        .filter(each -> each.hasAnswer())
        .forEach(each -> each.setAnswer(asConfirmed(each.getAnswer())));
    return edited.build();
  }

  private static String clusterOf(Stage stage, int seat) {
    return stage.group.configurations().latest().getSeats(seat - 1).getCluster();
  }
}
