package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.record.Key;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A distant standby comes back, and two primaries send it the writes that it has missed. */
class MissedCopyPaceTest {
  private static final Duration ROUND_TRIP = Duration.ofMillis(300);

  private final Stage stage =
      new Stage(new World(1), 3, MissedCopyPaceTest::placeFarAway, List.of("a", "b", "c"));

  @Test
  void smallStatesGoManyAtATime() {
    missWrites(1_200, "new");

    stage.run(20);

    assertThat(copies()).isEqualTo(1_200);
  }

  @Test
  void largeStatesGoTwoAtATime() {
    missWrites(30, "x".repeat(600_000));

    for (int round = 0; round < 200; round++) {
      long before = copies();
      stage.world.runFor(ROUND_TRIP.dividedBy(2));
      assertThat(copies() - before).isLessThanOrEqualTo(2 * 2);
    }

    assertThat(copies()).isEqualTo(30);
  }

  private static void placeFarAway(SimGroup group) {
    List.of("a", "b").forEach(other -> group.world().network().roundTrip(other, "c", ROUND_TRIP));
  }

  /** Ends as the first copy arrives. */
  private void missWrites(int count, String state) {
    SimNetwork.Fault cut = stage.darken("c");
    for (int deal = 0; deal < count; deal++) {
      stage.put("a", "escrow", "deal" + deal, state);
    }
    stage.run(15);
    cut.heal();
    assertThat(stage.world.pollWithin(Duration.ofMinutes(1), () -> copies() > 0)).isTrue();
  }

  private long copies() {
    return stage.records("c").stream().filter(key -> key.kind() == Key.Kind.COPY).count();
  }
}
