package io.tenure.sim.layout;

import static io.tenure.sim.layout.Rig.BY_RACK;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A cluster of thirty that an earlier release scattered its shards over. */
class MovingIntoCellsTest {
  private static final int OBJECTS = 64;

  private final SimGroup group = new SimGroup(new World(1), Settings.DEFAULTS);
  private final Rig rig = new Rig(group, "use");

  @Test
  void itMovesOnlyOnceItIsUpgradedWhileSavesGoOnAndThenOutlivesARackWithinItsCells() {
    group.addCluster("use", 30, 5);
    Machine<Node> old = rig.host("h30");
    old.install(Release.V0_4_1);
    group.init(96);
    group.found(List.of("use"), Rig.classes(BY_RACK));
    assertThat(mostPartners(rig.settle().populate(OBJECTS, 100))).isGreaterThan(10);
    SimClient game = group.client("use");
    List<Holding> held = rig.holdAll(game);

    old.install(Release.CURRENT);
    old.restart();
    rig.world.runFor(ofSeconds(1));
    for (int second = 0; mostPartners(rig) > 4; second++) {
      assertThat(second).isLessThan(120);
      saveAllWithin(200, game, held);
      assertThat(rig.shards()).allMatch(shard -> shard.getCompleteCount() >= 2);
      rig.world.runFor(ofSeconds(1));
    }

    rig.settle().rack("r2").forEach(Machine::powerOff);
    saveAllWithin(1_000, game, held);
    rig.world.await(game.close());
    assertThat(mostPartners(rig.settle())).isEqualTo(3);
    rig.assertOnePerRack();
    rig.assertNothingLost();
  }

  private void saveAllWithin(int millis, SimClient game, List<Holding> held) {
    var saves =
        Async.all(
            IntStream.range(0, OBJECTS)
                .mapToObj(n -> game.write(held.get(n), rig.state(n)))
                .toList());
    rig.world.runUntil(ofMillis(millis), saves::succeeded);
  }

  /** The most hosts that any one shares shards with. */
  private static long mostPartners(Rig rig) {
    List<List<String>> layouts = rig.layouts();
    return rig.loads().keySet().stream()
        .mapToLong(
            host ->
                layouts.stream()
                    .filter(layout -> layout.contains(host))
                    .flatMap(List::stream)
                    .filter(other -> !other.equals(host))
                    .distinct()
                    .count())
        .max()
        .orElseThrow();
  }
}
