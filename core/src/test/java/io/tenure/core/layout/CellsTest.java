package io.tenure.core.layout;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.wire.ShardPlacement;
import io.tenure.placement.Cells;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the planner makes of cells. */
class CellsTest {
  private static final int SHARDS = 400;
  private static final String BY_RACK = "at most 1 per rack";
  private static final int[] FIVE_RACKS = {8, 8, 8, 8, 8};

  @ParameterizedTest
  @CsvSource({"8 8 8 8 8, 4", "10 10 10 10, 3", "12 12 12, 4", "12 10 8 6 4, 6", "40, 4"})
  void aHostHasFewPeersAndAtMostATenthMoreThanItWouldWithoutCells(String racks, int mostPeers) {
    int[] sizes = Arrays.stream(racks.split(" ", -1)).mapToInt(Integer::parseInt).toArray();
    var scattered = new PlannedCluster(SHARDS, sizes).addClass().settle();
    var inCells = new PlannedCluster(SHARDS, sizes).addClass().adjustCells().settle();

    assertThat(inCells.peers().getMax()).isLessThanOrEqualTo(mostPeers);
    assertThat(inCells.replicas().getMax())
        .isLessThanOrEqualTo(scattered.replicas().getMax() * 11 / 10);
  }

  @Test
  void aSmallClusterHasNoCellsAndNeitherHasOneWithFewShards() {
    assertThat(new PlannedCluster(SHARDS, 9, 10, 10).addClass().adjustCells().cells)
        .isEqualTo(Cells.NONE);
    assertThat(new PlannedCluster(16, FIVE_RACKS).addClass().adjustCells().cells)
        .isEqualTo(Cells.NONE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "at most 1 per zone",
        "prefer zone != z1",
        "host in (h1, h2, h9, h10, h17, h18)",
        "at least 1 where host in (h1, h40)",
        "prefer at least 2 where rack = r0",
        "prefer freedisk > 4GiB"
      })
  void everyRuleOutranksCellsThatWereMadeWithoutIt(String rule) {
    var cluster = new PlannedCluster(SHARDS, FIVE_RACKS).addClass().adjustCells();
    cluster.cells.cells().getFirst().hosts().forEach(host -> cluster.freeBytes.put(host, 3L << 30));

    cluster.addClass(rule).settle();

    assertThat(cluster.placements())
        .allMatch(placed -> placed.getHostsCount() == 3 && placed.getUnmet().isEmpty())
        .noneMatch(ShardPlacement::getRelaxed);
  }

  @Test
  void aLostHostsReplicasStayInItsCell() {
    PlannedCluster cluster = formed();
    cluster.down.add("h1");

    cluster.turn(true);

    assertThat(cluster.settle().copies).isEqualTo(30);
    assertThat(cluster.peers().getMax()).isEqualTo(4);
    assertThat(cluster.replicas().getMax()).isEqualTo(38);
  }

  @Test
  void aCellThatLosesMostOfItsHostsBorrowsFromOneOtherAndGivesThemBack() {
    PlannedCluster cluster = formed();
    for (String host : cluster.cells.cells().getFirst().hosts().subList(0, 3)) {
      cluster.down.add(host);
      cluster.turn(true);
    }

    assertThat(cluster.settle().placements())
        .allMatch(placed -> placed.getHostsCount() == 3)
        .noneMatch(placed -> placed.getHostsList().stream().anyMatch(cluster.down::contains));
    assertThat(cluster.peers().getMax()).isLessThanOrEqualTo(6);
    assertThat(cluster.replicas().getMax()).isLessThanOrEqualTo(44);

    cluster.down.clear();
    assertThat(cluster.settle().peers().getMax()).isEqualTo(4);
    assertThat(cluster.replicas().getMax()).isEqualTo(30);
  }

  @Test
  void aScatteredClusterMovesInAFewShardsAtATimeAndStaysEvenMeanwhile() {
    var cluster = new PlannedCluster(SHARDS, FIVE_RACKS).addClass(BY_RACK).settle().adjustCells();

    for (long copies = 0; cluster.turn(false) > 0; copies = cluster.copies) {
      assertThat(cluster.copies - copies).isLessThanOrEqualTo(cluster.hosts.size());
      assertThat(cluster.replicas().getMax()).isLessThanOrEqualTo(33);
    }

    assertThat(cluster.peers().getMax()).isEqualTo(4);
    assertThat(cluster.copies).isLessThan(3 * SHARDS * 11 / 10);
  }

  @Test
  void oneMoreHostCostsAtMostTwiceItsShareInCopies() {
    PlannedCluster cluster = formed();
    String added = cluster.addHost(0);

    cluster.adjustCells().settle();

    assertThat(cluster.replicasByHost().get(added)).isBetween(28, 30);
    assertThat(cluster.copies).isLessThanOrEqualTo(60);
  }

  @Test
  void howeverHostsComeAndGoEachHostAndShardIsInOneCellAndPlanningEnds() {
    var random = new Random(1);
    PlannedCluster cluster = formed();
    for (int step = 1; step <= 300; step++) {
      List<String> hosts = List.copyOf(cluster.hosts.keySet());
      if (random.nextInt(80) < hosts.size()) {
        cluster.hosts.remove(hosts.get(random.nextInt(hosts.size())));
      } else {
        cluster.addHost(random.nextInt(1 + random.nextInt(6)));
      }
      Cells cells = cluster.adjustCells().cells;

      assertThat(cluster.adjustCells().cells).isEqualTo(cells);
      if (!cells.equals(Cells.NONE)) {
        assertThat(cells.cells().stream().flatMap(cell -> cell.hosts().stream()).sorted())
            .isEqualTo(cluster.hosts.keySet().stream().sorted().toList());
        assertThat(cells.cells().stream().flatMap(cell -> cell.shards().stream()).sorted())
            .isEqualTo(IntStream.range(0, SHARDS).boxed().toList());
      }
      if (step % 50 == 0) {
        cluster.settle();
      }
    }
  }

  private static PlannedCluster formed() {
    return new PlannedCluster(SHARDS, FIVE_RACKS).addClass(BY_RACK).adjustCells().settle();
  }
}
