package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.config.ChangeRequest;
import io.tenure.core.config.GroupStatus;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.rpc.Async;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster that answers, but waits for word of its disks after a power cut. */
class WaitingClusterTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void aWaitingSpareIsAddedOnlyOnceAnOperatorHasSpoken(int secondsSinceItsReboot) {
    var stage = Stage.asking(_ -> {}, List.of("a"), "b");
    var add = new ConfigChange.Add(List.of("b"));
    reboot(stage, "b");
    stage.world.runUntil(
        () -> stage.group.hosts("b").stream().anyMatch(host -> host.get().controller().leading()));
    stage.run(secondsSinceItsReboot);

    assertThatThrownBy(() -> stage.await(change(stage, add)))
        .hasMessageContaining("b cannot join yet")
        .hasMessageContaining("cluster recover --current");
    stage.put("a", "escrow", "p", "gold");

    stage.await(stage.group.node("b").group().coldStart().declareCurrent());
    stage.group.change("a", add);
    stage.run(5);
    assertThat(stage.get("b", "escrow", "p")).isEqualTo("gold");
  }

  @Test
  void theNearestClusterIsNoHeirWhileItWaits() {
    var stage =
        Stage.asking(
            group -> group.world().network().roundTrip("c", "d", Duration.ofMillis(2)),
            List.of("a", "b", "c", "d"));
    stage.put("d", "inventory", "p", "sword");
    reboot(stage, "c");
    stage.run(10);

    assertThatThrownBy(
            () -> stage.await(change(stage, new ConfigChange.Retire(List.of("d"), false, "c"))))
        .hasMessageContaining("cannot be the heir");
    stage.group.change("a", new ConfigChange.Retire(List.of("d"), false, null));
    stage.run(3);

    assertThat(stage.get("a", "inventory", "p")).isEqualTo("sword");
  }

  @Test
  void aWaitingClusterProtectsNothingAndItsRetirementStrandsItsObjects() {
    var stage = Stage.asking(_ -> {}, List.of("a", "b", "c"));
    assertThat(status(stage).protectedClasses()).containsExactly("escrow");
    reboot(stage, "c");
    stage.run(10);

    assertThat(status(stage).protectedClasses()).isEmpty();
    assertThatThrownBy(
            () -> stage.await(change(stage, new ConfigChange.Retire(List.of("c"), false, null))))
        .hasMessageContaining("--strand");
  }

  @Test
  void aChangeThatNeedsAWaitingClustersVoteNamesTheCommand() {
    var stage = Stage.asking(_ -> {}, List.of("a", "b"), "c");
    reboot(stage, "b");
    stage.run(10);

    assertThatThrownBy(() -> stage.await(change(stage, new ConfigChange.Add(List.of("c")))))
        .hasMessageContainingAll("needs a majority", "b waits", "cluster recover --current");
  }

  @Test
  void noClusterGathersWhileAnotherWaits() {
    var stage = Stage.asking(_ -> {}, List.of("a", "b", "c"));
    reboot(stage, "c");
    stage.run(10);

    var guard = stage.group.node("a").aftermath().salvage();
    assertThatThrownBy(() -> stage.await(guard.requireGroupInReach()))
        .hasMessageContainingAll("c waits", "cluster recover --current");
  }

  private static void reboot(Stage stage, String cluster) {
    stage.group.dismissAttendant();
    stage.group.hosts(cluster).forEach(Machine::powerOff);
    stage.group.hosts(cluster).forEach(Machine::start);
  }

  private static Async<?> change(Stage stage, ConfigChange change) {
    var request = new ChangeRequest(change, null, "", "test", false);
    return stage.group.node("a").group().operator().change(request);
  }

  private static GroupStatus status(Stage stage) {
    return stage.await(stage.group.node("a").group().operator().status());
  }
}
