package io.tenure.sim.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.store.Store;
import io.tenure.core.wire.ShardEntry;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class StoreCopyTest {
  private static final int RECORDS = 3_000;

  @Test
  void pagesShowTheRecordsAsTheyAreWhateverChangedSinceTheLastPage() {
    var rig = new Rig(1, 1L << 30);
    Store.Replica replica = rig.replica(1);
    var keys = new TreeMap<Long, Integer>();
    replica.reset(rig.bytes(1), 2 * RECORDS, 2 * RECORDS);
    int lastKey = 0;
    for (long position = 2 * RECORDS; position > 0; position -= 2) {
      merge(rig, keys, position, ++lastKey);
    }

    for (long after = 0; after < 2 * RECORDS; ) {
      Store.Page page = replica.copy(after, 2 * RECORDS, 20_000);
      assertThat(page.records())
          .extracting(ShardEntry::getPosition)
          .containsExactlyElementsOf(keys.subMap(after, false, page.through(), true).keySet());
      after = page.through();
      Long ahead = keys.higherKey(after + rig.random.nextInt(40));
      switch (ahead == null ? -1 : rig.random.nextInt(20)) {
        case 0 -> merge(rig, keys, ahead - 1, ++lastKey);
        case 1 -> rig.world.runFor(Duration.ofSeconds(6));
        case 2 -> after = Math.max(0, after - 100);
        case -1 -> {}
        default -> rig.put(1, requireNonNull(keys.remove(ahead)), 10);
      }
    }
  }

  private static void merge(Rig rig, Map<Long, Integer> keys, long position, int key) {
    if (keys.putIfAbsent(position, key) == null) {
      rig.replica(1).merge(rig.entry(ShardEntry.Kind.PUT, position, Rig.key(key), 10));
    }
  }

  @Test
  void whatIsReadAheadTooLateDoesNotPileUp() {
    var large = new Rig(1, 1L << 30);
    for (int key = 0; key < 100; key++) {
      large.put(1, key, 200_000);
    }
    large.rest();
    long before = large.machine.reachableBytes();
    for (long after = 0; after < 90; ) {
      after = large.replica(1).copy(after, 100, 256 << 10).through();
    }
    large.world.runFor(Duration.ofMillis(10));
    assertThat(large.machine.reachableBytes() - before).isLessThan(2 << 20);
  }
}
