package io.tenure.sim.layout;

import static io.tenure.sim.layout.Rig.BY_RACK;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Holding;
import io.tenure.core.layout.ClassEffect;
import io.tenure.core.layout.LayoutStatus.ClassStatus;
import io.tenure.core.wire.CopyRequest;
import io.tenure.core.wire.ObjectClass;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.world.SimNetwork;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Every shard is on h1 to h3. Then h4 to h6 join their racks, while repair is paused. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3})
class ExcludedHostsTest {
  private static final String SECRET = "a secret";
  private static final String[] OLD_HOSTS = {"h1", "h2", "h3"};

  private final Rig rig;
  private final Set<String> reached = new TreeSet<>();

  ExcludedHostsTest(long seed) {
    rig = Rig.seeded(seed, 3, 3, 4, BY_RACK).populate(16, 100);
    rig.ask(layout -> layout.pause(true));
    for (String rack : List.of("r1", "r2", "r3")) {
      rig.group.addHost("use", Map.of("rack", rack)).start();
    }
    rig.world.runFor(ofSeconds(30));
    rig.group.watchDisks(
        (host, bytes) -> {
          if (ISO_8859_1.decode(bytes.duplicate()).toString().contains(SECRET)) {
            reached.add(host.name());
          }
        });
  }

  @AfterEach
  void noPromiseIsBroken() {
    rig.group.check();
  }

  @Test
  void savesGoOnWithoutAHostThatANewRuleExcludes() {
    exclude("h3");

    saveAll();

    assertThat(reached).containsOnly("h1", "h2", "h6");
  }

  @Test
  void orThatItsNewTagDoes() {
    rig.changeRules(BY_RACK, "disk != hdd");
    rig.group.tags(rig.host("h3")).put("disk", "hdd");
    rig.host("h3").restart();
    rig.world.runFor(ofSeconds(10));

    saveAll();

    assertThat(reached).containsOnly("h1", "h2", "h6");
  }

  @Test
  void orThatWasLeavingAlready() {
    holdCopiesBack("h6");
    rig.ask(layout -> layout.drain("h3"));
    rig.ask(layout -> layout.pause(false));
    rig.world.runFor(ofSeconds(10));
    exclude("h3");

    saveAll();

    assertThat(reached).contains("h6").doesNotContain("h3");
  }

  @Test
  void itsCopyIsKeptUntilItsSuccessorIsComplete() {
    exclude("h2", "h3");

    rig.host("h1").powerOff();
    rig.world.runFor(ofSeconds(10));

    rig.assertNothingLost();
  }

  @Test
  void savesWaitWhileOnlyExcludedHostsAreComplete() {
    exclude(OLD_HOSTS);
    rig.assertNothingLost();

    assertThatThrownBy(this::saveAll).hasMessageContainingAll("host not in", "repair resume");
    assertThat(reached).isEmpty();
    ClassStatus status = rig.status().classes().getLast();
    assertThat(status.unmet()).isEqualTo(4);
    assertThat(status.reasons()).anyMatch(reason -> reason.contains("repair resume"));

    rig.ask(layout -> layout.pause(false));
    rig.world.runFor(ofSeconds(2));
    saveAll();
    assertThat(reached).containsOnly("h4", "h5", "h6");
    assertThat(rig.status().classes().getLast().unmet()).isZero();
  }

  /** In some shards that is not the host which the planner wants as the primary. */
  @Test
  void butOnlyForTheFirstCopy() {
    SimNetwork.Fault held = holdCopiesBack("h4", "h5");
    exclude(OLD_HOSTS);
    rig.ask(layout -> layout.pause(false));
    rig.world.runFor(ofSeconds(2));

    saveAll();

    held.heal();
    rig.settle();
    assertThat(reached).containsOnly("h4", "h5", "h6");
  }

  @Test
  void andNotAtAllIfTheRuleIsAPreferenceFirst() {
    rig.changeRules(BY_RACK, "prefer " + ruleAgainst(OLD_HOSTS));
    rig.ask(layout -> layout.pause(false));
    rig.settle().ask(layout -> layout.pause(true));
    exclude(OLD_HOSTS);

    saveAll();

    assertThat(reached).containsOnly("h4", "h5", "h6");
  }

  @Test
  void aDryRunForeseesTheWaitAndTakesItForAStopIfRepairIsPaused() {
    assertThat(preview("h2", "h3").reasons()).isEmpty();
    assertThat(preview(OLD_HOSTS).feasible()).isFalse();
    assertThat(preview(OLD_HOSTS).reasons()).singleElement().asString().contains("repair resume");

    holdCopiesBack("h4", "h5", "h6");
    rig.ask(layout -> layout.pause(false));

    assertThat(preview(OLD_HOSTS).feasible()).isTrue();
    assertThat(preview(OLD_HOSTS).reasons()).singleElement().asString().contains("'prefer' first");
  }

  private ClassEffect preview(String... excluded) {
    ObjectClass objects =
        rig.group.configurations().latest().getClasses(0).toBuilder()
            .addRules(ruleAgainst(excluded))
            .build();
    return rig.ask(layout -> layout.preview(List.of(objects))).getFirst();
  }

  private SimNetwork.Fault holdCopiesBack(String... hosts) {
    return rig.world
        .network()
        .drop(f -> f.body() instanceof CopyRequest && List.of(hosts).contains(f.from().name()));
  }

  private void exclude(String... hosts) {
    rig.changeRules(BY_RACK, ruleAgainst(hosts));
    rig.world.runFor(ofSeconds(1));
  }

  private static String ruleAgainst(String... hosts) {
    return "host not in (" + String.join(", ", hosts) + ")";
  }

  private void saveAll() {
    SimClient client = rig.group.client("use");
    try {
      for (Holding held : rig.holdAll(client)) {
        rig.world.await(client.write(held, SECRET));
      }
    } finally {
      rig.world.await(client.close());
    }
  }
}
