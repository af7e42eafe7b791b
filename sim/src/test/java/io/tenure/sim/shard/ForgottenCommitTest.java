package io.tenure.sim.shard;

import static io.tenure.sim.shard.ShardCluster.bytes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** After a save every member loses power, and one stays away with no substitute. */
class ForgottenCommitTest extends OnSpareHosts {
  @Test
  void anIdleShardsLastWriteIsNotTakenForAShortRecord() {
    cluster.save("k", "saved");
    cluster.world.runFor(ofSeconds(5));

    assertServedAfterTheRestart();
  }

  @Test
  @ExpectedToFail(
      value = "restarts-withhold-last-writes: its commit has yet to reach a disk",
      withExceptions = AssertionError.class)
  void norIsOneThatWasJustAcknowledged() {
    cluster.save("k", "saved");

    assertServedAfterTheRestart();
  }

  private void assertServedAfterTheRestart() {
    List.of(a, b, c).forEach(name -> cluster.machine(name).powerOff());
    List.of(a, b).forEach(name -> cluster.machine(name).start());

    assertThat(cluster.read("k")).isEqualTo("saved");
    assertThat(cluster.primary().isFullyReplicated()).isFalse();
    assertThat(cluster.primary().isShort(bytes("k"))).isFalse();
  }
}
