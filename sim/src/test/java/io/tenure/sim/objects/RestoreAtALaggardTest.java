package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.core.rpc.Async;
import io.tenure.protocol.wire.ErrorCode;
import org.junit.jupiter.api.Test;

class RestoreAtALaggardTest {
  @Test
  void aHostThatHasNotHeardOfTheRestoreAsksForARepeat() {
    Stage stage = Stage.of("a", "b", "c");
    Node host = stage.group.node("a");
    long unheardOf = host.group().configuration().getVersion() + 1;
    var restores = host.objects().backupService().restores();
    assertThat(stage.refusal(Async.attempt(() -> restores.finish(unheardOf, null, "operator"))))
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }
}
