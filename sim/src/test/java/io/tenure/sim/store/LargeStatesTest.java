package io.tenure.sim.store;

import static io.tenure.sim.world.HeapGauge.STATES;
import static io.tenure.sim.world.HeapGauge.largestState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.core.store.Store;
import io.tenure.core.wire.ShardEntry;
import io.tenure.protocol.Limits;
import io.tenure.sim.world.HeapGauge;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LargeStatesTest {
  private final Rig rig = new Rig(1, 64L << 30);

  LargeStatesTest() {
    rig.machine.heap(HeapGauge.HEAP_BYTES);
    rig.restart();
  }

  @Test
  void aTailLargerThanTheHeapOutlastsACompactionAndARestart() {
    HeapGauge.watch(rig.world, List.of(rig.machine), Duration.ofMillis(1));
    for (int key = 0; key < STATES; key++) {
      append(1, key, largestState());
      rig.sync();
    }
    long swept = rig.world.probe("store_swept");
    while (rig.world.probe("store_swept") == swept) {
      append(2, 0, largestState());
      rig.replica(2).commit(rig.replica(2).last());
      rig.sync();
    }

    rig.restart();
    for (int key = 0; key < STATES; key++) {
      assertThat(rig.replica(1).body(Rig.key(key))).isEqualTo(largestState());
    }
  }

  @Test
  void aBodyThatIsDamagedInTheTailStaysDamagedWhenItIsWrittenAgain() {
    ByteString body = rig.bytes(1000);
    append(1, 0, body);
    append(1, 1, rig.bytes(1000));
    rig.rest();
    rig.corrupt(body);
    rig.replica(1).reset(ByteString.EMPTY, 0, 1);
    rig.rest();

    rig.restart();
    assertThat(rig.replica(1).damaged()).containsExactly(1L);
  }

  @Test
  void theLogKeepsItsBoundWhileSixOwnersSaveAtOnce() {
    int shards = 24;
    rig.machine.disk().bandwidth(200 << 20);
    for (int idle = shards; idle < 2048; idle++) {
      rig.replica(idle).setMeta(rig.bytes(30));
    }
    long most = 0;
    for (int save = 1; save <= 300; save++) {
      Store.Replica replica = rig.replica(rig.random.nextInt(shards));
      append(replica.id(), 0, largestState());
      if (save % 6 == 0) {
        rig.sync();
        rig.store().replicas().forEach(each -> each.commit(each.last()));
        most = Math.max(most, rig.machine.disk().usedBytes());
      }
    }
    assertThat(most >> 20).isLessThan((((long) shards * Limits.STATE_BYTES) >> 20) + 576);
  }

  private void append(long id, int key, ByteString body) {
    Store.Replica replica = rig.replica(id);
    replica.append(
        rig.entry(ShardEntry.Kind.PUT, replica.last() + 1, Rig.key(key), 0).toBuilder()
            .setBody(body)
            .build());
  }
}
