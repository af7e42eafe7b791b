package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A game server stands still for longer than its lease, and another takes its object. */
class FrozenClocksTest {
  private static final Duration PAUSE = Duration.ofSeconds(30);

  private final Stage stage = Stage.of("a");
  private final Holding first = stage.hold("a", "inventory", "p");
  private final Machine<?> frozen = stage.client("a").machine();
  private final SimClient rival = stage.group.client("a");

  @Test
  void anOwnerThatWasPausedKnowsThatItsLeaseIsOver() {
    Holding second = pauseAndTakeOver();

    frozen.resume();

    assertThat(List.of(first, second)).filteredOn(Holding::isOwned).containsExactly(second);
  }

  @Test
  @ExpectedToFail(
      value = "frozen-clocks: a machine whose clocks all stood still cannot tell",
      withExceptions = AssertionError.class)
  void soDoesOneWhoseClocksStoodStill() {
    Holding second = pauseAndTakeOver();

    frozen.resumeUnaware(PAUSE);

    assertThat(List.of(first, second)).filteredOn(Holding::isOwned).containsExactly(second);
  }

  @Test
  void oneWhoseClocksStoodStillLearnsItFromARead() {
    Holding second = pauseAndTakeOver();

    frozen.resumeUnaware(PAUSE);

    assertThat(stage.refusal(stage.client("a").read(first)))
        .isIn(ErrorCode.SESSION_EXPIRED, ErrorCode.STALE_EPOCH);
    assertThat(List.of(first, second)).filteredOn(Holding::isOwned).containsExactly(second);
  }

  @Test
  void andCannotSave() {
    Holding second = pauseAndTakeOver();

    frozen.resumeUnaware(PAUSE);

    assertThat(stage.refusal(stage.client("a").write(first, "sword")))
        .isIn(ErrorCode.SESSION_EXPIRED, ErrorCode.STALE_EPOCH);
    stage.await(rival.release(second));
    assertThat(Stage.text(stage.await(rival.activate("inventory", "p", Claim.FAIL)))).isEmpty();
  }

  private Holding pauseAndTakeOver() {
    frozen.pause();
    stage.world.runFor(PAUSE);
    return stage.await(rival.activate("inventory", "p", Claim.FAIL));
  }
}
