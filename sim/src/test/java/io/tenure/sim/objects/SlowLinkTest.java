package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Holding;
import io.tenure.protocol.Limits;
import io.tenure.sim.world.SimNetwork;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The largest state takes 3.5 s from one cluster to another, as it does at 10 Mbit/s. */
class SlowLinkTest {
  private static final String LARGEST = "x".repeat(Limits.STATE_BYTES);

  private final Stage stage = Stage.of("a", "b", "c");

  private Duration passage = Duration.ofMillis(3_500);

  @BeforeEach
  void slowDown() {
    SimNetwork network = stage.world.network();
    network.watch(
        flight -> {
          if (!flight.from().cluster().equals(flight.to().cluster())
              && flight.body().getSerializedSize() >= Limits.STATE_BYTES) {
            stage.world.after(passage, network.hold(flight::equals)::heal);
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
  @ExpectedToFail(
      value = "slow-network-sheds: an attempt ends though its bytes still move",
      withExceptions = AssertionError.class)
  void soItDoesAtThreeMegabitsASecond() {
    passage = Duration.ofSeconds(11);
    stage.put("a", "inventory", "p", LARGEST);

    assertThat(stage.shown("b", "inventory", "p").length()).isEqualTo(LARGEST.length());
  }

  @Test
  void aWriteStillReachesAStandby() {
    Holding holding = stage.hold("a", "escrow", "p");

    stage.await(stage.client("a").write(holding, LARGEST));

    assertThat(holding.isOwned()).isTrue();
  }
}
