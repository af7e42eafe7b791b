package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** {@code STRANDED} is said of a retired cluster that is dark, and of no other. */
class StrandedVerdictTest {
  private static final int PLAYERS = 100;

  private final Stage stage = Stage.of("a", "b", "c");
  private final Machine<Node> leader =
      stage.group.hosts("a").stream()
          .filter(host -> host.get().controller().leading())
          .findAny()
          .orElseThrow();

  StrandedVerdictTest() {
    for (int player = 0; player < PLAYERS; player++) {
      stage.put("c", "inventory", "p" + player, "sword");
    }
  }

  @Test
  void aLeaderThatAloneIsCutOffStrandsNothing() {
    stage
        .world
        .network()
        .drop(
            flight ->
                flight.body() instanceof ClusterRequest request
                    && request.getPriority() != ClusterRequest.Priority.FOREGROUND);
    stage.retire("a", "c", "a");
    stage.run(5);
    stage.world.network().cut(List.of(leader), stage.group.site("c"));

    assertThat(claimAll()).doesNotContain(ErrorCode.STRANDED);
  }

  @Test
  void oneAnswerThatTheLeaderMissedDoesNotHideAStranding() {
    stage.darken("c");
    stage.retire("a", "c", "a");
    stage.run(30);
    List<Machine<Node>> followers =
        stage.group.hosts("a").stream().filter(host -> !host.equals(leader)).toList();
    for (Machine<Node> follower : followers) {
      var seat = follower.get().group().configuration().getSeatsList().getLast();
      follower.get().group().contacted(seat, stage.group.host("c/h1").address(), true);
    }
    stage.run(5);

    assertThat(claimAll()).containsOnly(ErrorCode.STRANDED);
  }

  /** One every tenth of a second, and none is repeated. */
  private List<ErrorCode> claimAll() {
    long session = stage.await(stage.client("a").session());
    var answers = new ArrayList<Async<Response>>();
    for (int player = 0; player < PLAYERS; player++) {
      var claim =
          Activate.newBuilder()
              .setClassName("inventory")
              .setId("p" + player)
              .setSession(session)
              .setRequest(2_000 + player);
      answers.add(stage.client("a").raw(leader, Request.newBuilder().setActivate(claim)));
      stage.world.runFor(Duration.ofMillis(100));
    }
    return answers.stream().map(answer -> stage.await(answer).getFailure().getCode()).toList();
  }
}
