package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.Test;

class SessionOwnerTest {
  @Test
  void aSessionBelongsToARoleAndANameWhateverTheirRights() {
    Stage stage = Stage.of("a");
    var sessions = stage.group.node("a").sessions();
    long id = stage.await(sessions.open("", "limited:shop:own")).getSession();

    assertThat(stage.await(sessions.renew(id, "limited:shop:own,look")).getSession()).isEqualTo(id);
    assertThat(List.of("limited:shop2:own", "limited:sho:own", "game-server:shop", "shop", ""))
        .allMatch(other -> stage.refusal(sessions.renew(id, other)) == ErrorCode.FORBIDDEN);
  }
}
