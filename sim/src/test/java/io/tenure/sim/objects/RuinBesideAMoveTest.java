package io.tenure.sim.objects;

import static io.tenure.sim.objects.Forgetting.INVENTORY;
import static io.tenure.sim.objects.Forgetting.idIn;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.core.record.Key;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.sim.world.SimNetwork;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Cluster a gives up a damaged record while b still carries states that it has sent there. */
class RuinBesideAMoveTest {
  private static final String ID = idIn(INVENTORY, 0, "unlucky");
  private static final List<String> OTHERS =
      IntStream.range(0, 6).mapToObj(n -> idIn(INVENTORY, 0, "p" + n + "-")).toList();

  private final Stage stage = Stage.of("a", "b", "c");

  @Test
  void thoseThatNeverArrivedAreKeptAndTheOneThatDidIsNotServedOlder() {
    OTHERS.forEach(id -> stage.put("b", "inventory", id, "kept"));
    stage.put("b", "inventory", ID, "older");
    stage.drop(ClusterRequest.KindCase.RECEIVED, (from, to) -> true);
    SimNetwork.Fault uncollected =
        stage.drop(ClusterRequest.KindCase.COLLECT_FROM, (from, to) -> true);
    stage.put("a", "inventory", ID, "latest");
    ruin();
    SimNetwork.Fault unanswered = stage.world.network().drop(RuinBesideAMoveTest::carriesAState);
    OTHERS.forEach(id -> stage.client("a").activate("inventory", id, Claim.FAIL));
    stage.run(1);
    stage.killClient("a");

    stage.await(stage.group.node("a").giveUps().giveUp(null, "", "test", false));
    stage.run(3);
    unanswered.heal();
    uncollected.heal();
    stage.run(Forgetting.OWNERS_STOP_SECONDS);

    assertThat(OTHERS).map(id -> stage.shown("c", "inventory", id)).containsOnly("kept");
    assertThat(stage.shown("c", "inventory", ID)).isEqualTo("LOST");
    assertThat(stage.world.probe("rebuild_carried_state_kept")).isEqualTo(OTHERS.size());
    stage.group.check();
  }

  private static boolean carriesAState(SimNetwork.Flight flight) {
    return flight.to().cluster().equals("a")
        && flight.body() instanceof ClusterAnswer answer
        && !answer.getBody().isEmpty();
  }

  private void ruin() {
    stage.run(2);
    ByteString key =
        stage.records("a").stream()
            .filter(each -> each.kind() == Key.Kind.HOME && each.id().equals(ID))
            .findAny()
            .orElseThrow()
            .bytes();
    stage.group.hosts("a").forEach(host -> host.disk().corrupt(key));
    stage.run(90);
  }
}
