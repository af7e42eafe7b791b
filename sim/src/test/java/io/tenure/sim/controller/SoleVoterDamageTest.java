package io.tenure.sim.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster of one host has nobody to take its controller's small files from. */
class SoleVoterDamageTest {
  private final Rig rig = Rig.formed(1, 1, 1);
  private final Machine<Rig.Host> only = rig.leader();
  private final long cluster = only.get().controller().clusterId();
  private final long written = rig.write(only, "before");

  @Test
  void aDamagedCheckpointIsRebuiltFromItsCopy() {
    restartWithDamaged("controller.raft");
    assertThat(rig.leaders()).isEmpty();

    rig.world.await(only.get().controller().recover(List.of(), true));
    assertThat(rig.write(only, "after")).isGreaterThan(written);
    assertThat(only.get().diary().lines).containsValue("before");
  }

  @Test
  void withBothDamagedTheRefusalNamesAWayOutThatWorks() {
    restartWithDamaged("controller.raft", "controller.raft.copy");
    assertThatThrownBy(() -> rig.world.await(only.get().controller().planRecovery()))
        .hasMessageContaining("empty folder");

    only.kill();
    only.disk().wipe();
    only.start();
    rig.world.await(only.get().controller().init(8));
  }

  @Test
  void aDamagedIdentityIsMendedFromItsCopyAndTheOtherWayRound() {
    restartWithDamaged("controller.identity");
    restartWithDamaged("controller.identity.copy");
    restartWithDamaged("controller.identity");

    assertThat(only.get().controller().clusterId()).isEqualTo(cluster);
    assertThat(rig.write(only, "after")).isGreaterThan(written);
  }

  @Test
  void withBothDamagedTheFolderDoesNotPassForAnEmptyOne() {
    only.kill();
    List.of("controller.identity", "controller.identity.copy").forEach(only.disk()::corrupt);
    // A real folder still lists a file that fails its checksum.
    only.disk().corrupt("controller.identity", 0);

    assertThatThrownBy(this::restartWithDamaged)
        .hasStackTraceContaining("controller.identity is damaged");
  }

  private void restartWithDamaged(String... files) {
    only.kill();
    List.of(files).forEach(only.disk()::corrupt);
    only.start();
    rig.world.runFor(Duration.ofSeconds(10));
  }
}
