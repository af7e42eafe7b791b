package io.tenure.sim.objects;

import static io.tenure.sim.objects.Exchanges.RACK;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.sim.group.SimClient;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LineInAMoveTest {
  private static final List<Integer> IN_ORDER = List.of(0, 1, 2, 3, 4);

  private final Stage stage = Stage.of("a", "b");

  @Test
  void waitersAreServedInOrderThoughTheObjectMovesToAndFro() {
    assertThat(ordersOfService(5)).containsOnly(IN_ORDER);
  }

  @Test
  void aFollowerThatComesBeforeTheObjectKeepsItsPlace() {
    stage.world.network().delay(ClusterAnswer.class, ofMillis(2));

    assertThat(ordersOfService(40)).allSatisfy(order -> assertThat(order).containsSequence(1, 2));
  }

  @Test
  @ExpectedToFail(
      value =
          "waiter-loses-place-in-a-move: only the first answer that carries a state has the line",
      withExceptions = AssertionError.class)
  void aFollowerWhoseAnswerOvertakesTheFirstClaimantsWaitsItsTurn() {
    stage.world.network().delay(ClusterAnswer.class, ofMillis(10));

    assertThat(ordersOfService(40)).containsOnly(IN_ORDER);
  }

  private List<List<Integer>> ordersOfService(int lines) {
    List<SimClient> servers =
        Stream.of("a", "b", "a", "b", "b").map(cluster -> stage.group.client(cluster)).toList();
    return IntStream.range(0, lines).mapToObj(n -> orderOfService(servers, "p" + n)).toList();
  }

  private List<Integer> orderOfService(List<SimClient> servers, String id) {
    Holding owner = stage.hold("a", RACK, id);
    var served = new ArrayList<Integer>();
    for (SimClient server : servers) {
      server
          .activate(RACK, id, Claim.WAIT)
          .whenDone(
              held -> {
                served.add(servers.indexOf(server));
                stage.world.after(ofMillis(300), () -> server.release(held));
              },
              _ -> {});
      stage.world.runFor(ofMillis(800));
    }
    stage.await(stage.client("a").release(owner));
    stage.run(5);
    return served;
  }
}
