package io.tenure.sim.layout;

import static io.tenure.sim.layout.Rig.BY_RACK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.client.Holding;
import io.tenure.core.rpc.Async;
import io.tenure.sim.group.SimClient;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;

/** One of three hosts has 24 MiB of room above its bound, and no other can relieve it. */
class DiskBurstTest {
  private static final long MIB = 1 << 20;
  private static final long BOUND = 232 * MIB;
  private static final String RULE = "freedisk > 232MiB";

  private final Rig rig = Rig.of(3, 3, 24, BY_RACK, RULE);
  private final LongSummaryStatistics free = new LongSummaryStatistics();

  @Test
  void aBurstOfSavesStaysAboveTheBound() {
    SimClient client = clientOf(600);
    var state = ByteString.copyFrom(new byte[100_000]);

    List<String> outcomes =
        rig.world.await(
            Async.all(
                rig.holdAll(client).stream()
                    .map(each -> client.write(each, state).map(_ -> "saved"))
                    .map(each -> each.recover(refusal -> Async.of(refusal.reason())))
                    .toList()));

    assertThat(free.getMin()).isGreaterThan(BOUND);
    assertThat(outcomes).contains("saved");
    rig.group.check();
  }

  @Test
  void aStateThatIsLargerThanAShareIsSavedUntilItWouldNotFit() {
    SimClient client = clientOf(24);
    List<Holding> held = rig.holdAll(client);
    var state = ByteString.copyFrom(new byte[2 << 20]);

    rig.world.await(client.write(held.getFirst(), state));
    assertThatThrownBy(() -> held.forEach(each -> rig.world.await(client.write(each, state))))
        .hasMessageContaining(RULE);
    rig.world.await(client.write(held.getFirst(), "a small one still fits"));

    assertThat(free.getMin()).isGreaterThan(BOUND);
  }

  private SimClient clientOf(int objects) {
    var small = rig.host("h3");
    small.disk().capacity(256 * MIB);
    small.restart();
    rig.settle().populate(objects, 10);
    small.disk().watch(_ -> free.accept(small.disk().freeBytes()));
    return rig.group.client("use");
  }
}
