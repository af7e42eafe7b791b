package io.tenure.sim.shard;

import static io.tenure.sim.shard.ShardCluster.SHARD;
import static io.tenure.sim.shard.ShardCluster.members;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.sim.world.Machine;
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
