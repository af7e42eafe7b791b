package io.tenure.sim.objects;

import static io.tenure.sim.objects.Exchanges.CLUSTER;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Holding;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.protocol.wire.Written;
import io.tenure.sim.world.SimNetwork;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AnswerOfAFormerPrimaryTest {
  private final Stage stage = new Stage(4, List.of("a", "b", "c"));

  @ParameterizedTest
  @ValueSource(strings = {"h1", "h2", "h3", "h4"})
  void aWriteThatWaitsForAStandbyIsAnsweredAfterItsShardHasMoved(String drained) {
    Holding held = stage.hold("a", CLUSTER, "p");
    SimNetwork.Fault slow =
        stage
            .world
            .network()
            .hold(flight -> flight.body() instanceof ClusterRequest request && request.hasCopy());
    Async<Written> write = stage.client("a").write(held, "sword");
    stage.world.runFor(Duration.ofMillis(50));
    stage.await(stage.group.persist(() -> stage.group.node("a").layout().drain(drained)));
    stage.world.runFor(Duration.ofMillis(1_500));
    slow.heal();

    assertThat(stage.await(write).getVersion()).isEqualTo(1);
  }
}
