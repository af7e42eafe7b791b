package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.core.Node;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.StandingRequest;
import io.tenure.protocol.wire.Hold;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Cluster c's disks are put back to when an object's state was "old", and cluster a wants it. */
class PutBackAmongOthersTest {
  private static final String REFUSED = "refused";

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void itSendsNoObjectBeforeItHasAskedWhatTheOthersRemember(long seed) {
    Stage stage = putBack(seed);
    SimNetwork.Fault unasked = dropItsReports(stage);
    stage.group.hosts("c").forEach(Machine::start);
    stage.run(10);
    assertThat(granted(stage)).isEqualTo(REFUSED);

    unasked.heal();
    assertStopsUntilAnOperatorKeepsTheOlder(stage);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void norHandsOneOverIfItWasRetiredMeanwhile(long seed) {
    Stage stage = putBack(seed);
    SimNetwork.Fault unasked = dropItsReports(stage);
    stage.run(10);
    stage.group.change("a", new ConfigChange.Retire(List.of("c"), true, "a"));
    stage.group.hosts("c").forEach(Machine::start);
    stage.run(30);
    assertThat(stage.group.node("c").group().seat()).isNull();

    unasked.heal();
    assertStopsUntilAnOperatorKeepsTheOlder(stage);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "3, true", "1, false", "2, false", "3, false"})
  void aNearClusterThatMissedTheSaveDoesNotOutrunAFarOneThatHeard(long seed, boolean passedOn) {
    Stage stage = stage(seed);
    stage.world.network().roundTrip("b", "c", Duration.ofMillis(300));
    // With its requests, b passes on what it has heard.
    SimNetwork.Fault untold =
        stage
            .world
            .network()
            .drop(
                sent ->
                    !passedOn
                        && sent.body() instanceof StandingRequest
                        && sent.from().cluster().equals("b")
                        && sent.to().cluster().equals("a"));
    SimNetwork.Fault cut = stage.world.network().cut(stage.group.site("a"), stage.group.site("c"));
    undo(stage, () -> stage.put("c", "inventory", "p", "new"));
    cut.heal();
    List<Machine<Node>> hosts = stage.group.hosts("c");
    hosts.forEach(Machine::start);

    assertThat(
            stage.world.runWithin(
                Duration.ofSeconds(10),
                () -> hosts.stream().anyMatch(host -> host.get().group().active())))
        .as("a host may grant")
        .isFalse();
    untold.heal();
    assertStopsUntilAnOperatorKeepsTheOlder(stage);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void anOwnersLastSaveAfterTheRetirementCountsToo(long seed) {
    Stage stage = stage(seed);
    Hold hold = stage.holdDeaf("c", "inventory", "p");
    stage.group.change("a", new ConfigChange.Retire(List.of("c"), false, "a"));
    stage.run(5);
    undo(stage, () -> stage.raw("c", Stage.write(hold, 2, "new")));
    stage.group.hosts("c").forEach(Machine::start);

    assertStopsUntilAnOperatorKeepsTheOlder(stage);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aDarkClusterDoesNotHoldUpOneWhoseProcessesOnlyRestarted(long seed) {
    Stage stage = stage(seed);
    stage.darken("b");
    stage.group.hosts("c").forEach(Machine::kill);
    stage.group.hosts("c").forEach(Machine::start);
    stage.run(6);

    assertThat(stage.group.hosts("c")).allMatch(host -> host.get().group().active());
    assertThat(granted(stage)).isEqualTo("old");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void theLastClusterLeftGivesOutItsRecordsOnAnOperatorsWord(long seed) {
    Stage stage = stage(seed);
    stage.group.hosts().forEach(Machine::powerOff);
    stage.group.hosts("c").forEach(Machine::start);
    stage.run(30);
    var members = stage.group.hosts("c").stream().map(host -> host.get().group()).toList();
    members.forEach(member -> stage.refusal(member.disksChecked()));

    stage.await(members.getLast().coldStart().declareCurrent());
    stage.run(3);

    members.forEach(member -> stage.await(member.disksChecked()));
    assertThat(members).noneMatch(member -> member.active());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aClusterThatMissedTheSaveHasHeardOfItFromOneThatIsDarkByNow(long seed) {
    Stage stage = stage(seed);
    SimNetwork.Fault cut = stage.world.network().cut(stage.group.site("a"), stage.group.site("c"));
    undo(stage, () -> saveAndBeHeard(stage));
    cut.heal();
    stage.darken("b");

    List<Machine<Node>> hosts = stage.group.hosts("c");
    hosts.forEach(Machine::start);

    assertThat(
            stage.world.runWithin(
                Duration.ofSeconds(15),
                () -> hosts.stream().anyMatch(host -> host.get().group().active())))
        .as("a host may grant")
        .isFalse();
    assertThat(hosts).anyMatch(host -> host.get().controller().isLeftBehind());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theOnlyWitnessShowsItUpOnItsReturnHoweverFarItHasComeSince(boolean putBack) {
    Stage stage = stage(1);
    stage.group.hosts("a").forEach(Machine::powerOff);
    List<Machine<Node>> hosts = stage.group.hosts("c");
    if (putBack) {
      undo(stage, () -> saveAndBeHeard(stage));
    } else {
      saveAndBeHeard(stage);
      hosts.forEach(Machine::powerOff);
    }
    stage.group.hosts("b").forEach(Machine::powerOff);
    stage.group.hosts("a").forEach(Machine::start);
    hosts.forEach(Machine::start);
    stage.run(15);
    assertThat(hosts).noneMatch(host -> host.get().group().active());
    // If the disks were put back, this word is wrong.
    stage.await(stage.group.node("c").group().coldStart().declareAllCurrent());
    for (int i = 0; i < 10; i++) {
      stage.await(stage.client("c").mint("inventory"));
      stage.run(2);
    }

    stage.group.hosts("b").forEach(Machine::start);
    stage.run(15);

    assertThat(hosts.stream().anyMatch(host -> host.get().controller().isLeftBehind()))
        .isEqualTo(putBack);
  }

  private static void saveAndBeHeard(Stage stage) {
    stage.put("c", "inventory", "p", "new");
    stage.run(5);
  }

  private static Stage stage(long seed) {
    var stage = new Stage(new World(seed), 3, List.of("a", "b", "c"));
    stage.group.skipComparingMaps();
    stage.group.dismissAttendant();
    stage.put("c", "inventory", "p", "old");
    stage.run(5);
    return stage;
  }

  private static Stage putBack(long seed) {
    Stage stage = stage(seed);
    undo(stage, () -> stage.put("c", "inventory", "p", "new"));
    return stage;
  }

  /** Leaves c switched off, with its disks from before the work. */
  private static void undo(Stage stage, Runnable work) {
    List<Machine<Node>> hosts = stage.group.hosts("c");
    List<SimDisk.Snapshot> images = hosts.stream().map(host -> host.disk().snapshot()).toList();
    work.run();
    stage.run(3);
    hosts.forEach(Machine::powerOff);
    hosts.forEach(host -> host.disk().restore(images.get(hosts.indexOf(host))));
  }

  private static SimNetwork.Fault dropItsReports(Stage stage) {
    return stage
        .world
        .network()
        .drop(sent -> sent.body() instanceof StandingRequest && sent.from().cluster().equals("c"));
  }

  private static void assertStopsUntilAnOperatorKeepsTheOlder(Stage stage) {
    stage.run(20);
    assertThat(granted(stage)).isEqualTo(REFUSED);
    assertThat(stage.group.hosts("c")).anyMatch(host -> host.get().controller().isLeftBehind());

    var controller = stage.group.node("c").controller();
    stage.world.await(controller.recover(List.of(), true));
    stage.run(60);
    assertThat(granted(stage)).isEqualTo(REFUSED);
    stage.group.change("c", new ConfigChange.KeepOlder("c", controller.clusterId()));
    stage.run(20);
    assertThat(granted(stage)).isEqualTo("old");
  }

  private static String granted(Stage stage) {
    return stage.world.await(
        stage
            .client("a")
            .activate("inventory", "p", Claim.FAIL)
            .map(Stage::text)
            .recover(_ -> Async.of(REFUSED)));
  }
}
