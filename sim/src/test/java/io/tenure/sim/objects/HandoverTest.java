package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HandoverTest {
  private final Stage stage = new Stage(List.of("a", "b", "c", "d", "e"), "f");

  @AfterEach
  void noPromiseIsBroken() {
    stage.group.check();
  }

  @ParameterizedTest
  @ValueSource(strings = {"inventory", "escrow"})
  void aRetiredClusterCanBeSwitchedOffOnceItsListsAreFinished(String className) {
    for (int i = 0; i < 40; i++) {
      stage.put(i % 2 == 0 ? "a" : "c", className, "p" + i, "state " + i);
    }
    stage.retire("b", "a", "b");
    stage.awaitHandover("b");
    stage.run(60);
    assertThat(stage.records("a")).isEmpty();
    stage.group.hosts("a").forEach(Machine::powerOff);

    for (int i = 0; i < 40; i++) {
      assertThat(stage.get("d", className, "p" + i)).isEqualTo("state " + i);
    }
  }

  @Test
  void largeRecordsAreHandedOverAFewAtATime() {
    for (int i = 0; i < 24; i++) {
      stage.put("a", "inventory", "p" + i, i + "x".repeat(1 << 20));
    }
    stage.retire("b", "a", "b");
    stage.world.runUntil(() -> stage.world.probe("handover_inherited") > 0);
    stage.world.runFor(Stage.ROUND_TRIP);
    assertThat(stage.world.probe("handover_inherited"))
        .isLessThanOrEqualTo(stage.group.hosts("a").size());

    stage.awaitHandover("b");
    assertThat(stage.world.probe("handover_inherited")).isEqualTo(24);
  }

  @Test
  void anOwnerInARetiringClusterIsAskedToLeaveAndSavesFirst() {
    Holding owner = stage.hold("a", "inventory", "p");
    owner.onWanted(
        () ->
            stage.client("a").write(owner, "saved").always(() -> stage.client("a").release(owner)));
    stage.retire("b", "a", "b");
    assertThat(Stage.text(stage.await(stage.client("c").activate("inventory", "p", Claim.WAIT))))
        .isEqualTo("saved");
  }

  @Test
  void theHeirOfADarkClusterServesAWriteThatOneStandbyHad() {
    stage.put("a", "escrow", "e", "old");
    String missed = stage.keepers("a", "escrow").get(1);
    var lost = stage.drop(ClusterRequest.KindCase.COPY, (from, to) -> to.equals(missed));
    Holding owner = stage.hold("a", "escrow", "e");
    stage.await(stage.client("a").write(owner, "new"));
    long darkened = stage.world.nowNanos();
    stage.darken("a");
    lost.heal();

    stage.retire(missed, "a", missed);
    long retired = stage.world.nowNanos();
    Holding heirs = stage.hold(missed, "escrow", "e");
    assertThat(Stage.text(heirs)).isEqualTo("new");
    assertThat(owner.isOwned()).isFalse();
    assertThat(Duration.ofNanos(stage.world.nowNanos() - darkened))
        .isBetween(Duration.ofSeconds(21), Duration.ofSeconds(25));
    assertThat(Duration.ofNanos(stage.world.nowNanos() - retired))
        .isLessThanOrEqualTo(Duration.ofSeconds(23));
  }

  @Test
  void strandedObjectsAreRefusedAndComeBackWithTheirCluster() {
    stage.put("a", "inventory", "p", "sword");
    var cut = stage.darken("a");
    stage.retire("b", "a", "b");
    assertThat(stage.refusal(stage.client("c").activate("inventory", "p", Claim.FAIL.orCreate())))
        .isEqualTo(ErrorCode.STRANDED);

    cut.heal();
    stage.awaitHandover("b");
    assertThat(stage.get("c", "inventory", "p")).isEqualTo("sword");
  }

  @ParameterizedTest
  @ValueSource(strings = {"inventory", "escrow"})
  void aClusterAddedAgainDoesNotCreateItsOldObjectsEmpty(String className) {
    stage.put("a", className, "p", "sword");
    stage.retire("b", "a", "b");
    stage.group.change("b", new ConfigChange.Add(List.of("a")));
    stage.run(75);
    assertThat(Stage.text(stage.hold("a", className, "p"))).isEqualTo("sword");
  }

  /** Akka 27488, and two changes in quick succession. */
  @ParameterizedTest
  @ValueSource(strings = {"inventory", "escrow"})
  void anHeirRetiredInItsTurnPassesOnBothWhatItTookAndWhatItHadNot(String className) {
    stage.put("a", className, "touched", "1");
    stage.put("a", className, "untouched", "2");
    var slow = stage.drop(ClusterRequest.KindCase.ADOPT, (from, to) -> true);
    stage.retire("c", "a", "b");
    stage.put("b", className, "touched", "3");
    stage.retire("c", "b", "c");
    assertThat(stage.get("d", className, "touched")).isEqualTo("3");
    assertThat(stage.get("d", className, "untouched")).isEqualTo("2");
    slow.heal();
    stage.awaitHandover("c");
  }

  @Test
  void aPopulatedClassIsProtectedOnceItsListsAreFinished() {
    stage.put("a", "inventory", "p", "sword");
    var protectedClass = new ClassSpec("inventory", 3, true, SimGroup.INVENTORY.rules());
    stage.group.change(
        "b", new ConfigChange.ApplyClasses(List.of(protectedClass, SimGroup.ESCROW)));
    stage.run(1);
    stage.awaitHandover("b");
    stage.darken("a");
    stage.retire("b", "a", "b");
    assertThat(stage.get("c", "inventory", "p")).isEqualTo("sword");
  }

  @Test
  void abandoningLosesOnlyWhatLivedThere() {
    stage.put("a", "inventory", "stayed", "1");
    stage.put("a", "inventory", "left", "2");
    var noHints = stage.drop(ClusterRequest.KindCase.DIRECTORY, (from, to) -> from.equals("d"));
    stage.get("c", "inventory", "left");
    noHints.heal();
    stage.darken("a");
    stage.retire("b", "a", "b");
    stage.run(70);
    stage.group.change("b", new ConfigChange.Abandon("a"));
    stage.run(1);

    assertThat(stage.get("d", "inventory", "left")).isEqualTo("2");
    assertThat(
            stage.refusal(stage.client("d").activate("inventory", "stayed", Claim.FAIL.orCreate())))
        .isEqualTo(ErrorCode.LOST);
    Holding restarted =
        stage.await(stage.client("d").activate("inventory", "stayed", Claim.FAIL.acceptingLoss()));
    assertThat(restarted.grant().getCreated()).isTrue();
    assertThat(restarted.contents().getVersion()).isZero();
  }
}
