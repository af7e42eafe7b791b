package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Request;
import io.tenure.sim.world.HeapGauge;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many callers look at one large state together. */
final class LookBurstTest {
  private final Stage stage =
      new Stage(
          new World(1),
          3,
          group -> group.hosts().forEach(host -> host.heap(HeapGauge.HEAP_BYTES)),
          List.of("a"));

  /** They wait for a paused replica. Of any two hosts, one is such a backup. */
  @ParameterizedTest
  @ValueSource(strings = {"a/h2", "a/h3"})
  void theirStatesStayCounted(String paused) {
    var held = stage.hold("a", "inventory", "big");
    stage.await(stage.client("a").write(held, HeapGauge.largestState()));
    stage.group.host(paused).pause();

    for (int n = 0; n < HeapGauge.STATES / 2; n++) {
      var look = Request.newBuilder().setLook(Requests.name("inventory", "big"));
      stage.client("a").raw(stage.group.host("a/h1"), look);
      stage.world.runFor(Duration.ofMillis(5));
    }

    stage.group.hosts().forEach(HeapGauge::assertFits);
    stage.group.host(paused).resume();
    stage.run(10);
    assertThat(stage.group.hosts()).allMatch(host -> host.get().work().memory().statesBytes() == 0);
  }

  /** A real link that holds 48 MiB drops every packet, other owners' saves too. */
  @Test
  void lookUpsThatShareAnAnswerDoNotFillALink() {
    var held = stage.hold("a", "inventory", "big");
    stage.await(stage.client("a").write(held, HeapGauge.largestState()));
    var bytesByInstant = new HashMap<Long, Long>();
    stage
        .world
        .network()
        .watch(
            flight ->
                bytesByInstant.merge(stage.world.nowNanos(), (long) flight.bytes(), Long::sum));

    for (var host : stage.group.hosts()) {
      for (int n = 0; n < 40; n++) {
        var _ = host.get().objects().inspector().show("inventory", "big", true, false);
      }
      stage.run(10);
    }

    assertThat(bytesByInstant.values())
        .anyMatch(bytes -> bytes > 4 << 20)
        .allMatch(bytes -> bytes < 48 << 20);
    assertThat(stage.group.hosts()).allMatch(host -> host.get().work().memory().statesBytes() == 0);
  }
}
