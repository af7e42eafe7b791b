package io.tenure.sim.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.controller.ClusterController;
import io.tenure.core.controller.ClusterController.RecoveryPlan;
import io.tenure.core.rpc.Async;
import io.tenure.sim.controller.Rig.Host;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
  private final Rig rig = Rig.formed(1, 9, 3);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneRackOfThreeCarriesOn(boolean survivorsRestart) {
    long before = rig.write(rig.leader(), "before");
    rig.settle();
    List<Machine<Host>> lost = outsideRack("r3");
    lost.forEach(Machine::powerOff);
    if (survivorsRestart) {
      rig.running().forEach(Machine::restart);
    }
    rig.world.runFor(Duration.ofSeconds(10));

    RecoveryPlan plan = rig.world.await(operator().planRecovery());
    assertThat(plan.rebuild()).isTrue();
    assertThat(plan.lost()).containsExactlyElementsOf(names(lost));
    assertThat(rig.leaders()).isEmpty();
    rig.world.await(operator().recover(plan.lost(), true));
    long after = rig.write(rig.running().getFirst(), "after");
    rig.settle();

    assertThat(after - before).isGreaterThan(1 << 28);
    assertThat(rig.agreed.values()).containsExactly("before", Diary.RECOVERED, "after");
    assertThat(rig.voterNames()).containsExactly("h3", "h6", "h9");
    assertThat(rig.leader().get().roster().hosts()).hasSize(3);
    assertThat(rig.leader().get().roster().lost("h1")).isTrue();

    rig.running().forEach(Machine::restart);
    rig.settle();
  }

  @Test
  void hostsThatNeverVotedSufficeWhileTheyRun() {
    rig.write(rig.leader(), "before");
    rig.settle();
    List<Machine<Host>> voters = rig.without(rig.spares());
    voters.forEach(Machine::kill);

    rig.world.await(operator().recover(names(voters), true));
    rig.settle();

    assertThat(rig.agreed.values()).containsExactly("before", Diary.RECOVERED);
  }

  @Test
  void theLostMayReturnOnlyWithEmptyDisks() {
    List<Machine<Host>> lost = outsideRack("r3");
    lost.forEach(Machine::kill);
    rig.world.await(operator().recover(names(lost), true));

    Machine<Host> returning = lost.getFirst().start();
    rig.world.runFor(Duration.ofSeconds(10));
    assertThat(returning.get().controller().problem()).contains("declared it lost");

    returning.kill();
    returning.disk().wipe();
    returning.start();
    rig.settle();
    assertThat(returning.get().roster().lost(returning.name())).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostVotersThatReturnTogetherDoNotRunASecondController(boolean onlyPaused) {
    List<Machine<Host>> lost = outsideRack("r3");
    lost.forEach(onlyPaused ? Machine::pause : Machine::kill);
    rig.world.runFor(Duration.ofSeconds(3));
    rig.world.await(operator().recover(names(lost), true));

    lost.forEach(onlyPaused ? Machine::resume : Machine::start);
    rig.world.runFor(Duration.ofSeconds(1));
    assertThat(rig.leaders()).hasSize(1).doesNotContainAnyElementsOf(lost);

    rig.world.network().cut(lost, rig.without(lost));
    lost.forEach(Machine::restart);
    rig.world.runFor(Duration.ofSeconds(10));
    assertThat(rig.leaders()).hasSize(1).doesNotContainAnyElementsOf(lost);
  }

  @Test
  void aRequestThatTheNetworkRepeatsIsCarriedOutOnce() {
    List<Machine<Host>> lost = outsideRack("r3");
    lost.forEach(Machine::powerOff);
    rig.world.runFor(Duration.ofSeconds(3));
    rig.world.network().duplication(1);

    for (Machine<Host> host : rig.running()) {
      RecoveryPlan plan = rig.world.await(host.get().controller().planRecovery());
      if (!plan.source().equals(host.name())) {
        rig.world.await(host.get().controller().recover(plan.lost(), plan.rebuild()));
      }
    }

    assertThat(rig.world.probe("controller_recovered")).isEqualTo(1);
  }

  @Test
  void nothingHappensUnlessTheOperatorNamedWhatIsLost() {
    List<Machine<Host>> lost = outsideRack("r3");
    lost.forEach(Machine::kill);

    assertThatThrownBy(() -> rig.world.await(operator().recover(List.of("h1"), true)))
        .hasMessageContaining("do not answer are " + names(lost));
    assertThatThrownBy(() -> rig.world.await(operator().recover(List.of("h3"), true)))
        .hasMessageContaining("h3 is running");
    lost.forEach(Machine::start);
    rig.settle();
    assertThatThrownBy(() -> rig.world.await(operator().recover(List.of(), true)))
        .hasMessageContaining("the controller is working");
    assertThat(rig.agreed).isEmpty();
  }

  @Test
  void aWorkingControllerForgetsDeadHostsAndNothingElse() {
    List<Machine<Host>> dead = rig.spares().subList(0, 2);
    dead.forEach(Machine::powerOff);
    String forgotten = dead.getFirst().name();

    rig.world.await(operator().recover(List.of(forgotten), false));
    rig.settle();

    assertThat(rig.leader().get().roster().host(forgotten)).isNull();
    assertThat(rig.leader().get().roster().hosts()).hasSize(8);
    assertThat(rig.agreed).isEmpty();
  }

  @Test
  void racingOrInterruptedRecoveriesEndInOneController() {
    for (int seed = 0; seed < 40; seed++) {
      Rig raced = Rig.formed(seed, 7, 7);
      raced.write(raced.leader(), "before");
      raced.settle();
      List<Machine<Host>> lost = raced.followers().subList(0, 3);
      lost.forEach(Machine::kill);
      raced.world.runFor(Duration.ofSeconds(3));
      raced.world.network().reordering(0.5);

      List<Async<RecoveryPlan>> _ =
          raced.running().stream()
              .map(h -> h.get().controller().recover(names(lost), true))
              .toList();
      raced.world.runFor(Duration.ofMillis(seed * 5L));
      if (seed % 2 == 0) {
        raced.running().forEach(Machine::restart);
      }
      raced.world.runFor(Duration.ofSeconds(20));
      ClusterController again = raced.running().getFirst().get().controller();
      RecoveryPlan left = raced.world.await(again.planRecovery());
      if (left.rebuild()) {
        raced.world.await(again.recover(left.lost(), true));
      }

      raced.settle();
      assertThat(raced.agreed.values()).startsWith("before", Diary.RECOVERED);
    }
  }

  private ClusterController operator() {
    return rig.running().getLast().get().controller();
  }

  private List<Machine<Host>> outsideRack(String rack) {
    return rig.hosts.stream().filter(host -> !rig.racks.get(host.name()).equals(rack)).toList();
  }

  private static List<String> names(List<Machine<Host>> hosts) {
    return hosts.stream().map(Machine::name).toList();
  }
}
