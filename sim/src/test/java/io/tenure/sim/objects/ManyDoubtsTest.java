package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ShardsDrained;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A distant heir verifies one name many times at once, and each time asks a seat with no record.
 */
class ManyDoubtsTest {
  @Test
  void theirQuestionsDoNotKeepEachOtherFromEnding() {
    var stage =
        new Stage(
            new World(1),
            3,
            group -> group.world().network().roundTrip("a", "b", Duration.ofMillis(300)),
            List.of("a", "b"));
    stage.put("b", "inventory", "p", "sword");
    SimNetwork.Fault unfinished =
        stage.world.network().drop(flight -> flight.body() instanceof ShardsDrained);
    SimNetwork.Fault stalled = new Forgetting(stage).stallSweeps();
    stage.rebuild("b");
    stage.retire("a", "b", "a");
    stage.run(10);

    List<Async<String>> answers = Stream.generate(() -> lookUp(stage)).limit(24).toList();
    stage.run(5);

    assertThat(answers).allMatch(Async::isDone);
    assertThat(stage.await(Async.all(answers))).containsOnly("found");
    List.of(unfinished, stalled).forEach(SimNetwork.Fault::heal);
    stage.awaitHandover("a");
    assertThat(stage.get("a", "inventory", "p")).isEqualTo("sword");
    stage.group.check();
  }

  private static Async<String> lookUp(Stage stage) {
    return stage
        .group
        .node("a")
        .objects()
        .inspector()
        .show("inventory", "p", false, false)
        .handle(_ -> Async.of("found"), why -> Async.of(why.code().name()));
  }
}
