package io.tenure.sim.shard;

import static io.tenure.sim.shard.ShardCluster.bytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.core.shard.Change;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Notes, such as the directory's entries, are still taken when saves are refused. */
class NotesOnAFullDiskTest extends OnSpareHosts {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newOnesAreRefusedBeforeTheyTakeTheRoomThatRemovingNeeds(boolean atThePrimary) {
    var small = cluster.machine(atThePrimary ? a : b);
    small.disk().capacity(2 << 20);
    small.restart();
    cluster.world.runFor(Duration.ofSeconds(3));
    cluster.settle();
    ByteString head = bytes("x".repeat(500));

    assertThatThrownBy(
            () -> {
              for (int key = 0; cluster.world.probe("sim_disk_overflowed") == 0; key++) {
                cluster.world.await(
                    cluster.primary().commit(new Change.Note(bytes("k" + key), head)));
              }
            })
        .hasMessageContaining("even for new objects");

    for (int key = 0; key < 500; key++) {
      cluster.world.await(cluster.primary().commit(new Change.Remove(bytes("k" + key))));
    }
    assertThat(cluster.world.probe("sim_disk_overflowed")).isZero();
  }
}
