package io.tenure.sim.objects;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Holding;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No clock counts across a restart, so the heir must learn from others that the wait is over. */
class RestartedHeirTest {
  private final Stage stage = Stage.of("a", "b", "c");

  @ParameterizedTest(name = "after {0} s")
  @ValueSource(ints = {2, 12, 20})
  void aDarkClustersProtectedObjectIsGrantedInThirtySeconds(int restartsAfter) {
    Holding owner = stage.hold("a", "escrow", "e");
    stage.await(stage.client("a").write(owner, "sword"));
    stage.darken("a");
    stage.retire("c", "a", "b");
    long retired = stage.world.nowNanos();
    stage.run(restartsAfter);

    stage.group.hosts("b").forEach(Machine::restart);

    assertThat(Stage.text(stage.hold("c", "escrow", "e"))).isEqualTo("sword");
    assertThat(owner.isOwned()).isFalse();
    assertThat(Duration.ofNanos(stage.world.nowNanos() - retired)).isLessThan(ofSeconds(30));
    stage.group.check();
  }
}
