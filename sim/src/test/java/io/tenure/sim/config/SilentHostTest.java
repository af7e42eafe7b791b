package io.tenure.sim.config;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.core.config.ChangeRequest;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.layout.SaveReview;
import io.tenure.core.rpc.Done;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hosts of another cluster have just fallen silent, when an operator in a asks for a change. */
class SilentHostTest {
  private static final ClassSpec GUILD = new ClassSpec("guild", 3, false, List.of());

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

  /** A class is applied as a host does it: a dry run, two previews, and then the change. */
  @Test
  void aClusterThatHasJustGoneDarkIsWaitedForOnlyOnce() {
    SimGroup group = SimGroup.serving(1, List.of("a", "b", "c", "d"));
    World world = group.world();
    world.runFor(ofSeconds(10));
    group.hosts("d").forEach(Machine::powerOff);

    Node asked = group.node("a");
    long began = world.nowNanos();
    var apply = new ConfigChange.ApplyClasses(List.of(GUILD));
    var operator = asked.group().operator();
    var planned =
        world.await(operator.change(new ChangeRequest(apply, null, "", "", true))).configuration();
    world.await(asked.layout().checkRules(planned.getClassesList()));
    harmless(world.await(asked.layout().reviewSaves(asked.group().configuration(), planned)));
    world.await(operator.change(new ChangeRequest(apply, null, "", "", false)));

    assertThat(ofNanos(world.nowNanos() - began)).isLessThan(ofSeconds(4));
  }

  private static Done harmless(SaveReview review) {
    assertThat(review.harms()).isEmpty();
    return Done.DONE;
  }
}
