package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.world.Machine;
import org.junit.jupiter.api.Test;

/** A retired cluster that runs is not written off, whoever fails to reach it. */
class AbandonRefusedTest {
  private final Stage stage = Stage.of("a", "b", "c", "d", "e");

  @Test
  void whileAnotherClusterReachesIt() {
    retireASlowly();
    stage.world.network().cut(stage.group.site("a"), stage.group.site("c"));

    assertThat(abandonAAt("c")).isEqualTo(ErrorCode.CHANGE_PENDING);
  }

  @Test
  void whileItsHeirIsOutOfReachWithIt() {
    retireASlowly();
    stage.darken("a", "b");

    assertThat(abandonAAt("c")).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void whileItsControllerHasNoLeader() {
    retireASlowly();
    stage.group.hosts("a").stream().skip(1).forEach(Machine::kill);

    assertThat(abandonAAt("c")).isEqualTo(ErrorCode.CHANGE_PENDING);
  }

  private void retireASlowly() {
    stage.put("a", "inventory", "p", "sword");
    stage.drop(ClusterRequest.KindCase.ADOPT, (from, to) -> from.equals("a"));
    stage.retire("c", "a", "b");
    stage.run(60);
  }

  private ErrorCode abandonAAt(String cluster) {
    stage.run(10);
    return stage.refusal(
        stage.group.inject(stage.group.hosts(cluster).getFirst(), new ConfigChange.Abandon("a")));
  }
}
