package io.tenure.sim.objects;

import static io.tenure.sim.objects.Forgetting.DIRECTORY;
import static io.tenure.sim.objects.Forgetting.INVENTORY;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClusterRequest;
import org.junit.jupiter.api.Test;

/** A survey is no snapshot: an object can reach a seat that has already said that it has none. */
class LookBesideAMoveTest {
  @Test
  void anObjectWhoseEntryWasLostIsFoundWhereItWentMeanwhile() {
    var stage = Stage.of("a", "b");
    var forgetting = new Forgetting(stage);
    String id = Forgetting.idIn(INVENTORY, 0, "p");
    stage.put("a", "inventory", id, "sword");
    var stalled = forgetting.stallSweeps();
    forgetting.giveUp("a", DIRECTORY, 0);
    forgetting.giveUp("b", DIRECTORY, 0);
    stalled.heal();
    stage.awaitHandover("a");
    stage
        .world
        .network()
        .drop(
            flight ->
                stage.group.hosts("a").contains(flight.to())
                    && flight.body() instanceof ClusterRequest request
                    && request.getPeek().getState());

    Async<String> home =
        stage
            .group
            .node("b")
            .objects()
            .inspector()
            .show("inventory", id, true, false)
            .handle(info -> Async.of(info.home()), refusal -> Async.of(refusal.code().name()));
    stage.hold("b", "inventory", id);

    assertThat(home.isDone()).isFalse();
    assertThat(stage.await(home)).isEqualTo("b");
  }
}
