package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.shard.ShardId;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A claim's attempt goes unanswered, and its cluster is retired before the repeat. */
class ClaimAtARetirementTest {
  private Stage stage = Stage.of("a", "b", "c");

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

  @Test
  void theObjectOfAMintIsDeleted() {
    Holding other = stage.hold("a", "inventory", "other");
    Holding earlier = stage.await(stage.client("a").mint("inventory"));
    var deaf =
        stage
            .world
            .network()
            .cutOneWay(stage.group.hosts("a"), List.of(stage.client("a").machine()));
    var mint = stage.client("a").mint("inventory");
    stage.run(1);
    int number = earlier.id().lastIndexOf('-') + 1;
    String next =
        earlier.id().substring(0, number) + (Long.parseLong(earlier.id().substring(number)) + 1);
    stage.await(stage.client("b").look("inventory", next));
    stage.retire("b", "a", "b");
    stage.run(1);
    stage.world.network().resetConnections(stage.client("a").machine());
    deaf.heal();
    assertThat(stage.refusal(mint)).isEqualTo(ErrorCode.UNKNOWN);
    stage.run(1);
    assertThat(stage.refusal(stage.client("b").look("inventory", next)))
        .isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(other.isOwned()).isTrue();
  }

  /** A client of 0.4.0 reports UNKNOWN after any such attempt. */
  @Test
  void aPlannedMoveLeavesNoAttemptUnanswered() {
    stage = new Stage(4, List.of("a", "b", "c"));
    List<String> ids = IntStream.range(0, 16).mapToObj(number -> "p" + number).toList();
    ids.forEach(id -> stage.hold("b", "inventory", id));
    stage.world.network().roundTrip("a", "b", Duration.ofMillis(200));
    Machine<Node> host =
        stage.group.at(stage.group.node("a").loop().shards().primaryAddress(new ShardId(1, 0)));
    var answers = new ArrayList<ErrorCode>();
    ids.forEach(id -> keepClaiming(id, answers));
    stage.run(1);
    stage.await(stage.group.persist(() -> host.get().layout().drain(host.name())));
    stage.world.runUntil(() -> host.get().loop().shards().primary(new ShardId(1, 0)) == null);
    stage.run(1);
    assertThat(answers).containsOnly(ErrorCode.OWNED);
  }

  private void keepClaiming(String id, List<ErrorCode> answers) {
    stage
        .client("a")
        .activate("inventory", id, Claim.FAIL)
        .whenDone(
            _ -> {},
            refusal -> {
              answers.add(refusal.code());
              keepClaiming(id, answers);
            });
  }
}
