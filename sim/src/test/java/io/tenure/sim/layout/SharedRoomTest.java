package io.tenure.sim.layout;

import static io.tenure.sim.layout.Rig.BY_RACK;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.wire.ShardState;
import io.tenure.sim.world.Machine;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A host's room is shared by all shards and classes, so none can be placed as if it were alone. */
class SharedRoomTest {
  private static final long MIB = 1 << 20;

  /** Seven hosts hold 110 replicas each. Six need 128. */
  @Test
  void underACapOthersMakeRoomForALostHostsShards() {
    Rig rig = Rig.of(7, 4, 128, BY_RACK, "shards <= 140").populate(64, 100);
    assertThat(rig.ask(layout -> layout.safeToStop("h7")).safe()).isTrue();

    rig.host("h7").kill();
    rig.world.runFor(ofSeconds(1));

    assertThat(rig.shards()).allMatch(shard -> shard.getOpen().getUnmet().isEmpty());
    rig.assertOnePerRack();
    rig.settle().assertNothingLost();
    assertThat(held(rig).values()).allMatch(replicas -> replicas <= 140);
  }

  @Test
  void andForThoseOfOneThatIsStoppingBeforeItEnds() {
    Rig rig = Rig.of(7, 4, 128, BY_RACK, "shards <= 140");

    rig.world.await(rig.host("h7").get().shards().handOver());

    assertThat(rig.loads()).doesNotContainKey("h7");
    assertThat(rig.shards()).allMatch(shard -> shard.getOpen().getUnmet().isEmpty());
  }

  /** There is room for the class's replicas, but not beside the directory's. */
  @Test
  void aStopIsNotSafeIfAllTablesTogetherWouldPassTheCap() {
    Rig rig = Rig.of(7, 7, 128, BY_RACK, "shards <= 124");

    assertThat(rig.ask(layout -> layout.safeToStop("h7")).reasons())
        .anyMatch(reason -> reason.contains("shards <= 124"));
  }

  @Test
  void addedHostsGetTheirShareOfSeveralSmallClassesTogether() {
    Rig rig = Rig.of(8, 8, 16, BY_RACK);
    List<ClassSpec> classes =
        IntStream.range(0, 10)
            .mapToObj(n -> new ClassSpec("small" + n, 3, false, List.of(BY_RACK)))
            .toList();
    rig.group.change("use", new ConfigChange.ApplyClasses(classes));
    rig.settle();

    List.of("r9", "r10").forEach(rack -> rig.group.addHost("use", Map.of("rack", rack)).start());
    rig.world.runFor(ofSeconds(30));

    double share = 12 * 16 * 3 / 10.0;
    assertThat(held(rig.settle()).values()).hasSize(10).allMatch(n -> n >= 0.97 * share);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aSmallDiskComesToRestAtAPreferredBound(long seed) {
    Rig rig = Rig.seeded(seed, 4, 4, 64, BY_RACK, "prefer freedisk > 30%").populate(300, 200_000);
    Machine<Node> small = rig.group.addHost("use", Map.of("rack", "r5"));
    small.disk().capacity(40 * MIB);
    small.start();
    rig.world.runFor(ofSeconds(90));
    List<List<String>> rested = rig.layouts();

    for (int second = 0; second < 40; second++) {
      rig.world.runFor(ofSeconds(1));
      assertThat(rig.movedSince(rested)).isZero();
    }
    assertThat(rig.loads()).containsKey("h5");
  }

  private static Map<String, Integer> held(Rig rig) {
    var held = new TreeMap<String, Integer>();
    for (ShardState shard : rig.group.node("use").shards().map().states()) {
      shard.getPlacement().getHostsList().forEach(host -> held.merge(host, 1, Integer::sum));
    }
    return held;
  }
}
