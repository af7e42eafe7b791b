package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Cluster b is the nearest to a, and the only one of four that has no SSDs. */
class AbleStandbysTest {
  private final Stage stage =
      new Stage(new World(1), 3, AbleStandbysTest::prepare, List.of("a", "b", "c", "d"));

  @Test
  void aNewClassGetsStandbysThatCanSaveIt() {
    apply("mail", "disk = ssd");

    assertThat(stage.keepers("a", "mail")).containsOnly("a", "c", "d");
  }

  @Test
  void soDoesOneWhoseRulesChange() {
    stage.put("a", "escrow", "p", "sword");
    apply("escrow", "at most 1 per rack", "prefer disk = ssd");
    assertThat(stage.keepers("a", "escrow")).contains("b");

    apply("escrow", "disk = ssd");

    assertThat(stage.keepers("a", "escrow")).containsOnly("a", "c", "d");
    assertThat(stage.get("c", "escrow", "p")).isEqualTo("sword");
  }

  private void apply(String name, String... rules) {
    var type = new ClassSpec(name, 3, true, List.of(rules));
    stage.group.change("a", new ConfigChange.ApplyClasses(List.of(type)));
    stage.run(10);
  }

  private static void prepare(SimGroup group) {
    group.world().network().roundTrip("a", "b", Duration.ofMillis(2));
    group.hosts().stream()
        .filter(host -> !host.cluster().equals("b"))
        .forEach(host -> group.tags(host).put("disk", "ssd"));
  }
}
