package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Holding;
import org.junit.jupiter.api.Test;

class RepeatedPostTest {
  private final Stage stage = Stage.of("a", "b");
  private final Exchanges story = new Exchanges(stage);

  @Test
  void isNotDeniedBecauseItsReceiverWasDeletedAfterTakingIt() {
    long issued = stage.world.wallMillis();
    Holding bob = story.holding("b", "inventory", "bob", "");
    story.post("a", "inventory", "bob", "coins", issued);
    story.consumeAll("b", bob, "coins");
    stage.await(stage.client("b").delete(bob));
    stage.run(5);

    assertThat(story.post("a", "inventory", "bob", "coins", issued)).isEqualTo("TOO_OLD");
    assertThat(story.post("b", "inventory", "bob", "coins", issued)).isEqualTo("TOO_OLD");
    assertThat(story.post("a", "inventory", "bob", "gems", issued + 1)).isEqualTo("NOT_FOUND");
  }
}
