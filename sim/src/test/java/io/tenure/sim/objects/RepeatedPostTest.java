package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Holding;
import java.time.Duration;
import java.util.stream.Stream;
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

  @Test
  void norOnceAMintedReceiverIsForgotten() {
    long issued = stage.world.wallMillis();
    Holding match = stage.await(stage.client("b").mint("inventory"));
    assertThat(story.post("a", "inventory", match.id(), "coins", issued)).isEqualTo("new");
    story.consumeAll("b", match, "coins");
    stage.await(stage.client("b").delete(match));
    stage.run(120);

    assertThat(story.post("a", "inventory", match.id(), "coins", issued)).isEqualTo("TOO_OLD");
  }

  @Test
  void norBecauseTheClocksWereSetBack() {
    long issued = stage.world.wallMillis();
    stage.put("b", "inventory", "bob", "");
    story.post("a", "inventory", "bob", "coins", issued);
    setClocksBack();

    assertThat(story.post("a", "inventory", "bob", "coins", issued)).isEqualTo("repeat");
  }

  @Test
  void aNewPostIsTakenOnceAClockThatWasBehindIsPutRight() {
    long issued = stage.world.wallMillis();
    Holding bob = story.holding("b", "inventory", "bob", "");
    setClocksBack();
    assertThat(story.post("a", "inventory", "bob", "gems", issued)).isEqualTo("UNKNOWN");
    stepClocks(Duration.ofHours(1));

    assertThat(story.post("a", "inventory", "bob", "gems", issued)).isEqualTo("new");
    assertThat(story.post("a", "inventory", "bob", "gems", issued)).isEqualTo("repeat");
    assertThat(stage.await(stage.client("b").inbox(bob)).getLettersList()).hasSize(1);
  }

  private void setClocksBack() {
    stepClocks(Duration.ofHours(-1));
  }

  private void stepClocks(Duration step) {
    Stream.of("a", "b")
        .flatMap(cluster -> stage.group.hosts(cluster).stream())
        .forEach(host -> host.stepWallClock(step));
  }
}
