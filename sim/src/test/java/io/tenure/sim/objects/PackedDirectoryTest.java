package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.catalog.ObjectInfo;
import io.tenure.core.catalog.Pages;
import io.tenure.core.record.Key;
import io.tenure.core.wire.PageRequest;
import io.tenure.sim.group.Keeper;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What reads the directory, once the names of objects in cluster a are in its pages alone. */
class PackedDirectoryTest {
  private final List<String> ids = IntStream.range(0, 60).mapToObj(n -> "p" + n).toList();

  @Test
  void theNamesOfARetiredClusterAreListed() {
    Stage stage = packed("a", "b", "c");
    stage.darken("a");
    stage.retire("b", "a", "b");

    var all = PageRequest.newBuilder().setEndHash(Pages.HASH_END).build();
    Pages.Page page =
        stage.await(stage.group.node("b").objects().pages().read("inventory", 2, true, all));

    assertThat(page.objects()).map(ObjectInfo::id).containsExactlyInAnyOrderElementsOf(ids);
  }

  @Test
  void aBackupRecordsTheNamesThatWereLost() {
    Stage stage = packed("a", "b");
    var forgetting = new Forgetting(stage);
    forgetting.giveUp("a", Forgetting.INVENTORY, 0);
    stage.run(Forgetting.OWNERS_STOP_SECONDS);
    stage.awaitHandover("a");

    var keeper = new Keeper(stage.group, () -> stage.group.hosts("b").getFirst(), Keeper.PATIENCE);

    assertThat(keeper.backup().absences().keySet())
        .map(Keeper.Name::id)
        .containsExactlyInAnyOrderElementsOf(
            ids.stream().filter(id -> Forgetting.shardOf(id) == 0).toList());
  }

  @Test
  void objectsWhoseOnlyPagesAreRuinedAreRefusedAndThenFoundAgain() {
    Stage stage = packed("a");
    stage.run(2);
    stage.records("a").stream()
        .filter(key -> key.id().equals("#0"))
        .distinct()
        .forEach(page -> stage.group.hosts("a").forEach(host -> host.disk().corrupt(page.bytes())));
    stage.run(90);
    assertThat(stage.shown("a", "inventory", "new")).isEqualTo("UNAVAILABLE");

    new Forgetting(stage).giveUpRuins("a");
    stage.run(10);

    assertThat(ids)
        .map(
            id ->
                stage.await(
                    stage
                        .group
                        .node("a")
                        .objects()
                        .directory()
                        .firstHome(Forgetting.INVENTORY, id)))
        .containsOnly(1);
    assertThat(stage.shown("a", "inventory", "new")).isEqualTo("NOT_FOUND");
  }

  private Stage packed(String... clusters) {
    Stage stage = Stage.of(clusters);
    ids.forEach(id -> stage.put("a", "inventory", id, "sword"));
    for (int seconds = 0; seconds < 60 && hasRows(stage); seconds++) {
      stage.run(1);
    }
    assertThat(hasRows(stage)).isFalse();
    return stage;
  }

  private static boolean hasRows(Stage stage) {
    return stage.group.clusters().stream()
        .flatMap(cluster -> stage.records(cluster).stream())
        .anyMatch(key -> key.kind() == Key.Kind.DIRECTORY && key.id().contains("/"));
  }
}
