package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.ShardLoop;
import io.tenure.core.wire.ShardBatch;
import io.tenure.core.wire.ShardBatchAck;
import io.tenure.sim.world.SimNetwork;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Release 0.4.1 opens each link with messages, and goes on to flat batches when it is told. */
class MixedLinksTest {
  private final Stage stage = Stage.of("a");

  @Test
  void savesGoOnIfEveryBatchComesAsAMessage() {
    Set<ShardBatch> asMessages = Collections.newSetFromMap(new IdentityHashMap<>());
    var acks = new ArrayList<ShardBatchAck>();
    stage
        .world
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof ShardBatchAck ack) {
                acks.add(ack);
              }
            });
    stage
        .world
        .network()
        .drop(
            flight ->
                flight.body() instanceof ShardBatch batch
                    && asMessages.add(batch)
                    && sendAsMessage(flight));

    saveAndRead("mixed");

    assertThat(asMessages).isNotEmpty();
    assertThat(acks).isNotEmpty().allMatch(ShardBatchAck::getReadsFlat);
    stage.group.check();
  }

  private boolean sendAsMessage(SimNetwork.Flight flight) {
    ShardLoop from = stage.group.at(flight.from().address()).get().loop();
    from.ports()
        .scheduler()
        .soon(() -> from.messenger().send(flight.to().address(), flight.body()));
    return true;
  }

  private void saveAndRead(String state) {
    for (String id : List.of("p0", "p1", "p2", "p3", "p4", "p5")) {
      stage.put("a", "inventory", id, state);
      assertThat(stage.get("a", "inventory", id)).isEqualTo(state);
    }
  }
}
