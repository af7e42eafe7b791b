package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.Settings;
import io.tenure.core.gateway.Origins;
import io.tenure.core.gateway.Origins.Naming;
import io.tenure.core.port.Release;
import io.tenure.protocol.Ids;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Calls that come without TLS, and not by loopback. */
class NamedGroupTest {
  @Test
  void anOperatorMustNameTheGroupOnceItHasBeenUpgraded() {
    var stage =
        new Stage(
            new World(1),
            3,
            group -> group.hosts().forEach(host -> host.install(Release.V0_5)),
            List.of("a"));
    var origins = new Origins(() -> stage.group.node("a").group().view());
    origins.requireGroup(new Naming(null, true));

    stage.upgrade("a");

    assertThatThrownBy(() -> origins.requireGroup(new Naming(null, true)))
        .hasMessageContaining("?group=ID");
    assertThatThrownBy(() -> origins.requireGroup(new Naming("other", true)))
        .hasMessageContaining("for group other");
    origins.requireGroup(
        new Naming(Ids.groupTag(stage.group.configurations().latest().getGroup()), true));
  }

  @Test
  void aHostInNoGroupTakesAnOperatorsCallForAnyGroupButNoGameServers() {
    var group = new SimGroup(new World(1), Settings.DEFAULTS);
    group.addCluster("a", 3, 3);
    group.init(1);
    var origins = new Origins(group.node("a").group()::view);

    origins.requireGroup(new Naming(null, true));
    origins.requireGroup(new Naming("other", true));
    assertThatThrownBy(() -> origins.requireGroup(new Naming("other", false)))
        .hasMessageContaining("no group yet");
  }
}
