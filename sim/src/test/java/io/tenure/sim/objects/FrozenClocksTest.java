package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A game server stands still for longer than its lease, and another takes its object. */
class FrozenClocksTest {
  private static final Duration PAUSE = Duration.ofSeconds(30);

  private final Stage stage = Stage.of("a");

  @Test
  void anOwnerThatWasPausedKnowsThatItsLeaseIsOver() {
    assertOneOwnerAfter(Machine::resume);
  }

  @Test
  @ExpectedToFail(
      value = "frozen-clocks: a machine whose clocks all stood still cannot tell",
      withExceptions = AssertionError.class)
  void soDoesOneWhoseClocksStoodStill() {
    assertOneOwnerAfter(machine -> machine.resumeUnaware(PAUSE));
  }

  private void assertOneOwnerAfter(Consumer<Machine<?>> wake) {
    Holding first = stage.hold("a", "inventory", "p");
    Machine<?> frozen = stage.client("a").machine();
    frozen.pause();
    stage.world.runFor(PAUSE);
    Holding second = stage.await(stage.group.client("a").activate("inventory", "p", Claim.FAIL));

    wake.accept(frozen);

    assertThat(List.of(first, second)).filteredOn(Holding::isOwned).containsExactly(second);
  }
}
