package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @Test
  @ExpectedToFail(
      value = "claim-unknown-at-a-retirement: a retired cluster does not settle the repeat",
      withExceptions = AssertionError.class)
  void butItIsIfItsPrimaryDiedHavingGrantedNothing() {
    stage.put("b", "inventory", "p", "sword");
    var askers = new ArrayList<Machine<?>>();
    var slow =
        stage
            .world
            .network()
            .hold(
                Exchanges.about("p")
                    .and(
                        flight ->
                            flight.from().cluster().equals("a") && askers.add(flight.from())));
    var claim = stage.client("a").activate("inventory", "p", Claim.FAIL);
    stage.world.runUntil(() -> !askers.isEmpty());
    askers.getFirst().restart();
    stage.retire("b", "a", "b");
    stage.world.runFor(Stage.ROUND_TRIP);
    slow.heal();

    assertThat(stage.refusal(claim)).isEqualTo(ErrorCode.NOT_JOINED);
  }
}
