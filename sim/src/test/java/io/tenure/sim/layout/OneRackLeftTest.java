package io.tenure.sim.layout;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Holding;
import io.tenure.sim.group.SimClient;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The large rack has most of the voters, so the cluster goes on when the others are down. */
class OneRackLeftTest {
  private static final List<String> THREE = List.of("r1", "r1", "r1", "r1", "r1", "r2", "r3");

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void savesAreRefusedUntilASecondRackIsBack(int replicas) {
    Rig rig = SurvivalTest.racked(replicas, THREE).populate(8, 10);
    kill(rig, "h6");
    assertThat(relaxed(rig)).containsOnly(false);

    kill(rig, "h7");
    assertThatThrownBy(() -> relaxed(rig)).hasMessageContaining("must be in two racks");
    assertThat(rig.layouts()).allMatch(hosts -> hosts.size() == replicas);

    rig.host("h6").start();
    rig.world.runFor(ofSeconds(3));
    assertThat(rig.layouts()).allMatch(hosts -> hosts.contains("h6"));
    assertThat(relaxed(rig)).containsOnly(false);
    rig.group.check();
  }

  @Test
  void soAreDeletes() {
    Rig rig = SurvivalTest.racked(3, THREE).populate(8, 10);
    kill(rig, "h6");
    kill(rig, "h7");
    SimClient client = rig.group.client("use");
    Holding held = rig.holdAll(client).getFirst();
    assertThat(rig.layouts()).allMatch(hosts -> hosts.size() == 3);

    assertThatThrownBy(() -> rig.world.await(client.delete(held)))
        .hasMessageContaining("must be in two racks");

    rig.world.await(client.close());
    rig.host("h6").start();
    rig.world.runFor(ofSeconds(3));
    SimClient next = rig.group.client("use");
    List<Holding> all = rig.holdAll(next);
    assertThat(all).extracting(Holding::id).contains(held.id());
    rig.world.await(next.delete(all.getFirst()));
  }

  @Test
  void drainingADeadRackLetsSavesGoOnAsRelaxed() {
    Rig rig = SurvivalTest.racked(3, THREE).populate(8, 10);
    kill(rig, "h6");
    kill(rig, "h7");

    rig.ask(layout -> layout.drain("r3"));
    rig.world.runFor(ofSeconds(3));

    assertThat(relaxed(rig)).containsOnly(true);
  }

  @Test
  void aDrainStallsRatherThanLeaveOneRack() {
    Rig rig =
        SurvivalTest.racked(3, List.of("r1", "r1", "r1", "r1", "r1", "r2", "r3", "r3"))
            .populate(8, 10);
    kill(rig, "h6");
    kill(rig, "h7");

    rig.ask(layout -> layout.drain("h8"));
    rig.world.runFor(ofSeconds(90));

    assertThat(rig.layouts()).allMatch(hosts -> hosts.contains("h8"));
    assertThat(relaxed(rig)).containsOnly(false);
    assertThat(rig.ask(layout -> layout.drainProgress("h8")).toString()).contains("two racks");

    rig.host("h7").start();
    rig.settle();
    assertThat(rig.layouts()).noneMatch(hosts -> hosts.contains("h8"));
    assertThat(relaxed(rig)).containsOnly(false);
  }

  @Test
  void aDrainedHostIsCalledBackToBeTheSecondRack() {
    Rig rig =
        SurvivalTest.racked(3, List.of("r1", "r1", "r1", "r1", "r1", "r2", "r3", "r3"))
            .populate(8, 10);
    rig.ask(layout -> layout.drain("h8"));
    rig.settle();
    kill(rig, "h6");
    kill(rig, "h7");

    assertThat(relaxed(rig)).containsOnly(false);
  }

  @Test
  void theSecondLastRackIsNotSafeToStop() {
    Rig rig = SurvivalTest.racked(3, THREE).populate(8, 10);
    assertThat(rig.ask(layout -> layout.safeToStop("h7")).reasons()).isEmpty();
    kill(rig, "h6");
    rig.settle();

    assertThat(rig.ask(layout -> layout.safeToStop("h7")).reasons())
        .anyMatch(reason -> reason.contains("must be in two racks"));
  }

  @Test
  void aRackThatTheRulesForbidIsNoneToSpare() {
    Rig rig = SurvivalTest.racked(3, THREE, "rack != r3").populate(8, 10);
    kill(rig, "h6");

    assertThat(relaxed(rig)).containsOnly(true);
  }

  @Test
  void aClassThatAsksForOneRackIsNotRelaxed() {
    Rig rig = SurvivalTest.racked(3, THREE, "rack = r1").populate(8, 10);

    assertThat(relaxed(rig)).containsOnly(false);
  }

  private static void kill(Rig rig, String host) {
    rig.host(host).kill();
    rig.world.runFor(ofSeconds(10));
  }

  /** Saves each object. */
  private static List<Boolean> relaxed(Rig rig) {
    SimClient client = rig.group.client("use");
    List<Holding> held = rig.holdAll(client);
    try {
      return held.stream()
          .map(each -> rig.world.await(client.write(each, "x")).getRelaxed())
          .toList();
    } finally {
      rig.world.await(client.close());
    }
  }
}
