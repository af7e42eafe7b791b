package io.tenure.sim.objects;

import static io.tenure.core.wire.ClusterRequest.KindCase.COPY;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.wire.Head;
import io.tenure.core.wire.ShardsDrained;
import io.tenure.sim.world.SimNetwork;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * An object's seat passes from b to c, whose copy no standby gets, and on to a, which is rebuilt.
 */
class UncommittedHeirTest {
  private boolean pointerCommitted;

  @Test
  void aPointerThatSawThatCopyDoesNotOutdateTheObject() {
    // As a standby, a would invite itself to take the object over, out of turn.
    var stage =
        Stage.where(
            each -> !each.keepers("b", "escrow").contains("a"), List.of("a", "b", "c", "d", "e"));
    var faults = new Forgetting(stage);
    stage.put("a", "escrow", "p", "stick");
    stage.put("b", "escrow", "p", "sword");
    stage.run(40);

    SimNetwork.Fault unfinished =
        stage.world.network().drop(flight -> flight.body() instanceof ShardsDrained);
    stage.drop(COPY, (from, _) -> from.equals("c"));
    stage.retire("a", "b", "c");
    stage.run(30);
    SimNetwork.Fault stalled =
        faults.drop(
            request ->
                request.hasAdopt()
                    && request.getTable() == Forgetting.ESCROW
                    && clusterOf(stage, request.getSubject()).equals("b"));
    SimNetwork.Fault unread =
        faults.drop(request -> request.hasRecall() || request.hasRecallCopy());
    stage.retire("a", "c", "a");
    stage.run(90);
    stage.rebuild("a");

    // Cluster c answers the survey for a's pointer, and not the reading of the object itself.
    SimNetwork.Fault silent =
        faults.drop(
            request -> {
              pointerCommitted |= request.getCopy().getHead().getKind() == Head.Kind.MOVED;
              return pointerCommitted
                  ? request.hasRecall() && clusterOf(stage, request.getToSeat()).equals("c")
                  : request.hasRecallCopy();
            });
    unread.heal();
    stage.run(60);
    assertThat(pointerCommitted).isTrue();
    stalled.heal();
    stage.run(60);
    List.of(unfinished, silent).forEach(SimNetwork.Fault::heal);
    stage.run(30);

    assertThat(stage.shown("d", "escrow", "p")).isEqualTo("sword");
    stage.group.check();
  }

  private static String clusterOf(Stage stage, int seat) {
    return stage.group.configurations().latest().getSeats(seat - 1).getCluster();
  }
}
