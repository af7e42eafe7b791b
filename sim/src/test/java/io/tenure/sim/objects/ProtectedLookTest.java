package io.tenure.sim.objects;

import static io.tenure.core.wire.ClusterRequest.KindCase.CHECK_OPEN;
import static io.tenure.sim.objects.Exchanges.CLUSTER;
import static io.tenure.sim.objects.Exchanges.RACK;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.wire.ClusterRequest;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A look at a protected object waits for a standby's word. */
class ProtectedLookTest {
  private static final int LARGE_BYTES = 1 << 20;
  private static final String LARGE = "x".repeat(LARGE_BYTES);

  private final Stage stage = Stage.of("a", "b", "c");
  private final Exchanges story = new Exchanges(stage);

  @ParameterizedTest
  @ValueSource(ints = {3, LARGE_BYTES})
  void andLeavesItsClusterForNothingElse(int bytes) {
    stage.put("a", CLUSTER, "cat", "x".repeat(bytes));
    stage.run(3);
    var asked = new ArrayList<ClusterRequest.KindCase>();
    stage
        .world
        .network()
        .watch(
            flight -> {
              if (Exchanges.about("cat").test(flight)
                  && !flight.from().cluster().equals(flight.to().cluster())) {
                asked.add(((ClusterRequest) flight.body()).getKindCase());
              }
            });
    long began = stage.world.nowNanos();

    assertThat(story.look("a", CLUSTER, "cat").length()).isEqualTo(bytes);
    assertThat(stage.world.nowNanos() - began).isLessThan(Stage.ROUND_TRIP.toNanos() * 5 / 4);
    assertThat(asked).containsExactly(CHECK_OPEN, CHECK_OPEN);
  }

  @Test
  void andMeanwhileTakesNoRoomFromReads() {
    List<String> ids = List.of(Exchanges.inShard(0, "ann"), Exchanges.inShard(1, "ann"));
    var holds = new ArrayList<Hold>();
    for (String id : ids) {
      stage.put("a", CLUSTER, id, LARGE);
      stage.put("a", RACK, id, LARGE);
      holds.add(stage.holdPastTheLibrary("a", RACK, id));
    }
    stage.drop(CHECK_OPEN, (_, _) -> true);
    for (int n = 0; n < 80; n++) {
      var look = Request.newBuilder().setLook(Requests.name(CLUSTER, ids.get(n % 2)));
      stage.client("a").raw(stage.group.hosts("a").getFirst(), look);
      stage.world.runFor(Duration.ofMillis(10));
    }

    for (Hold hold : holds) {
      assertThat(stage.raw("a", Request.newBuilder().setRead(hold)).getFailure().getMessage())
          .isEmpty();
    }
  }
}
