package io.tenure.sim.objects;

import static io.tenure.sim.objects.PuttingBack.keepOlder;
import static io.tenure.sim.objects.PuttingBack.sayPutBack;
import static io.tenure.sim.objects.PuttingBack.undo;
import static io.tenure.sim.objects.PuttingBack.withOldState;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.wire.ClusterRequest;
import io.tenure.sim.world.SimNetwork;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A home goes on from older copies, and has passed all of them on before its standbys begin. */
class OlderHolderTest {
  @Test
  void itsListWaitsForTheStandbysWhichAloneHaveTheLaterObjects() {
    Stage stage = withOldState(List.of("a", "b", "c"), "escrow");
    undo(stage, List.of("a"), () -> stage.put("a", "escrow", "since", "new"));
    SimNetwork.Fault stalled =
        stage
            .world
            .network()
            .drop(
                flight ->
                    !flight.from().cluster().equals("a")
                        && flight.body() instanceof ClusterRequest request
                        && request.getPriority() == ClusterRequest.Priority.SWEEP);
    sayPutBack(stage, "a");

    keepOlder(stage, "a");
    stage.run(120);
    stalled.heal();

    stage.awaitHandover("a");
    assertThat(stage.shown("b", "escrow", "since")).isEqualTo("new");
  }
}
