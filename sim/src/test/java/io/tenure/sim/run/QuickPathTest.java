package io.tenure.sim.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.wire.ShardBatch;
import io.tenure.sim.world.World;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The quick path is the full one with its idle steps left out, so nothing may tell them apart. */
final class QuickPathTest {
  private record Run(Outcome outcome, List<Integer> entries) {}

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("quick.seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aSeedSendsTheSameHeadsAtTheSameTimesWhicheverPathItsCallsTake(long seed) {
    Run quick = run(seed, 1);
    Run full = run(seed, 0);

    assertThat(quick.outcome.probes().get("path_quick"))
        .isPositive()
        .isEqualTo(full.outcome.probes().get("path_full"));
    assertThat(quick.entries).isEqualTo(full.entries);
    assertThat(quick.outcome.fingerprint()).isEqualTo(full.outcome.fingerprint());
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
