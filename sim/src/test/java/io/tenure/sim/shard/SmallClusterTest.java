package io.tenure.sim.shard;

import static io.tenure.sim.shard.ShardCluster.SHARD;
import static io.tenure.sim.shard.ShardCluster.members;
import static io.tenure.sim.shard.ShardCluster.placement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ShardBatch;
import io.tenure.core.wire.ShardBatchAck;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SmallClusterTest {
  @Test
  void oneHostServesAloneAndComesBack() {
    var cluster = new ShardCluster(3, 1);
    cluster.place("h1");
    cluster.save("k", "one");
    cluster.machine("h1").restart();
    assertThat(cluster.read("k")).isEqualTo("one");
  }

  @Test
  void aSingleReplicaMovesBetweenTwoHosts() {
    var cluster = new ShardCluster(3, 2);
    cluster.place("h1");
    cluster.save("k", "one");
    cluster.place("h2");
    cluster.settle();
    assertThat(members(cluster.state(SHARD))).containsExactly("h2");
    assertThat(cluster.read("k")).isEqualTo("one");
  }

  @Test
  void withNoSpareHostASlowOneIsWaitedFor() {
    var cluster = new ShardCluster(3, 3);
    cluster.place("h1", "h2", "h3");
    String slow = cluster.host("h2").controller.leading() ? "h3" : "h2";
    // A sync can take four times this: late, but short of the 2 s at which a host counts as stuck.
    cluster.machine(slow).disk().latency(Duration.ofMillis(450));
    for (int n = 0; n < 10; n++) {
      cluster.world.await(cluster.startSave("k", "slow, and not refused"));
    }
    assertThat(cluster.world.probe("shard_peer_late")).isPositive();
    assertThat(cluster.world.probe("shard_host_blamed")).isZero();
  }

  /** Past the 2 s, the host is dropped so that reads go on. Saves are refused, never cheapened. */
  @Test
  void withNoSpareHostAStuckOneCostsSavesOnlyWhileItIsStuck() {
    var cluster = new ShardCluster(3, 3);
    cluster.place("h1", "h2", "h3");
    cluster.save("k", "before");
    String slow = cluster.host("h2").controller.leading() ? "h3" : "h2";
    cluster.machine(slow).disk().latency(Duration.ofSeconds(20));
    assertThatThrownBy(() -> cluster.world.await(cluster.startSave("other", "on two disks")))
        .isInstanceOf(Refusal.class);
    assertThat(cluster.read("k")).isEqualTo("before");

    cluster.machine(slow).disk().latency(SimDisk.USUAL_LATENCY);
    cluster.world.runFor(Duration.ofSeconds(45));
    cluster.save("k", "after");
    assertThat(members(cluster.state(SHARD))).hasSize(3);
  }

  @Test
  void aLateAnswerToAnEarlierProcessProvesNothingToTheNext() {
    var cluster = new ShardCluster(3, 3);
    String primary = cluster.host("h2").controller.leading() ? "h3" : "h2";
    var late = cluster.world.network().hold(flight -> flight.body() instanceof ShardBatchAck);
    cluster.place(List.of(placement(SHARD, 2, List.of(primary, "h1"))));
    cluster.world.runFor(Duration.ofMillis(50));

    var unheard = new ArrayList<ShardBatch>();
    cluster
        .world
        .network()
        .drop(
            flight ->
                flight.body() instanceof ShardBatch batch
                    && (!flight.from().name().equals(primary) || unheard.add(batch)));
    cluster.machine(primary).restart();
    cluster.world.runUntil(() -> !unheard.isEmpty());
    late.heal();
    cluster.world.runFor(Duration.ofMillis(100));

    assertThat(cluster.state(SHARD).hasOpen())
        .as("a term that the backup never heard of")
        .isFalse();
  }

  @Test
  void twoReplicasOnTwoHostsComeBackFromAPowerCut() {
    var cluster = new ShardCluster(3, 2);
    cluster.place("h1", "h2");
    cluster.save("k", "one");
    cluster.machines.values().forEach(Machine::powerOff);
    cluster.machines.values().forEach(Machine::start);
    assertThat(cluster.read("k")).isEqualTo("one");
    cluster.save("k", "two");
  }
}
