package io.tenure.sim.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.core.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StoreScanTest {
  private static final int RECORDS = 1_000;

  private final Rig rig = new Rig(1, 1L << 30);

  /** The disk is spoilt after the fetch, so a read on the scan's own thread would fail. */
  @Test
  void whatWasFetchedIsNotReadAgain() {
    Store.Keys scan = scanOfRecords();
    assertThat(scan.fetch().isDone()).isFalse();
    rig.world.await(scan.fetch());

    ByteString spoilt = Rig.key(RECORDS - Store.Keys.FETCHED + 1);
    rig.corrupt(spoilt);

    assertThat(scan.next(Store.Keys.FETCHED)).contains(spoilt);
  }

  @Test
  void aScanThatAwaitsItsFetchesMeetsEveryRecordOnce() {
    Store.Keys scan = scanOfRecords();
    var met = new ArrayList<ByteString>();
    List<ByteString> some;
    do {
      rig.world.await(scan.fetch());
      some = scan.next(1 + rig.random.nextInt(Store.Keys.FETCHED));
    } while (met.addAll(some));

    assertThat(met.reversed()).isEqualTo(IntStream.range(0, RECORDS).mapToObj(Rig::key).toList());
  }

  private Store.Keys scanOfRecords() {
    IntStream.range(0, RECORDS).forEach(key -> rig.put(1, key, 100));
    rig.rest();
    return rig.replica(1).keys();
  }
}
