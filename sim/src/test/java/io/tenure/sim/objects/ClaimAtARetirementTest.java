package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A claim's attempt goes unanswered, and its cluster is retired before the repeat. */
class ClaimAtARetirementTest {
  private final Stage stage = Stage.of("a", "b", "c");

  @Test
  void itIsNotRefusedSinceItMayHaveCreatedItsObject() {
    stage.put("a", "inventory", "other", "");
    var deaf =
        stage
            .world
            .network()
            .cutOneWay(stage.group.hosts("a"), List.of(stage.client("a").machine()));
    var claim = stage.client("a").activate("inventory", "p", Claim.FAIL.orCreate());
    stage.run(1);
    stage.retire("b", "a", "b");
    stage.run(1);
    stage.world.network().resetConnections(stage.client("a").machine());
    deaf.heal();

    assertThat(stage.refusal(claim)).isEqualTo(ErrorCode.UNKNOWN);
    assertThat(stage.await(stage.client("b").look("inventory", "p")).getVersion()).isZero();
  }
}
