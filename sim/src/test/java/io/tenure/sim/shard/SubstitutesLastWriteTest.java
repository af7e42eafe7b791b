package io.tenure.sim.shard;

import static io.tenure.sim.shard.ShardCluster.SHARD;
import static io.tenure.sim.shard.ShardCluster.placement;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.controller.RecoveryOption;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ShardBatch;
import io.tenure.core.wire.ShardRun;
import io.tenure.sim.store.LastWrite;
import io.tenure.sim.world.SimDisk;
import io.tenure.sim.world.SimNetwork;
import java.util.List;
import java.util.function.Predicate;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.params.LongRangeSource;

/**
 * A backup dies with a record but without the word that vouches for it, and a substitute completes
 * the save. Only those two survive, neither knows that the substitute's term opened, and the
 * substitute has lost its last write with that write's mark.
 */
class SubstitutesLastWriteTest {
  @CartesianTest
  void theSaveOutlivesARebuild(
      @LongRangeSource(from = 1, to = 4) long seed, @CartesianTest.Enum SimDisk.Spoiling how) {
    var cluster = new ShardCluster(seed, 10);
    List<String> spare = cluster.spare();
    // A rebuild needs a voter's log.
    String backup =
        cluster.leader().controller.status().voters().stream()
            .filter(name -> !cluster.host(name).controller.leading())
            .findFirst()
            .orElseThrow();
    String substitute = spare.get(2);
    cluster.place(spare.get(0), spare.get(1), backup);
    // So that the substitute has a log and marks already.
    cluster.place(List.of(placement(new ShardId(1, 1), 1, List.of(substitute))));
    cluster.save("k", "old");
    cluster.world.runFor(ofSeconds(5));
    cluster.copying = false;

    SimNetwork network = cluster.world.network();
    var lastWrite = new LastWrite(cluster.machine(substitute).disk());
    network.watch(
        flight -> {
          if (carries(flight, substitute, run -> run.hasStart() || run.getUnvouchedFrom() > 0)) {
            lastWrite.comesNext();
          }
        });
    SimNetwork.Fault wordless =
        network.drop(flight -> carries(flight, backup, run -> run.getUnvouchedFrom() > 0));
    Async<Done> saved = cluster.startSave("k", "new");
    cluster.world.runFor(ofMillis(20));
    cluster.machine(backup).kill();
    cluster.place(List.of(placement(SHARD, 3, List.of(spare.get(0), spare.get(1), substitute))));
    cluster.world.await(saved);

    cluster.machines.values().stream()
        .filter(each -> each.running())
        .forEach(each -> each.powerOff());
    wordless.heal();
    lastWrite.spoil(how);
    lastWrite.spoilMark();
    rebuildFrom(cluster, List.of(backup, substitute));

    assertThat(cluster.read("k")).isEqualTo("new");
  }

  private static boolean carries(SimNetwork.Flight flight, String to, Predicate<ShardRun> run) {
    return flight.to().name().equals(to)
        && flight.body() instanceof ShardBatch batch
        && batch.getRunsList().stream().anyMatch(run);
  }

  private static void rebuildFrom(ShardCluster cluster, List<String> survivors) {
    survivors.forEach(name -> cluster.machine(name).start());
    cluster.world.runFor(ofSeconds(3));
    List<String> lost =
        cluster.machines.keySet().stream().filter(name -> !survivors.contains(name)).toList();
    cluster.retry(
        () ->
            cluster
                .host(survivors.getFirst())
                .controller
                .recover(lost, true, RecoveryOption.SWITCHED_OFF, RecoveryOption.UNCHANGED));
    cluster.place(List.of(placement(SHARD, survivors.size(), survivors)));
  }
}
