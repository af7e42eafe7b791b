package io.tenure.sim.objects;

import static io.tenure.core.controller.RecoveryOption.SWITCHED_OFF;
import static io.tenure.core.controller.RecoveryOption.UNCHANGED;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.controller.RecoveryOption;
import io.tenure.core.port.Release;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk;
import io.tenure.sim.world.World;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One rack outlives the others: a voter that was off, and the rack-mate that stood in for it. */
class ForgetfulSubstituteTest {
  enum Damage {
    HEADER_AND_ITS_COPIES,
    LONG_STRETCH,
    LOG_AND_MARKS_DELETED
  }

  private static final int SEGMENT_BYTES = 256 << 10;
  private static final List<String> NAMES = List.of("p", "q", "r", "s", "t", "u");

  private Stage stage;
  private Machine<Node> voter;
  private Machine<Node> substitute;
  private List<Machine<Node>> lost;
  private SimDisk.Snapshot beforeItStoodIn;

  private void saveWithoutTheVoter(Stage set) {
    stage = set;
    voter = stage.group.host("a/h3");
    substitute = stage.group.addHost("a", Map.of("rack", "r3"));
    lost = List.of(stage.group.host("a/h1"), stage.group.host("a/h2"));
    substitute.install(voter.release());
    substitute.disk().capacity(1024L * SEGMENT_BYTES);
    substitute.start();
    stage.run(30);
    NAMES.forEach(name -> stage.put("a", "inventory", name, "old"));
    beforeItStoodIn = substitute.disk().snapshot();
    voter.powerOff();
    // Too short a while for the substitute to become a voter, which would remember its term.
    stage.run(3);
    NAMES.forEach(name -> stage.put("a", "inventory", name, "new"));
    // A mark has a copy of the newest segment's header.
    stage.put("a", "inventory", "filler", "x".repeat(2 * SEGMENT_BYTES));
  }

  @Test
  void aSoundSubstituteHasTheSave() {
    saveWithoutTheVoter(Stage.of("a"));
    destroyTheOtherRacks();
    rebuild(SWITCHED_OFF, UNCHANGED);

    assertThat(shown()).containsOnly("new");
  }

  @ParameterizedTest
  @EnumSource
  void oneThatLostItsCopyLetsNoOlderOneBeServedUnasked(Damage damage) {
    saveWithoutTheVoter(Stage.of("a"));
    destroyTheOtherRacks();
    spoil(damage);
    // It compacts the damage away before the rebuild asks it anything.
    substitute.start();
    stage.run(10);
    substitute.powerOff();
    rebuild(SWITCHED_OFF, UNCHANGED);

    assertThat(shown()).containsOnly("UNAVAILABLE");
    stage.group.change("a", new ConfigChange.KeepOlder("a", voter.get().controller().clusterId()));
    assertThat(shown()).contains("old");
  }

  @Test
  void aLossThatTheControllerOutlivedCausesNoDoubt() {
    saveWithoutTheVoter(Stage.of("a"));
    substitute.powerOff();
    spoil(Damage.HEADER_AND_ITS_COPIES);
    substitute.start();
    voter.start();
    stage.run(120);
    destroyTheOtherRacks();
    rebuild(SWITCHED_OFF, UNCHANGED);

    assertThat(shown()).containsOnly("new");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, -1})
  void norDoesOneWhoseFolderWasCopiedBack(long laterMillis) {
    saveWithoutTheVoter(Stage.of("a"));
    destroyTheOtherRacks();
    substitute.disk().copyBack(beforeItStoodIn, laterMillis);
    rebuild(SWITCHED_OFF, UNCHANGED);

    assertThat(shown()).containsOnly("UNAVAILABLE");
  }

  @Test
  void norOneWhoseFilesWereOverwrittenWithEarlierOnes() {
    saveWithoutTheVoter(Stage.of("a"));
    destroyTheOtherRacks();
    substitute.disk().restore(beforeItStoodIn, name -> name.matches("(log|mark)-.*"));
    rebuild(SWITCHED_OFF, UNCHANGED);

    assertThat(shown()).containsOnly("UNAVAILABLE");
  }

  @Test
  void aCopyThatHasRejoinedCausesNoDoubtAtItsNextStart() {
    saveWithoutTheVoter(Stage.of("a"));
    substitute.powerOff();
    substitute.disk().copyBack(beforeItStoodIn);
    substitute.start();
    voter.start();
    stage.run(120);
    destroyTheOtherRacks();
    rebuild(SWITCHED_OFF, UNCHANGED);

    assertThat(shown()).containsOnly("new");
  }

  @Test
  void norDoesOneThatAnEarlierReleaseCompacted() {
    saveWithoutTheVoter(
        new Stage(
            new World(1),
            3,
            group -> group.hosts().forEach(host -> host.install(Release.V0_3_1)),
            List.of("a")));
    destroyTheOtherRacks();
    spoil(Damage.HEADER_AND_ITS_COPIES);
    substitute.start();
    stage.run(10);
    substitute.powerOff();
    // That release notes nothing.
    substitute.disk().restore(beforeItStoodIn, name -> name.startsWith("controller.identity"));
    stage.group.hosts().forEach(Machine::powerOff);
    stage.group.hosts().forEach(host -> host.install(Release.CURRENT));
    rebuild(SWITCHED_OFF, UNCHANGED);

    assertThat(shown()).containsOnly("UNAVAILABLE");
  }

  @Test
  void anotherClusterKnowsThatADeviceWasRolledBack() {
    saveWithoutTheVoter(Stage.of("a", "b", "c"));
    destroyTheOtherRacks();
    substitute.disk().restore(beforeItStoodIn);
    rebuild(SWITCHED_OFF, UNCHANGED);

    assertThat(shown()).containsOnly("UNAVAILABLE");
  }

  /** Both disks are then as a power cut just before the saves would have left them. */
  @Test
  void inALoneClusterOnlyTheOperatorKnowsThatSoNothingIsServedWithoutTheirWord() {
    saveWithoutTheVoter(Stage.of("a"));
    destroyTheOtherRacks();
    substitute.disk().restore(beforeItStoodIn);
    rebuild(SWITCHED_OFF);

    assertThat(shown()).containsOnly("UNAVAILABLE");
  }

  private List<String> shown() {
    return NAMES.stream().map(name -> stage.shown("a", "inventory", name)).toList();
  }

  private void spoil(Damage damage) {
    SimDisk disk = substitute.disk();
    switch (damage) {
      case HEADER_AND_ITS_COPIES -> {
        disk.corrupt(disk.contents("log-1").substring(0, 32));
        disk.spoil("log-1", 0, 512, SimDisk.Spoiling.GARBLED);
      }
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

  private void rebuild(RecoveryOption... words) {
    voter.start();
    substitute.start();
    stage.run(3);
    stage.await(
        stage.group.persist(
            () -> voter.get().controller().recover(List.of("h1", "h2"), true, words)));
    lost.forEach(Machine::start);
    stage.client("a");
    stage.run(40);
  }
}
