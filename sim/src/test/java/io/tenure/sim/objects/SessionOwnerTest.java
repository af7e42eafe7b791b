package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.rpc.Async;
import io.tenure.protocol.tls.Identity;
import io.tenure.protocol.tls.Rights;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Lease;
import java.util.List;
import java.util.Set;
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

  @Test
  void aNameWithACapGetsNoMoreSessionsThoughItAsksAtEveryHostAtOnce() {
    Stage stage = Stage.of("a");
    var rights = new Rights(Set.of(Rights.Use.OWN), Set.of(), 2);
    String capped = new Identity(Identity.Kind.LIMITED, "shop", rights).principal();
    var sessions = stage.group.node("a").sessions();

    List<Async<Lease>> opening =
        stage.group.hosts("a").stream()
            .map(host -> host.get().sessions().open("", capped))
            .toList();
    stage.run(1);

    assertThat(opening).filteredOn(Async::succeeded).hasSize(2);
    assertThat(stage.refusal(sessions.open("", capped))).isEqualTo(ErrorCode.OVERLOADED);
    stage.await(sessions.open("", capped.replace("shop", "other")));
    stage.run(30);
    stage.await(sessions.open("", capped));
  }
}
