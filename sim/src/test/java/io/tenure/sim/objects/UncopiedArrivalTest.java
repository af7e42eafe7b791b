package io.tenure.sim.objects;

import static io.tenure.core.wire.ClusterRequest.KindCase.COPY;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.wire.CopyPage;
import io.tenure.core.wire.ShardBatch;
import io.tenure.core.wire.ShardsDrained;
import io.tenure.sim.world.SimNetwork;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * An object moves from a to b, whose copy no standby gets. Then b is retired, and its heir a is
 * rebuilt from a host that missed the move.
 */
class UncopiedArrivalTest {
  private static final int SEAT_OF_B = 2;

  private final Stage stage = Stage.of("a", "b", "c");

  @Test
  void itIsKeptIfItsHolderHandsItOver() {
    assertThat(afterTheRebuild(false)).isEqualTo("sword");
  }

  @Test
  @ExpectedToFail(
      value = "uncopied-arrival-is-lost: the sender drops its state for a copy that is not taken",
      withExceptions = AssertionError.class)
  void andIfTheStandbysFinishTheListFirst() {
    assertThat(afterTheRebuild(true)).isEqualTo("sword");
  }

  private String afterTheRebuild(boolean standbysFirst) {
    SimNetwork network = stage.world.network();
    stage.put("a", "escrow", "p", "sword");
    stage.run(5);
    var survivor = stage.group.host("a/h3");
    survivor.powerOff();
    stage.run(10);
    stage.drop(COPY, (from, _) -> from.equals("b"));
    stage.hold("b", "escrow", "p");
    stage.killClient("b");

    // It is back for the retirement, so that "--unchanged" is true, but does not catch up.
    SimNetwork.Fault behind =
        network.drop(
            flight ->
                flight.to().equals(survivor)
                    && (flight.body() instanceof ShardBatch || flight.body() instanceof CopyPage));
    survivor.start();
    stage.run(5);
    SimNetwork.Fault unfinished = network.drop(flight -> flight.body() instanceof ShardsDrained);
    SimNetwork.Fault stalled =
        new Forgetting(stage)
            .drop(request -> request.hasAdopt() && request.getSubject() == SEAT_OF_B);
    stage.group.change("a", new ConfigChange.Retire(List.of("b", "c"), true, "a"));
    stage.run(30);
    behind.heal();
    stage.rebuild("a");
    stage.run(60);
    assertThat(stage.world.probe("rebuild_record_outdated")).isOne();

    (standbysFirst ? unfinished : stalled).heal();
    stage.run(60);
    List.of(unfinished, stalled).forEach(SimNetwork.Fault::heal);
    stage.run(120);
    return stage.shown("a", "escrow", "p");
  }
}
