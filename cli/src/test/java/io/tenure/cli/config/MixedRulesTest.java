package io.tenure.cli.config;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.Configuration;
import io.tenure.host.status.OlderReaders;
import io.tenure.host.status.Reporter;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A new rule is asked for in an upgraded cluster, while another has a host of release 0.2. */
class MixedRulesTest {
  private static final String ACCEPTED = "";

  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);

  @BeforeEach
  void upgradeAllButOneHost() {
    group.addCluster("use", 4, 4);
    group.addCluster("deu", 4, 4);
    group.hosts().forEach(host -> host.install(Release.V0_2));
    group.tags(group.host("deu/h1")).put("disk", "HDD");
    group.tags(group.host("deu/h2")).put("rack", "R1");
    group.init(4);
    group.found(
        List.of("use", "deu"), List.of(new ClassSpec("mail", 3, false, List.of("ip != 1.*"))));
    for (var host : group.hosts()) {
      if (host != group.host("deu/h4")) {
        host.install(Release.CURRENT);
        host.restart();
        world.runFor(ofSeconds(3));
      }
    }
    group.hosts().forEach(host -> new Reporter(host.get()));
  }

  @Test
  void onlyARuleThatItWouldMisreadIsRefused() {
    assertThat(
            List.of(
                "host != *4",
                "ip != 192.0.2.0/24",
                "host != H4",
                "disk != hdd",
                "at most 1 per rack"))
        .allSatisfy(rule -> assertThat(add(rule)).contains("deu has hosts of release 0.2.0", rule));
    assertThat(List.of("host != h4", "disk != HDD", "freedisk > 1MiB", "at most 1 per host"))
        .allSatisfy(rule -> assertThat(add(rule)).isEqualTo(ACCEPTED));
  }

  @Test
  void anyIsAcceptedAfterTheUpgrade() {
    group.host("deu/h4").install(Release.CURRENT);
    group.host("deu/h4").restart();
    world.runFor(ofSeconds(10));

    assertThat(add("host != *4")).isEqualTo(ACCEPTED);
  }

  @Test
  void aClusterThatIsDarkCannotBeChecked() {
    group.isolate(group.hosts("deu"));

    assertThat(add("host != h4")).contains("deu does not answer");
  }

  private String add(String rule) {
    Node node = group.node("use");
    Configuration present = node.group().configuration();
    Configuration planned =
        present.toBuilder().setClasses(0, present.getClasses(0).toBuilder().addRules(rule)).build();
    return world.await(
        OlderReaders.requireReadAlike(node, present, planned)
            .map(_ -> ACCEPTED)
            .recover(refusal -> Async.of(refusal.reason())));
  }
}
