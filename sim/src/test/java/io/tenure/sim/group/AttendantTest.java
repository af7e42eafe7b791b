package io.tenure.sim.group;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Settings;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Cluster a loses power, and b is its only witness. */
class AttendantTest {
  private final World world = new World(1);
  private final SimGroup group =
      new SimGroup(world, Settings.DEFAULTS.with(Settings.ColdStart.WITNESSES));

  @BeforeEach
  void cutThePower() {
    List.of("a", "b").forEach(cluster -> group.addCluster(cluster, 1, 1));
    group.init(2);
    group.found(List.of("a", "b"), List.of(new ClassSpec("inventory", 1, false, List.of())));
    world.runFor(ofSeconds(10));
    group.host("a/h1").powerOff();
  }

  @Test
  void aWitnessThatRestartsALittleLaterIsWaitedFor() {
    group.host("b/h1").kill();
    group.host("a/h1").start();
    world.runFor(ofSeconds(3));
    group.host("b/h1").start();

    group.awaitServing();
    assertThat(world.probe("operator_says_current")).isZero();
  }

  @Test
  void aWitnessThatStaysDownIsGivenUp() {
    group.host("b/h1").kill();
    group.host("a/h1").start();

    world.runUntil(ofSeconds(15), () -> world.probe("disks_declared_current") > 0);
  }

  @Test
  void aWholeGroupsPowerCutGetsTheWord() {
    group.host("b/h1").powerOff();
    group.hosts().forEach(Machine::start);

    group.awaitServing();
    assertThat(world.probe("operator_says_current")).isPositive();
  }
}
