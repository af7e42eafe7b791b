package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Holding;
import io.tenure.protocol.Limits;
import io.tenure.sim.world.SimNetwork;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The largest state takes 3.5 s from one cluster to another, as it does at 10 Mbit/s. */
class SlowLinkTest {
  private static final String LARGEST = "x".repeat(Limits.STATE_BYTES);

  private final Stage stage = Stage.of("a", "b", "c");

  @BeforeEach
  void slowDown() {
    SimNetwork network = stage.world.network();
    network.watch(
        flight -> {
          if (!flight.from().cluster().equals(flight.to().cluster())
              && flight.body().getSerializedSize() >= Limits.STATE_BYTES) {
            stage.world.after(Duration.ofMillis(3_500), network.hold(flight::equals)::heal);
          }
        });
  }

  @AfterEach
  void noPromiseIsBroken() {
    stage.group.check();
  }

  @Test
  void anObjectMovesAtTheFirstTry() {
    stage.put("a", "inventory", "p", LARGEST);
    long began = stage.world.nowNanos();

    assertThat(stage.get("b", "inventory", "p").length()).isEqualTo(LARGEST.length());
    assertThat(Duration.ofNanos(stage.world.nowNanos() - began)).isLessThan(Duration.ofSeconds(5));
  }

  @Test
  void aWriteStillReachesAStandby() {
    Holding holding = stage.hold("a", "escrow", "p");

    stage.await(stage.client("a").write(holding, LARGEST));

    assertThat(holding.isOwned()).isTrue();
  }
}
