package io.tenure.sim.objects;

import static io.tenure.sim.objects.Forgetting.ESCROW;
import static io.tenure.sim.objects.Forgetting.idIn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.tenure.client.Holding;
import io.tenure.core.record.Key;
import io.tenure.sim.world.SimNetwork;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cluster a is the only one left, and gives up a damaged record while b still hands over to it. */
class RuinAtAnHeirTest {
  private static final String ID = idIn(ESCROW, 0, "unlucky");
  private static final String STATE = "the latest state";
  private static final List<String> OTHERS =
      IntStream.range(0, 6).mapToObj(n -> idIn(ESCROW, 0, "p" + n + "-")).toList();

  private final Stage stage = Stage.of("a", "b");

  @AfterEach
  void noPromiseIsBroken() {
    stage.group.check();
  }

  @Test
  void whatItHasYetToTakeIsKept() {
    OTHERS.forEach(id -> stage.put("b", "escrow", id, "kept"));
    SimNetwork.Fault stalled = retire();

    saveRuinAndGiveUp(true);
    stalled.heal();
    stage.run(Forgetting.OWNERS_STOP_SECONDS);
    stage.awaitHandover("a");
    stage.darken("b");

    assertThat(OTHERS).map(id -> stage.shown("a", "escrow", id)).containsOnly("kept");
    assertThat(stage.shown("a", "escrow", ID)).isEqualTo("LOST");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void butOneThatItTookFromAStandbyAndChangedIsNotServedOlder(boolean inItsKey) {
    stage.put("b", "escrow", ID, "an older state");
    OTHERS.forEach(id -> stage.put("b", "escrow", id, "kept"));
    SimNetwork.Fault stalled = retire();
    SimNetwork.Fault dark = stage.darken("b");
    stage.run(30);

    saveRuinAndGiveUp(inItsKey);
    dark.heal();
    stage.run(10);

    assertThat(OTHERS).map(id -> stage.shown("a", "escrow", id)).containsOnly("kept");
    assertThat(stage.world.probe("handover_from_standbys")).isPositive();
    assertThat(stage.shown("a", "escrow", ID)).isIn("UNAVAILABLE", "LOST");
    stalled.heal();
    stage.run(Forgetting.OWNERS_STOP_SECONDS);
    stage.awaitHandover("a");
    assertThat(stage.shown("a", "escrow", ID)).isEqualTo("LOST");
  }

  @Test
  void theRetiredClustersOwnersGoOnSaving() {
    Holding held = stage.hold("b", "escrow", OTHERS.getFirst());
    stage.put("a", "escrow", ID, STATE);
    var forgetting = new Forgetting(stage);
    forgetting.ruin("a", List.of(ID));
    retire();
    assertThat(catchThrowable(() -> stage.await(stage.client("b").write(held, "one")))).isNull();

    forgetting.giveUpRuins("a");
    stage.run(3);

    stage.await(stage.client("b").write(held, "two"));
  }

  private SimNetwork.Fault retire() {
    SimNetwork.Fault stalled = new Forgetting(stage).stallSweeps();
    stage.retire("a", "b", "a");
    stage.run(3);
    return stalled;
  }

  private void saveRuinAndGiveUp(boolean inItsKey) {
    stage.put("a", "escrow", ID, STATE);
    stage.run(2);
    for (ByteString bytes : inItsKey ? keys() : List.of(ByteString.copyFromUtf8(STATE))) {
      stage.group.hosts("a").forEach(host -> host.disk().corrupt(bytes));
    }
    stage.run(90);
    stage.await(stage.group.node("a").giveUps().giveUp(null, "", "test", false));
    stage.client("a");
    stage.killClient("a");
  }

  /** Under its own seat, and under b's if it came from there. */
  private List<ByteString> keys() {
    return stage.records("a").stream()
        .filter(key -> key.kind() == Key.Kind.HOME && key.id().equals(ID))
        .map(Key::bytes)
        .toList();
  }
}
