package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ShardState;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Response;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A silent host is replaced by a copy of its disk, as a machine's failover does, and runs on. */
class CloneTest {
  private final Stage stage = Stage.of("a");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aShardWithOneReplicaIsNeverServedByBoth(boolean connectionsAreReset) {
    stage.group.change(
        "a", new ConfigChange.ApplyClasses(List.of(new ClassSpec("lone", 1, false, List.of()))));
    stage.run(5);
    List<Hold> holds =
        IntStream.range(0, 8).mapToObj(i -> stage.holdDeaf("a", "lone", "p" + i)).toList();
    Machine<Node> original =
        stage.group.node("a").shards().map().states().stream()
            .map(ShardState::getOpen)
            .filter(term -> term.getMembersCount() == 1)
            .map(term -> stage.group.host("a/" + term.getMembers(0).getHost()))
            .findFirst()
            .orElseThrow();
    Machine<Node> clone = stage.group.cloneOf(original);
    stage
        .world
        .network()
        .cut(
            List.of(original),
            stage.group.hosts().stream().filter(host -> !host.equals(original)).toList());
    if (connectionsAreReset) {
      stage.world.network().resetConnections(original);
    }
    clone.start();

    assertThat(
            stage.world.runWithin(
                Duration.ofSeconds(30), () -> clone.running() && clone.get().roster().admitted()))
        .isTrue();
    stage.run(1);

    var late = new ArrayList<Async<Response>>();
    for (Hold hold : holds) {
      late.add(stage.client("a").raw(original, Stage.write(hold, 1, "late")));
    }
    stage.run(20);
    assertThat(late).allMatch(answer -> answer.now().hasFailure());
  }
}
