package io.tenure.sim.layout;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.layout.ClassEffect;
import io.tenure.core.wire.ObjectClass;
import java.util.List;
import org.junit.jupiter.api.Test;

class DiskCountRuleTest {
  private static final String RULE = "at least 2 where freedisk > 100MiB";

  private final Rig rig = Rig.of(3, 3, 4);

  @Test
  void isRefusedUnlessItIsAPreference() {
    assertThatThrownBy(() -> rig.changeRules(RULE)).hasMessageContaining("cannot be kept");

    rig.changeRules("prefer " + RULE);
  }

  /** A preview reads a class just as the planner and the hosts read one that is stored. */
  @Test
  void oneThatAnEarlierReleaseStoredIsAskedOfEveryReplica() {
    var stored =
        List.of(
            ObjectClass.newBuilder()
                .setTable(1)
                .setName(Rig.CLASS)
                .setReplicas(3)
                .addRules(RULE)
                .build());
    assertThat(rig.ask(layout -> layout.preview(stored)).getFirst().feasible()).isTrue();

    rig.host("h3").disk().capacity(90 << 20);
    rig.world.runFor(ofSeconds(10));

    ClassEffect effect = rig.ask(layout -> layout.preview(stored)).getFirst();
    assertThat(effect.feasible()).isFalse();
    assertThat(effect.reasons()).anyMatch(reason -> reason.contains("every replica is held to it"));
  }
}
