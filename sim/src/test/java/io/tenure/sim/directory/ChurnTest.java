package io.tenure.sim.directory;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.port.Release;
import io.tenure.core.wire.DirectoryCall.Step;
import io.tenure.sim.group.ConfigurationWatch;
import io.tenure.sim.world.SimNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Rivals race for each name while clusters come and go faster than their slots change hands. Most
 * decisions are never learned, so that keepers are left with bare votes and promises.
 */
class ChurnTest {
  private static final String CLUSTERS = "abcdefgh";
  private static final int STEPS = 2_500;
  private static final int STEPS_PER_NAME = 4;

  private static final IntSummaryStatistics DECIDED = new IntSummaryStatistics();

  private final Map<String, Integer> homes = new LinkedHashMap<>();
  private final List<String> wrong = new ArrayList<>();
  private SplittableRandom dice = new SplittableRandom(0);

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("churn.seeds", 12));
  }

  @AfterAll
  static void manyNamesWereDecided() {
    assertThat(DECIDED.getAverage()).isGreaterThan(STEPS / STEPS_PER_NAME / 4.0);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aNameHasOneFirstHomeWhoeverKeepsIt(long seed) {
    dice = new SplittableRandom(seed);
    int joined = dice.nextInt(1, 8);
    boolean upgrades = seed % 3 == 0;
    var rig =
        new Rig(
            seed,
            CLUSTERS.substring(0, joined),
            CLUSTERS.substring(joined),
            upgrades ? Release.V0_2 : Release.CURRENT);
    double loss = dice.nextDouble(0.3);
    rig.drop(call -> dice.nextDouble() < (call.is(Step.LEARN) && !call.isShipped() ? 0.9 : loss));
    rig.world.network().duplication(0.02);
    rig.world.network().reordering(dice.nextDouble(0.1));

    for (int step = 0; step < STEPS; step++) {
      rig.world.runFor(Duration.ofMillis(40));
      int newest = step / STEPS_PER_NAME;
      race(rig, "1/n" + Math.max(0, newest - dice.nextInt(dice.nextInt(4) == 0 ? 200 : 3)));
      if (dice.nextInt(60) == 0) {
        change(rig);
      }
      if (dice.nextInt(60) == 0) {
        trouble(rig);
      }
      if (upgrades && step == STEPS / 3) {
        rig.upgrade();
      }
    }
    rig.world.network().heal();
    rig.run(30);
    List<String> staying = ConfigurationWatch.joined(rig.group.configurations().latest());
    rig.awaitRest(staying.getFirst());
    Rig.names(CLUSTERS).stream()
        .filter(cluster -> !staying.contains(cluster))
        .forEach(cluster -> rig.host(cluster).powerOff());

    assertThat(wrong).isEmpty();
    assertThat(homes).hasSizeGreaterThan(STEPS / STEPS_PER_NAME / 10);
    DECIDED.accept(homes.size());
    homes.forEach(
        (name, home) ->
            assertThat(rig.homeOf(staying.getFirst(), name, 99)).as(name).isEqualTo(home));
  }

  private void race(Rig rig, String name) {
    int proposal = dice.nextInt(4);
    boolean existed = homes.containsKey(name);
    rig.resolve(anyCluster(), name, proposal)
        .whenDone(
            home -> {
              if (home == 0 ? existed : !home.equals(homes.computeIfAbsent(name, _ -> home))) {
                wrong.add(name + " had home " + homes.get(name) + ", and then " + home);
              }
            },
            refused -> {});
  }

  private void change(Rig rig) {
    List<String> joined = ConfigurationWatch.joined(rig.group.configurations().latest());
    boolean adds = joined.contains(anyCluster()) ? dice.nextInt(4) == 0 : dice.nextInt(4) > 0;
    List<String> some =
        dice.ints(dice.nextInt(1, 5), 0, CLUSTERS.length())
            .mapToObj(i -> CLUSTERS.substring(i, i + 1))
            .distinct()
            .filter(cluster -> joined.contains(cluster) != adds)
            .toList();
    rig.group.inject(
        rig.host(joined.get(dice.nextInt(joined.size()))),
        adds ? new ConfigChange.Add(some) : new ConfigChange.Retire(some, true, null));
  }

  /** A cluster restarts, goes dark, or hears nothing of which lists are finished. */
  private void trouble(Rig rig) {
    String cluster = anyCluster();
    int kind = dice.nextInt(6);
    if (kind == 0) {
      rig.host(cluster).restart();
      return;
    }
    SimNetwork.Fault fault =
        kind == 1 ? rig.group.isolate(rig.group.site(cluster)) : rig.keepIgnorant(cluster);
    rig.world.after(Duration.ofMillis(dice.nextInt(kind == 1 ? 10_000 : 30_000)), fault::heal);
  }

  private String anyCluster() {
    return Character.toString(CLUSTERS.charAt(dice.nextInt(CLUSTERS.length())));
  }
}
