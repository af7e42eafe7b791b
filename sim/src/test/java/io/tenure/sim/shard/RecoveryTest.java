package io.tenure.sim.shard;

import static io.tenure.sim.shard.ShardCluster.SHARD;
import static io.tenure.sim.shard.ShardCluster.placement;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An operator gives up hosts: too many for the automatic rules. */
class RecoveryTest {
  private final ShardCluster cluster = new ShardCluster(4, 6);

  @Test
  void oneSurvivingCopyReopensEveryAcknowledgedWrite() {
    cluster.place("h1", "h3", "h5");
    cluster.save("k", "one");
    cluster.save("k", "two");

    recoverOnH5AndH6();
    cluster.place("h5", "h6");
    assertThat(cluster.read("k")).isEqualTo("two");
    cluster.settle();
    assertThat(cluster.onDisk("h6", "k")).isEqualTo("two");
  }

  @Test
  void aSoleSurvivorServesAloneButOnlyOnceTheOthersAreGivenUp() {
    cluster.place("h5", "h1", "h3");
    cluster.save("k", "one");
    cluster.machine("h1").kill();
    cluster.machine("h3").kill();
    cluster.place(
        List.of(placement(SHARD, 3, List.of("h5")).toBuilder().setUnmet("racks").build()));
    cluster.world.runFor(Duration.ofSeconds(10));
    assertThat(cluster.primary().confirm().isDone()).isFalse();
    assertThat(cluster.leader().shards.whyUnavailable(SHARD)).contains("h1, h3", "cluster recover");

    cluster.retry(() -> cluster.host("h5").controller.recover(List.of("h1", "h3"), false));
    assertThat(cluster.read("k")).isEqualTo("one");
    cluster.machine("h5").restart();
    assertThat(cluster.read("k")).isEqualTo("one");
  }

  @Test
  void aTermThatTheControllerForgotIsFoundOnTheDisks() {
    cluster.place("h1", "h3", "h5");
    cluster.save("k", "one");
    cluster.settle();
    // The survivors stop hearing from the controller, but go on replicating.
    var deaf =
        cluster
            .world
            .network()
            .drop(
                flight ->
                    List.of("h5", "h6").contains(flight.to().name())
                        && flight
                            .body()
                            .getDescriptorForType()
                            .getFile()
                            .getPackage()
                            .matches(".*(control|raft).*"));
    cluster.place("h1", "h3", "h6");
    cluster.until(() -> cluster.settled(SHARD));
    cluster.save("k", "two");
    assertThat(cluster.host("h6").control.map().state(SHARD).getPlacement().getHostsList())
        .contains("h5");

    List.of("h1", "h2", "h3", "h4").forEach(name -> cluster.machine(name).kill());
    deaf.heal();
    recoverOnH5AndH6();
    cluster.place("h5", "h6");
    assertThat(cluster.read("k")).isEqualTo("two");
  }

  @Test
  void aShardWithOnlyAnOutdatedCopyLeftStaysRefused() {
    cluster.place("h1", "h3", "h5");
    cluster.save("k", "one");
    cluster.copying = false;
    cluster.machine("h5").kill();
    cluster.place("h1", "h3", "h4");
    cluster.save("k", "two");
    cluster.machine("h5").start();

    recoverOnH5AndH6();
    cluster.place(List.of(placement(SHARD, 2, List.of("h5", "h6"))));
    assertThat(
            cluster.world.runWithin(Duration.ofSeconds(10), () -> cluster.primary(SHARD) != null))
        .isFalse();
    assertThat(cluster.leader().shards.whyUnavailable(SHARD)).contains("no surviving disk");
  }

  private void recoverOnH5AndH6() {
    List<String> lost = List.of("h1", "h2", "h3", "h4");
    lost.stream().map(cluster::machine).forEach(Machine::kill);
    cluster.world.runFor(Duration.ofSeconds(10));
    cluster.retry(() -> cluster.host("h5").controller.recover(lost, true));
  }
}
