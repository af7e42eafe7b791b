package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.record.Key;
import io.tenure.core.work.Permit;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A protected object is kept in three clusters, even if one was dark when it was last saved. */
class MissedCopyTest {
  private final Stage stage = Stage.of("a", "b", "c");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStandbyThatMissedAWriteGetsItWhenItIsBack(boolean homeRestarts) {
    stage.put("a", "escrow", "deal", "old");
    stage.run(1);
    SimNetwork.Fault cut = stage.darken("c");
    stage.put("a", "escrow", "deal", "new");
    stage.run(5);
    if (homeRestarts) {
      stage.group.hosts("a").forEach(Machine::restart);
    }
    assertThat(copiesIn("c")).containsExactly("old");

    cut.heal();
    stage.run(60);

    assertThat(copiesIn("c")).containsExactly("new");
    long sent = stage.world.probe("record_copied_again");
    stage.run(60);
    assertThat(stage.world.probe("record_copied_again")).isEqualTo(sent);
    stage.group.check();
  }

  @Test
  void soItDoesIfThePrimaryStopsBeforeThatCopyHasFailed() {
    stage.put("a", "escrow", "deal", "old");
    stage.run(1);
    SimNetwork.Fault cut = stage.group.isolate(stage.group.site("c"));
    stage.put("a", "escrow", "deal", "new");
    stage.group.hosts("a").forEach(Machine::restart);
    stage.run(5);
    assertThat(copiesIn("b")).containsExactly("new");
    assertThat(copiesIn("c")).containsExactly("old");

    cut.heal();
    stage.run(120);

    assertThat(copiesIn("c")).containsExactly("new");
  }

  private List<String> copiesIn(String cluster) {
    return stage.group.hosts(cluster).stream()
        .flatMap(host -> host.get().loop().shards().primaries().stream())
        .flatMap(
            primary ->
                primary.scan().next(1_000).stream()
                    .filter(key -> Key.parse(key).kind() == Key.Kind.COPY)
                    .map(key -> primary.body(key, Permit.WITHIN_STEP).toStringUtf8()))
        .toList();
  }
}
