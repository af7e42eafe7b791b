package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.wire.RaftEnvelope;
import io.tenure.core.wire.VoterView;
import io.tenure.protocol.wire.Hold;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/**
 * Two voters of five fall silent, so every quorum needs the other three while they are replaced.
 */
class VoterReplacementTest {
  private final Stage stage = new Stage(7, List.of("a"));
  private final Machine<Node> leader = host(stage.group.node("a").controller().status().leader());
  private final List<Machine<Node>> followers =
      leader.get().roster().voters().stream()
          .map(this::host)
          .filter(voter -> !voter.equals(leader))
          .toList();

  @Test
  void ownersDoNotWaitForANewVoterToGetTheLog() {
    Holding held = stage.hold("a", "inventory", "p");
    stage
        .world
        .network()
        .drop(
            flight ->
                flight.body() instanceof RaftEnvelope
                    && !flight.to().equals(leader)
                    && !followers.contains(flight.to()));
    followers.subList(2, 4).forEach(Machine::powerOff);
    stage.run(30);

    assertThat(held.isOwned()).isTrue();
    stage.await(stage.client("a").write(held, "sword"));
  }

  @Test
  void aSaveThatFindsTheVotersAtOddsDoesNotWaitForTheSilentOnes() {
    Hold proof = stage.holdPastTheLibrary("a", "inventory", "p");
    VoterView before = view();
    followers.subList(2, 4).forEach(Machine::powerOff);
    var behind =
        stage
            .world
            .network()
            .hold(
                flight ->
                    flight.body() instanceof RaftEnvelope
                        && flight.to().equals(followers.getFirst())
                        && !view().equals(before));
    stage.world.runUntil(() -> !view().equals(before));
    var save = stage.client("a").raw(leader, Stage.write(proof, 1, "sword"));
    stage.world.after(Duration.ofMillis(200), behind::heal);

    assertThat(stage.await(save).getFailure().getMessage()).isEmpty();
  }

  @Test
  void norForThemToAgree() {
    VoterView before = view();
    followers.subList(2, 4).forEach(Machine::powerOff);
    stage
        .world
        .network()
        .hold(
            flight ->
                flight.body() instanceof RaftEnvelope
                    && flight.to().equals(followers.getFirst())
                    && !view().equals(before));
    stage.world.runUntil(() -> !view().equals(before));

    var signed = leader.get().loop().countersigns().signature();
    stage.world.runFor(Duration.ofMillis(40));

    assertThat(signed.succeeded()).isTrue();
  }

  private VoterView view() {
    return Objects.requireNonNull(leader.get().controller().electorate().view());
  }

  private Machine<Node> host(String name) {
    return stage.group.host("a/" + name);
  }
}
