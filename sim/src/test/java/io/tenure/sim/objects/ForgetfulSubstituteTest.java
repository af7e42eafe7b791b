package io.tenure.sim.objects;

import static io.tenure.core.controller.RecoveryOption.SWITCHED_OFF;
import static io.tenure.core.controller.RecoveryOption.UNCHANGED;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One rack outlives the others: a voter that was off, and the rack-mate that stood in for it. */
class ForgetfulSubstituteTest {
  enum Damage {
    FIRST_SECTOR,
    LONG_STRETCH,
    LOG_AND_MARKS_DELETED
  }

  private static final int SEGMENT_BYTES = 256 << 10;
  private static final List<String> NAMES = List.of("p", "q", "r", "s", "t", "u");

  private final Stage stage = Stage.of("a");
  private final Machine<Node> voter = stage.group.host("a/h3");
  private final Machine<Node> substitute = stage.group.addHost("a", Map.of("rack", "r3"));
  private final List<Machine<Node>> lost =
      List.of(stage.group.host("a/h1"), stage.group.host("a/h2"));

  @BeforeEach
  void saveWithoutTheVoter() {
    substitute.disk().capacity(1024L * SEGMENT_BYTES);
    substitute.start();
    stage.run(30);
    NAMES.forEach(name -> stage.put("a", "inventory", name, "old"));
    voter.powerOff();
    // Too short a while for the substitute to become a voter, which would remember its term.
    stage.run(3);
    NAMES.forEach(name -> stage.put("a", "inventory", name, "new"));
    // A mark has a copy of the newest segment's header.
    stage.put("a", "inventory", "filler", "x".repeat(2 * SEGMENT_BYTES));
  }

  @Test
  void aSoundSubstituteHasTheSave() {
    destroyTheOtherRacks();
    rebuild();

    assertThat(shown()).containsOnly("new");
  }

  @ParameterizedTest
  @EnumSource
  void oneThatLostItsCopyLetsNoOlderOneBeServedUnasked(Damage damage) {
    destroyTheOtherRacks();
    spoil(damage);
    // It compacts the damage away before the rebuild asks it anything.
    substitute.start();
    stage.run(10);
    substitute.powerOff();
    rebuild();

    assertThat(shown()).containsOnly("UNAVAILABLE");
    stage.group.change("a", new ConfigChange.KeepOlder("a", voter.get().controller().clusterId()));
    assertThat(shown()).contains("old");
  }

  @Test
  void aLossThatTheControllerOutlivedCausesNoDoubt() {
    substitute.powerOff();
    spoil(Damage.FIRST_SECTOR);
    substitute.start();
    voter.start();
    stage.run(120);
    destroyTheOtherRacks();
    rebuild();

    assertThat(shown()).containsOnly("new");
  }

  private List<String> shown() {
    return NAMES.stream().map(name -> stage.shown("a", "inventory", name)).toList();
  }

  private void spoil(Damage damage) {
    SimDisk disk = substitute.disk();
    switch (damage) {
      case FIRST_SECTOR -> disk.spoil("log-1", 0, 512, SimDisk.Spoiling.GARBLED);
      case LOG_AND_MARKS_DELETED -> disk.wipe(name -> name.matches("(log|mark)-.*"));
      case LONG_STRETCH ->
          disk.spoil("log-1", 64, disk.contents("log-1").size() - 64, SimDisk.Spoiling.GARBLED);
    }
  }

  private void destroyTheOtherRacks() {
    stage.killClient("a");
    substitute.powerOff();
    for (Machine<Node> host : lost) {
      host.powerOff();
      host.disk().wipe();
    }
  }

  private void rebuild() {
    voter.start();
    substitute.start();
    stage.run(3);
    stage.await(
        stage.group.persist(
            () ->
                voter
                    .get()
                    .controller()
                    .recover(List.of("h1", "h2"), true, SWITCHED_OFF, UNCHANGED)));
    lost.forEach(Machine::start);
    stage.client("a");
    stage.run(40);
  }
}
