package io.tenure.sim.objects;

import static io.tenure.core.controller.RecoveryOption.SWITCHED_OFF;
import static io.tenure.core.controller.RecoveryOption.UNCHANGED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.wire.Configuration;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator takes hosts or clusters to be off for good, and they are only cut off. */
class SecondClusterTest {
  private static final List<String> DECLARED = List.of("h1", "h2");

  @Test
  void aRebuildWaitsWhileAnotherClusterHearsFromTheHostsThatItLost() {
    var stage = Stage.of("a", "b");
    Machine<Node> survivor = stage.group.host("a/h3");
    List<Machine<Node>> declared = List.of(stage.group.host("a/h1"), stage.group.host("a/h2"));
    stage.world.network().cut(declared, List.of(survivor));
    // They are heard, but hear nothing, and so never of the rebuild.
    stage
        .world
        .network()
        .drop(flight -> flight.from().cluster().equals("b") && declared.contains(flight.to()));
    stage.run(5);
    stage.await(survivor.get().controller().recover(DECLARED, true, SWITCHED_OFF));
    stage.run(60);

    assertThat(survivor.get().aftermath().problem()).contains("[b]", "switched off");
    assertThat(stage.group.configurations().latest().getRebuildsList()).isEmpty();
    declared.forEach(Machine::powerOff);
    stage.run(40);
    assertThat(survivor.get().aftermath().problem()).isNull();
  }

  @Test
  void andUntilTheirStandingHasEnded() {
    var stage = Stage.of("a", "b", "c");
    Machine<Node> survivor = stage.group.host("a/h3");
    List<Machine<Node>> declared = List.of(stage.group.host("a/h1"), stage.group.host("a/h2"));
    stage.world.network().cut(declared, List.of(survivor));
    stage.run(5);
    stage.await(survivor.get().controller().recover(DECLARED, true, SWITCHED_OFF));
    stage.world.network().cut(declared, stage.group.site("b", "c"));

    assertThat(
            stage.world.pollWithin(
                Duration.ofMinutes(1), () -> survivor.get().aftermath().problem() == null))
        .isTrue();
    assertThat(declared).noneMatch(host -> host.get().group().active());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void unlessTheyAreSaidToBeOffItWaitsUntilTheirOwnersHaveStopped(int seed) {
    var stage = new Stage(new World(seed), 3, List.of("a", "b", "c"));
    Holding old = stage.hold("a", "inventory", "p");
    Node survivor = cutOffWith(stage, List.of(stage.client("a").machine()));
    stage.await(survivor.controller().recover(DECLARED, true, UNCHANGED));
    stage.run(30);
    assertThat(old.isOwned()).isTrue();
    assertThat(survivor.aftermath().problem()).contains("for another", "--switched-off");

    assertThat(
            stage.world.pollWithin(
                Duration.ofMinutes(1), () -> survivor.aftermath().problem() == null))
        .isTrue();
    assertThat(old.isOwned()).isFalse();
  }

  @Test
  void aLateWordEndsThatWait() {
    var stage = Stage.of("a", "b", "c");
    Node survivor = cutOffWith(stage, List.of());
    stage.await(survivor.controller().recover(DECLARED, true, UNCHANGED));
    stage.run(30);
    assertThat(survivor.aftermath().problem()).contains("for another");

    DECLARED.forEach(name -> stage.group.host("a/" + name).powerOff());
    stage.await(survivor.aftermath().questions().switchedOff());
    stage.run(1);

    assertThat(survivor.aftermath().problem()).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void whereNoWaitWouldDoTheRebuildIsRefused(int joined) {
    var stage = new Stage(List.of("a", "b").subList(0, joined));
    Node survivor = cutOffWith(stage, List.of());

    assertThatThrownBy(() -> stage.await(survivor.controller().recover(DECLARED, true, UNCHANGED)))
        .hasMessageContainingAll("nothing was changed", "h1, h2", "--switched-off");
    assertThat(survivor.controller().isLeftBehind()).isFalse();
  }

  /** Two clusters of four give each other standing. */
  @Test
  void norDoesAnyWaitDoWhileEnoughClustersAreCutOffWithThem() {
    var stage = Stage.of("a", "b", "c", "d");
    Node survivor = cutOffWith(stage, stage.group.site("d"));
    stage.await(survivor.controller().recover(DECLARED, true, UNCHANGED));
    stage.run(300);

    assertThat(stage.group.host("a/h1").get().group().active()).isTrue();
    assertThat(survivor.aftermath().problem()).contains("for ever", "--switched-off");
    assertThat(stage.group.configurations().latest().getRebuildsList()).isEmpty();
  }

  /**
   * Cuts the hosts that will be declared lost, and their company, from all else. Gives the
   * survivor.
   */
  private static Node cutOffWith(Stage stage, List<? extends Machine<?>> company) {
    var side = new ArrayList<Machine<?>>(company);
    DECLARED.forEach(name -> side.add(stage.group.host("a/" + name)));
    stage.group.isolate(side);
    stage.run(5);
    return stage.group.host("a/h3").get();
  }

  /** Clusters a and c decide versions that b misses. Then a forgets them, and c is cut off. */
  @ParameterizedTest
  @CsvSource({"1,false", "2,false", "1,true", "2,true"})
  void aClusterWithVersionsThatWereDecidedAnewStopsAtFirstContact(
      int forgotten, boolean wronglyUnchanged) {
    var stage = Stage.of("a", "b", "c");
    Machine<Node> survivor = stage.group.host("a/h3");
    survivor.powerOff();
    SimNetwork.Fault unheard = stage.darken("b");
    for (int change = 0; change < forgotten; change++) {
      stage.group.change("a", new ConfigChange.Inject(List.of("a", "b", "c"), false, null));
      stage.run(30);
    }
    SimNetwork.Fault silence = stage.group.isolate(stage.group.site("c"));
    List.of("a/h1", "a/h2").forEach(name -> stage.group.host(name).powerOff());
    stage.run(30);
    stage.group.configurations().disown(stage.group.hosts("c"), 1);
    unheard.heal();
    survivor.start();
    stage.run(3);
    var controller = survivor.get().controller();
    stage.await(
        wronglyUnchanged
            ? controller.recover(DECLARED, true, SWITCHED_OFF, UNCHANGED)
            : controller.recover(DECLARED, true, SWITCHED_OFF));
    stage.await(survivor.get().group().ignoreSilentClusters());
    stage.run(40);
    Configuration rebuilt = survivor.get().group().configuration();
    assertThat(rebuilt.getRebuildsCount()).isOne();
    assertThat(rebuilt.getVersion() == 2).isEqualTo(wronglyUnchanged);

    silence.heal();
    stage.run(30);
    assertThat(stage.group.hosts("c")).noneMatch(host -> host.get().group().active());
    assertThat(stage.group.hosts("c")).anyMatch(host -> host.get().controller().isLeftBehind());
    assertThat(List.of(survivor.get(), stage.group.node("b")))
        .allMatch(node -> node.group().active() && node.group().configuration().equals(rebuilt));
  }
}
