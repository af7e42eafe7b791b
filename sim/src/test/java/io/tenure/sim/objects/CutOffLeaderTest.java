package io.tenure.sim.objects;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An heir's leader alone loses its route to the cluster that is handing over. */
class CutOffLeaderTest {

  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);

  @Test
  void strandsNothing() {
    found();

    assertThat(claimsAtACutOffLeader()).doesNotContain(ErrorCode.STRANDED);
  }

  @Test
  void evenWhileAnotherClusterRunsTheReleaseBefore() {
    found("b");

    assertThat(claimsAtACutOffLeader()).doesNotContain(ErrorCode.STRANDED);
  }

  private void found(String... older) {
    List<String> clusters = List.of("a", "b", "c");
    clusters.forEach(name -> group.addCluster(name, 3, 3));
    group.site(older).forEach(host -> host.install(Release.OLDEST_PEER));
    group.init(2);
    group.found(clusters, List.of(SimGroup.INVENTORY));
    world.runFor(ofSeconds(5));
  }

  /** For objects that retired cluster c has yet to hand over to a. None is repeated. */
  private List<ErrorCode> claimsAtACutOffLeader() {
    List<String> ids = IntStream.range(0, 100).mapToObj(n -> "p" + n).toList();
    SimClient first = group.client("c");
    for (String id : ids) {
      world.await(
          first.release(world.await(first.activate("inventory", id, Claim.FAIL.orCreate()))));
    }
    world
        .network()
        .drop(
            flight ->
                flight.body() instanceof ClusterRequest request
                    && request.getPriority() != ClusterRequest.Priority.FOREGROUND);
    group.change("a", new ConfigChange.Retire(List.of("c"), true, "a"));
    world.runFor(ofSeconds(5));
    Machine<Node> leader =
        group.hosts("a").stream()
            .filter(host -> host.get().controller().leading())
            .findAny()
            .orElseThrow();
    SimClient game = group.client("a");
    long session = world.await(game.session());
    world.network().cut(List.of(leader), group.site("c"));

    var answers = new ArrayList<Async<Response>>();
    for (String id : ids) {
      var claim =
          Activate.newBuilder()
              .setClassName("inventory")
              .setId(id)
              .setSession(session)
              .setRequest(2_000 + answers.size());
      answers.add(game.raw(leader, Request.newBuilder().setActivate(claim)));
      world.runFor(ofMillis(100));
    }
    return answers.stream().map(answer -> world.await(answer).getFailure().getCode()).toList();
  }
}
