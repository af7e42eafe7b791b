package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A claimant on the owner's own client, beside those on others. */
class OwnClaimantsTest {
  private final Stage stage = Stage.of("a");

  @Test
  @ExpectedToFail(
      value = "own-claimant-is-passed: it has no place in the host's line until the owner lets go",
      withExceptions = AssertionError.class)
  void isNotPassedByALaterOne() {
    Holding owner = stage.hold("a", "inventory", "p");
    var earlier = stage.client("a").activate("inventory", "p", Claim.WAIT);
    stage.run(1);
    var later = stage.group.client("a").activate("inventory", "p", Claim.WAIT);
    stage.run(1);

    stage.await(stage.client("a").release(owner));
    stage.run(1);

    assertThat(earlier.isDone()).isTrue();
    assertThat(later.isDone()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "own-claimant-is-passed: nor has it one behind another claimant of its client",
      withExceptions = AssertionError.class)
  void norIsTheSecondOfTwo() {
    Holding owner = stage.hold("a", "inventory", "p");
    var first = stage.client("a").activate("inventory", "p", Claim.WAIT);
    first.whenDone(stage.client("a")::release, refusal -> {});
    var second = stage.client("a").activate("inventory", "p", Claim.WAIT);
    stage.run(1);
    var later = stage.group.client("a").activate("inventory", "p", Claim.WAIT);
    stage.run(1);

    stage.await(stage.client("a").release(owner));
    stage.run(1);

    assertThat(second.isDone()).isTrue();
    assertThat(later.isDone()).isFalse();
  }
}
