package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class DeletedNamesTest {
  @Test
  @ExpectedToFail(
      value = "names-fill-heaps: a name's tombstone and directory entry are never dropped",
      withExceptions = AssertionError.class)
  void aDeletedNameLeavesNothingInTheEnd() {
    Stage stage = Stage.of("a");
    stage.await(stage.client("a").delete(stage.hold("a", "inventory", "p")));

    stage.run(900);

    assertThat(stage.records("a")).noneMatch(key -> key.id().equals("p"));
  }
}
