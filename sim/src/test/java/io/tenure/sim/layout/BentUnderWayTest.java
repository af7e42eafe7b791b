package io.tenure.sim.layout;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Holding;
import io.tenure.core.rpc.Async;
import io.tenure.protocol.wire.Part;
import io.tenure.protocol.wire.Write;
import io.tenure.protocol.wire.Written;
import io.tenure.sim.group.SimClient;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BentUnderWayTest {
  /** With a due time it has an envelope, and so goes the full way. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteThatBeganWithinTheRulesAndIsSavedInTwoRacksSaysRelaxed(boolean due) {
    Rig rig = Rig.of(5, 3, 16, "prefer at most 1 per rack").populate(32, 10);
    SimClient client = rig.group.client("use");
    List<Holding> held = rig.holdAll(client);
    var part = Part.newBuilder().setWrite(Write.newBuilder().setState(ByteString.EMPTY));
    Part draft = (due ? part.setDueAtMs(1) : part).build();

    rig.rack("r3").forEach(host -> host.pause());
    List<Async<Written>> writes = held.stream().map(each -> client.write(each, draft)).toList();
    rig.world.runFor(ofMillis(100));
    rig.ask(layout -> layout.drain("r3"));

    assertThat(rig.world.await(Async.all(writes))).hasSize(32).allMatch(Written::getRelaxed);
  }
}
