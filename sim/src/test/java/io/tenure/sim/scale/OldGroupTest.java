package io.tenure.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Settings;
import io.tenure.core.config.change.Chains;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.GossipNews;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A group that has seen decades of changes, in which one cluster has inherited every old seat. */
class OldGroupTest {
  private static final int CHANGES = 2_000;
  private static final int CLASSES = 64;

  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private int announcements;
  private int peeks;

  @Test
  void findingAnObjectAndRetiringTheHeirTakeNoMoreMessagesThanInAYoungGroup() {
    growOld();
    assertThat(group.configurations().latest().getSerializedSize()).isLessThan(80 << 10);
    SimClient game = group.client("heir");
    Holding first = world.await(game.activate("c1", "p", Claim.FAIL.orCreate()));
    world.await(game.write(first, "sword"));
    world.await(game.release(first));
    world
        .network()
        .watch(
            flight -> {
              announcements +=
                  flight.body() instanceof GossipNews news && news.getFactsCount() > 0 ? 1 : 0;
              peeks += flight.body() instanceof ClusterRequest request && request.hasPeek() ? 1 : 0;
            });

    world.await(group.node("stays").objects().inspector().show("c1", "p", false, false));
    group.change("stays", new ConfigChange.Retire(List.of("heir"), false, "stays"));
    awaitHandover();

    assertThat(peeks).isBetween(1, 2);
    assertThat(announcements).isBetween(1, 10 * CLASSES);
    Holding found = world.await(group.client("stays").activate("c1", "p", Claim.FAIL));
    assertThat(found.contents().getState().toStringUtf8()).isEqualTo("sword");
  }

  /** The classes come last only to keep the test short. Each gets a chain for every old seat. */
  private void growOld() {
    List<String> visitors = List.of("visitor");
    group.skipComparingMaps();
    List.of("heir", "stays", "visitor").forEach(cluster -> group.addCluster(cluster, 1, 1));
    group.init(1);
    group.found(List.of("heir", "stays"), List.of());
    for (int changes = 0; changes < CHANGES; changes += 2) {
      group.change("stays", new ConfigChange.Add(visitors));
      group.change("stays", new ConfigChange.Retire(visitors, false, "heir"));
      if (changes % 20 == 0) {
        awaitHandover();
      }
    }
    List<ClassSpec> classes =
        IntStream.rangeClosed(1, CLASSES)
            .mapToObj(i -> new ClassSpec("c" + i, 1, false, List.of()))
            .toList();
    group.change("stays", new ConfigChange.ApplyClasses(classes));
    group.awaitServing();
  }

  private void awaitHandover() {
    var view = group.node("stays").group();
    assertThat(
            world.pollWithin(
                Duration.ofMinutes(5),
                () ->
                    view.configuration().getChainsList().stream()
                        .allMatch(
                            chain ->
                                Chains.superseded(chain).stream()
                                    .allMatch(list -> view.finished(chain, list)))))
        .isTrue();
  }
}
