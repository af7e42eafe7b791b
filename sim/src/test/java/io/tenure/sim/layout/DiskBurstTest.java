package io.tenure.sim.layout;

import static io.tenure.sim.layout.Rig.BY_RACK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Holding;
import io.tenure.core.rpc.Async;
import io.tenure.sim.group.SimClient;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class DiskBurstTest {
  private static final long MIB = 1 << 20;

  @Test
  @ExpectedToFail(
      value = "burst-passes-freedisk: a backup writes what it is sent, and objects only afterwards",
      withExceptions = AssertionError.class)
  void aBurstOfSavesStaysAboveTheBound() {
    Rig rig = Rig.of(3, 3, 24, BY_RACK, "freedisk > 232MiB");
    var small = rig.host("h3");
    small.disk().capacity(256 * MIB);
    small.restart();
    rig.settle().populate(600, 10);
    SimClient client = rig.group.client("use");
    List<Holding> held = rig.holdAll(client);
    var free = new LongSummaryStatistics();
    small.disk().watch(_ -> free.accept(small.disk().freeBytes()));
    var state = ByteString.copyFrom(new byte[100_000]);

    rig.world.await(
        Async.all(
            held.stream()
                .map(each -> client.write(each, state).map(_ -> true).recover(_ -> Async.of(false)))
                .toList()));

    assertThat(free.getMin()).isGreaterThan(232 * MIB);
  }
}
