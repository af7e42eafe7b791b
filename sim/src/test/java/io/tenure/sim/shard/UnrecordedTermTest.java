package io.tenure.sim.shard;

import static io.tenure.sim.shard.ShardCluster.SHARD;
import static io.tenure.sim.shard.ShardCluster.placement;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.ControlSubmit;
import io.tenure.sim.world.SimNetwork;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * {@code d} replaces {@code c}, which is paused, and the controller does not hear how that went.
 */
class UnrecordedTermTest extends OnSpareHosts {
  private final SimNetwork.Fault unreported;
  private final Async<Done> write;

  UnrecordedTermTest() {
    cluster.save("k", "one");
    unreported = cluster.world.network().drop(flight -> flight.body() instanceof ControlSubmit);
    cluster.machine(c).pause();
    cluster.until(() -> !cluster.leader().control.health().usable(c));
    cluster.place(List.of(placement(SHARD, 3, List.of(a, b, d))));
    cluster.until(() -> cluster.host(a).control.map().state(SHARD).hasNext());
    write = cluster.startSave("k", "two");
    cluster.world.runFor(ofSeconds(1));
  }

  @Test
  void nothingCommitsInItUntilTheControllerHasRecordedIt() {
    assertThat(write.isDone()).isFalse();

    unreported.heal();
    cluster.world.await(write);
    assertThat(ShardCluster.members(cluster.state(SHARD))).containsExactly(a, b, d);
  }

  @Test
  void soTheMemberThatItLeftOutLeadsOnceAllOfItsMembersAreLost() {
    kill(a, b, d);
    unreported.heal();
    cluster.machine(c).resume();
    cluster.place(List.of(placement(SHARD, 2, List.of(c, e))));

    assertThat(cluster.read("k")).isEqualTo("one");
  }
}
