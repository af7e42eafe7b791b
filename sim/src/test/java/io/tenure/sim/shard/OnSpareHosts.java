package io.tenure.sim.shard;

import static io.tenure.sim.shard.ShardCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.shard.Outage;
import java.time.Duration;
import java.util.List;

/** A shard on hosts {@code a}, {@code b} and {@code c}, none of which the controller needs. */
abstract class OnSpareHosts {
  final ShardCluster cluster = new ShardCluster(1, 10);
  private final List<String> spare = cluster.spare();
  final String a = spare.get(0);
  final String b = spare.get(1);
  final String c = spare.get(2);
  final String d = spare.get(3);
  final String e = spare.get(4);

  OnSpareHosts() {
    cluster.place(a, b, c);
    cluster.settle();
  }

  final void kill(String... names) {
    List.of(names).forEach(name -> cluster.machine(name).kill());
  }

  final void assertUnavailable() {
    assertThat(
            cluster.world.runWithin(Duration.ofSeconds(12), () -> cluster.primary(SHARD) != null))
        .as("served")
        .isFalse();
    assertThat(cluster.leader().control.unavailable()).extracting(Outage::shard).contains(SHARD);
  }
}
