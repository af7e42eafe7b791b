package io.tenure.sim.objects;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.config.change.Change;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The owners in a live cluster have a minute to save once it is retired. */
class MinuteToSaveTest {
  @Test
  void anObjectThatOutlivesARack() {
    savesLateInTheMinute(SimGroup.INVENTORY.name());
  }

  @Test
  @ExpectedToFail(
      value = "minute-to-save: its owner has only as long as the retired cluster's standing",
      withExceptions = AssertionError.class)
  void anObjectThatOutlivesItsCluster() {
    savesLateInTheMinute(SimGroup.ESCROW.name());
  }

  private static void savesLateInTheMinute(String className) {
    SimGroup group = SimGroup.serving(1, List.of("a", "b", "c"));
    SimClient client = group.client("a");
    Holding held = group.world().await(client.activate(className, "x", Claim.FAIL.orCreate()));

    group.change("b", new Change.Retire(List.of("a"), false, "b"));
    group.world().runFor(ofSeconds(45));

    assertThat(catchThrowable(() -> group.world().await(client.write(held, "last")))).isNull();
  }
}
