package io.tenure.sim.config;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.core.config.ChangeRequest;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.layout.SaveReview;
import io.tenure.core.rpc.Done;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One host of cluster b has just been paused, when an operator in a retires d. */
class SilentHostTest {
  @ParameterizedTest
  @ValueSource(strings = {"h1", "h2", "h3"})
  void theChangeWaitsOnlyIfThatClusterMustElectALeader(String name) {
    SimGroup group = SimGroup.serving(1, List.of("a", "b", "c", "d"));
    World world = group.world();
    world.runFor(ofSeconds(10));
    Machine<Node> paused = group.host("b/" + name);
    boolean led = paused.get().controller().leading();
    paused.pause();

    Node asked = group.node("a");
    long began = world.nowNanos();
    var retire = new ConfigChange.Retire(List.of("d"), false, "b");
    world.await(
        asked
            .group()
            .operator()
            .change(
                new ChangeRequest(retire, null, "", "test", false),
                (present, planned) ->
                    asked.layout().reviewSaves(present, planned).map(SilentHostTest::harmless)));

    Duration took = ofNanos(world.nowNanos() - began);
    assertThat(took).isLessThan(ofMillis(led ? 2_500 : 700));
  }

  private static Done harmless(SaveReview review) {
    assertThat(review.harms()).isEmpty();
    return Done.DONE;
  }
}
