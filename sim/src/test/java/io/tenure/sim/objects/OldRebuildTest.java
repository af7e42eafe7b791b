package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.wire.ShardsDrained;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Cluster a was rebuilt while it was alone, which wrote off the whole directory. */
class OldRebuildTest {
  private final Stage stage = new Stage(List.of("a"), "b", "c");
  private final List<String> ids = IntStream.range(0, 8).mapToObj(n -> "p" + n).toList();

  @Test
  void newNamesAreMadeWhileItIsDarkAndItsOwnAreNotMadeAgain() {
    ids.forEach(id -> stage.put("a", "inventory", id, "sword"));
    stage.rebuild("a");
    stage.awaitHandover("a");
    stage.group.change("a", new ConfigChange.Add(List.of("b", "c")));
    stage.awaitHandover("a");
    stage.run(10);

    stage.darken("a");

    ids.forEach(id -> stage.put("b", "inventory", "new-" + id, "stick"));
    assertThat(ids).map(id -> stage.shown("c", "inventory", "new-" + id)).containsOnly("stick");
    assertThat(ids).map(id -> stage.shown("b", "inventory", id)).containsOnly("UNAVAILABLE");
  }

  @Test
  void noNameIsNewWhileItIsDarkBeforeItsHandoverHasEnded() {
    ids.forEach(id -> stage.put("a", "inventory", id, "sword"));
    stage
        .world
        .network()
        .drop(
            flight ->
                flight.body() instanceof ShardsDrained drained
                    && drained.getFact().getTable() == Forgetting.INVENTORY);
    stage.rebuild("a");
    stage.group.change("a", new ConfigChange.Add(List.of("b", "c")));
    stage.run(30);

    stage.darken("a");

    assertThat(ids)
        .map(id -> stage.shown("b", "inventory", "new-" + id))
        .containsOnly("UNAVAILABLE");
  }
}
