package io.tenure.sim.layout;

import static io.tenure.sim.layout.Rig.BY_RACK;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.layout.StopCheck;
import io.tenure.sim.world.Machine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DrainTest {
  @Test
  void aNewHostWithARemovedOnesNameIsNotDrained() {
    Rig rig = Rig.of(6, 6, 16, BY_RACK);
    rig.ask(layout -> layout.drain("h6"));
    rig.settle().host("h6").powerOff();
    rig.world.runFor(ofSeconds(10));
    rig.world.await(rig.group.node("use").controller().recover(List.of("h6"), false));

    rig.host("h6").disk().wipe();
    rig.host("h6").start();
    rig.world.runFor(ofSeconds(30));

    assertThat(rig.status().drains()).isEmpty();
    assertThat(rig.loads()).containsKey("h6");
  }

  @Test
  void aRemovedHostMayStillBeUndrainedButNotOneThatNeverWas() {
    Rig rig = Rig.of(6, 6, 16, BY_RACK);
    rig.ask(layout -> layout.drain("h6"));
    rig.settle().host("h6").powerOff();
    rig.world.runFor(ofSeconds(10));
    rig.world.await(rig.group.node("use").controller().recover(List.of("h6"), false));
    rig.world.runFor(ofSeconds(10));

    assertThat(rig.ask(layout -> layout.undrain("h6")).draining()).isFalse();
    assertThatThrownBy(() -> rig.ask(layout -> layout.undrain("h66")))
        .hasMessageContaining("no host or rack");
  }

  @Test
  void aDrainedRackIsEmptyAcrossRestartsUntilItIsUndrained() {
    Rig rig = Rig.of(8, 4, 128, BY_RACK).populate(32, 1_000).settle();

    assertThat(rig.ask(layout -> layout.drain("r4")).hosts()).containsExactly("h4", "h8");
    rig.settle().hosts().forEach(Machine::restart);
    rig.settle();

    assertThat(rig.ask(layout -> layout.drainProgress("rack=r4")).replicasLeft()).isZero();
    assertThat(rig.host("h4").get().loop().shards().replicasHeld()).isZero();
    assertThatThrownBy(() -> rig.ask(layout -> layout.undrain("h4")))
        .hasMessageContaining("drained as rack=r4");
    rig.ask(layout -> layout.undrain("r4"));
    assertThat(rig.settle().loads().values()).hasSize(8).allMatch(load -> load == 48);
    rig.assertNothingLost();
  }

  @Test
  void aDrainIsNotFinishedWhileALostHostsSubstitutesAreEmpty() {
    Rig rig = Rig.of(8, 4, 16, BY_RACK).populate(32, 1_000).settle();
    rig.host("h4").kill();
    rig.world.runFor(ofSeconds(3));
    rig.ask(layout -> layout.drain("r4"));

    for (int second = 0;
        rig.ask(layout -> layout.drainProgress("r4")).replicasLeft() > 0;
        second++) {
      assertThat(second).isLessThan(120);
      rig.world.runFor(ofSeconds(1));
    }

    assertThat(rig.shards()).allMatch(shard -> shard.getCompleteCount() >= 3);
  }

  @Test
  void aDrainThatStallsDoesNotRefillAnEmptiedRack() {
    Rig rig = Rig.of(6, 4, 8, BY_RACK).populate(8, 100).settle();
    rig.ask(layout -> layout.drain("r4"));
    var emptied = rig.settle().layouts();

    assertThat(rig.ask(layout -> layout.drain("r3")).stall()).isNotEmpty();

    assertThat(rig.settle().layouts()).isEqualTo(emptied);
  }

  /** CockroachDB 94809. */
  @Test
  void aDrainThatWouldBreakARuleStallsSaysWhyAndGoesOnWhenItCan() {
    Rig rig = Rig.of(6, 3, 8, BY_RACK).populate(8, 100).settle();

    assertThat(rig.ask(layout -> layout.drain("r3")).stall()).contains("meet 'at most 1 per rack'");
    rig.settle().assertOnePerRack();
    assertThat(rig.status().classes().getLast().conforming()).isEqualTo(8);

    rig.rack("r3").forEach(Machine::kill);
    rig.world.runFor(ofSeconds(5));
    rig.rack("r3").forEach(Machine::start);
    assertThat(rig.settle().status().classes().getLast().conforming()).isEqualTo(8);

    rig.group.addHost("use", Map.of("rack", "r4")).start();
    rig.settle().assertOnePerRack();
    assertThat(rig.status().drains().getFirst().replicasLeft()).isZero();
    rig.assertNothingLost();
  }

  @Test
  void aHostIsSafeToStopOnlyIfDataAndWritesDoWithoutIt() {
    Rig rig = Rig.of(7, 3, 32, BY_RACK).populate(128, 1_000).settle();
    assertThat(rig.ask(layout -> layout.safeToStop("use/h2")).safe()).isTrue();
    assertThat(rig.ask(layout -> layout.safeToStop("r2")).reasons())
        .anyMatch(reason -> reason.startsWith("inventory: writes would be refused"));

    rig.host("h6").kill();
    rig.world.runFor(ofSeconds(5));
    StopCheck duringRepair = rig.ask(layout -> layout.safeToStop("h2"));

    assertThat(duringRepair.safe()).isFalse();
    assertThat(duringRepair.reasons())
        .anyMatch(reason -> reason.contains("fewer than two complete copies"));
    assertThat(rig.settle().ask(layout -> layout.safeToStop("h2")).safe()).isTrue();
  }

  @Test
  void aSlipOfTheKeyboardDrainsNothing() {
    Rig rig = Rig.of(3, 3, 4, BY_RACK);

    assertThatThrownBy(() -> rig.ask(layout -> layout.drain("h33")))
        .hasMessageContaining("no host or rack 'h33'");
    assertThat(rig.status().drains()).isEmpty();
  }
}
