package io.tenure.sim.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.wire.ShardBatch;
import io.tenure.sim.world.World;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The quick path is the full one with its idle steps left out, so nothing may tell them apart. */
final class QuickPathTest {
  private record Run(Outcome outcome, List<Integer> entries) {}

  @Test
  void aSeedSendsTheSameHeadsAtTheSameTimesWhicheverPathItsCallsTake() {
    int wanted = Integer.getInteger("quick.seeds", 2);
    int compared = 0;
    for (long seed = 1; compared < wanted && seed <= 5L * wanted; seed++) {
      Run quick = run(seed, 1);
      // Some seeds protect every class.
      if (quick.outcome.probes().containsKey("path_quick")) {
        Run full = run(seed, 0);
        assertThat(quick.entries).as("seed %d", seed).isEqualTo(full.entries);
        assertThat(quick.outcome.fingerprint())
            .as("seed %d", seed)
            .isEqualTo(full.outcome.fingerprint());
        compared++;
      }
    }
    assertThat(compared).isEqualTo(wanted);
  }

  private static Run run(long seed, double quickShare) {
    var run = new SeededRun(seed, EnumSet.allOf(Trouble.class));
    World world = run.group().world();
    world.quickShare(quickShare);
    var entries = new ArrayList<Integer>();
    world
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof ShardBatch batch) {
                entries.add(batch.toByteString().hashCode());
              }
            });
    return new Run(run.run(), entries);
  }
}
