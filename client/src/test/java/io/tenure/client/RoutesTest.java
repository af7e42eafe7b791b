package io.tenure.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Request.CallCase;
import java.util.List;
import org.junit.jupiter.api.Test;

class RoutesTest {
  private final Rig rig = new Rig();

  @Test
  void aNameIsDialledAgainIfItLeadsToAHostThatOpensNoSession() {
    var named = new Rig(Options.of(List.of("several.example:1")), rig -> rig.blankConnections = 2);
    named.pass(5_000);

    assertThat(named.session).isOne();
  }

  @Test
  void oneWithASingleAddressIsNot() {
    var direct = new Rig(Options.of(List.of("one.example:1")), rig -> rig.blankConnections = 1);
    direct.pass(5_000);

    assertThat(direct.blankConnections).isZero();
  }

  @Test
  void routesAreWatchedInEveryRackBeforeAnyHasTwoWatchers() {
    Holding held = rig.hold("x", 1);
    rig.watched.clear();
    rig.routes.clearHosts();
    for (int host = 0; host < 40; host++) {
      rig.routes.addHosts("h:" + (host + 1)).addRacks(Math.min(host, 2));
    }

    rig.write(held, "its failure makes the client ask for routes");
    rig.next(CallCase.WRITE).refuse(ErrorCode.UNAVAILABLE);
    rig.pass(300);
    rig.write(held, "again");
    rig.next(CallCase.WRITE).refuse(ErrorCode.UNAVAILABLE);
    rig.pass(1);

    assertThat(rig.watched).hasSize(3).contains("h:1", "h:2");
  }
}
