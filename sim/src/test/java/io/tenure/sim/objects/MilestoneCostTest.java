package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Settings;
import io.tenure.core.rpc.Async;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the controllers log so that disks which are put back can be noticed. */
class MilestoneCostTest {
  private static final List<String> CLUSTERS = List.of("a", "b", "c");
  private static final Duration MINUTE = Duration.ofMinutes(1);

  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);

  @ParameterizedTest
  @CsvSource({"3,1", "24,100"})
  void itIsOneEntryARenewalUnderAnyLoadAndNoneWhenIdle(int hosts, int objects) {
    CLUSTERS.forEach(cluster -> group.addCluster(cluster, cluster.equals("a") ? hosts : 3, 3));
    group.init(32);
    group.found(CLUSTERS, List.of(SimGroup.INVENTORY));
    SimClient owner = group.client("a");
    List<Holding> held =
        IntStream.range(0, objects)
            .mapToObj(
                at -> world.await(owner.activate("inventory", "p" + at, Claim.FAIL.orCreate())))
            .toList();
    world.runFor(MINUTE);

    assertThat(entriesInAMinute(() -> {})).containsOnly(0L);
    Runnable saveAll =
        () -> world.await(Async.all(held.stream().map(each -> owner.write(each, "x")).toList()));
    assertThat(entriesInAMinute(saveAll)).allMatch(entries -> entries >= 28 && entries <= 31);
  }

  private List<Long> entriesInAMinute(Runnable work) {
    List<Long> before = CLUSTERS.stream().map(this::position).toList();
    long end = world.nowNanos() + MINUTE.toNanos();
    while (world.nowNanos() < end) {
      work.run();
      world.runFor(Duration.ofMillis(200));
    }
    return CLUSTERS.stream()
        .map(cluster -> position(cluster) - before.get(CLUSTERS.indexOf(cluster)))
        .toList();
  }

  private long position(String cluster) {
    return group.node(cluster).controller().position();
  }
}
