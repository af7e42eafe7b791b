package io.tenure.sim.objects;

import static io.tenure.sim.objects.Forgetting.INVENTORY;
import static io.tenure.sim.objects.Forgetting.idIn;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.core.record.Key;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Cluster a is retired alive, and its heir b is lost before the handover is done. */
class LostHeirTest {
  private static final String ID = idIn(INVENTORY, 0, "p");

  private final Stage stage = Stage.of("a", "b", "c", "d");
  private final Forgetting forgetting = new Forgetting(stage);
  private boolean arrived;

  @BeforeEach
  void save() {
    stage.put("a", "inventory", ID, "sword");
  }

  @AfterEach
  void noPromiseIsBroken() {
    stage.group.check();
  }

  @Test
  void aRecordThatNeverReachedItsHeirOutlivesIt() {
    forgetting.drop(request -> request.hasAdopt() && request.getParcel().getItemsCount() > 0);
    stage.retire("c", "a", "b");
    stage.run(2);

    forgetting.lose("b", "c");

    assertThat(stage.shown("c", "inventory", ID)).isEqualTo("sword");
  }

  @Test
  void soDoesOneThatItsHeirNeverUsedEvenIfNobodyClaimsIt() {
    retireWithAnOwnerInTheShard();

    forgetting.lose("b", "d");
    stage.run(30);
    stage.darken("a");

    assertThat(stage.shown("c", "inventory", ID)).isEqualTo("sword");
  }

  @Test
  void oneThatItsHeirAskedForIsLostSinceItMayHaveBeenChangedThere() {
    forgetting.stallSweeps();
    stage.retire("c", "a", "b");
    stage.run(2);
    stage
        .world
        .network()
        .drop(flight -> flight.from().cluster().equals("a") && flight.to().cluster().equals("b"));
    stage.client("b").activate("inventory", ID, Claim.FAIL);
    stage.run(2);

    forgetting.lose("b", "c");

    assertThat(stage.shown("c", "inventory", ID)).isEqualTo("LOST");
  }

  @Test
  void anHeirThatNobodyHearsDoesNotUseIt() {
    dropOnceArrived("a", "c", "d");
    stage.retire("c", "a", "b");
    stage.run(2);
    assertThat(stage.shown("b", "inventory", ID)).isIn("UNAVAILABLE", "UNKNOWN");

    forgetting.lose("b", "c");

    assertThat(stage.shown("c", "inventory", ID)).isEqualTo("sword");
  }

  @Test
  void aRecordThatItsHeirChangedIsNotServedOlder() {
    retireWithAnOwnerInTheShard();

    assertThatAChangeAtTheHeirIsLostWithIt();
  }

  @Test
  void norIfItsSenderDidNotHearOfThat() {
    dropOnceArrived("a");
    stage.retire("c", "a", "b");
    stage.run(2);

    assertThatAChangeAtTheHeirIsLostWithIt();
  }

  @Test
  void norIfTheWitnessOfThatHasBeenRetired() {
    retireWithAnOwnerInTheShard();
    SimNetwork.Fault dark = stage.darken("a");
    stage.put("b", "inventory", ID, "shield");
    stage.darken("b");
    dark.heal();
    stage.retire("d", "b", "d");
    stage.run(5);
    stage.retire("d", "c", "d");
    stage.abandon("d", "b");

    assertThat(stage.shown("d", "inventory", ID)).isEqualTo("LOST");
  }

  @Test
  void norIfOnlyTheHeirKnewThatTheHandoverWasDone() {
    // Only the heir and the sender hear of the end, and then the sender forgets it.
    SimNetwork.Fault apart =
        stage
            .world
            .network()
            .drop(
                flight ->
                    arrived && isBetweenSides(flight.from().cluster(), flight.to().cluster()));
    stage
        .world
        .network()
        .watch(
            flight ->
                arrived |= flight.body() instanceof ClusterRequest request && request.hasAdopt());
    stage.retire("c", "a", "b");
    stage.run(5);
    stage.put("b", "inventory", ID, "shield");
    assertThat(stage.world.probe("handover_loan_used")).isZero();
    stage.group.hosts("a").forEach(Machine::powerOff);
    stage.group.isolate(stage.group.site("b"));
    apart.heal();
    forgetting.stallSweeps();
    stage.group.hosts("a").forEach(Machine::start);
    stage.run(5);

    forgetting.lose("b", "c");

    assertThat(stage.shown("c", "inventory", ID)).isEqualTo("LOST");
  }

  /** The heir may have heard that the whole list is finished, and then tells nobody. */
  @Test
  void norIsOneTakenFromAShardThatWasSweptToItsEnd() {
    stage.holdDeaf("a", "inventory", idIn(INVENTORY, 1, "busy"));
    stage.retire("c", "a", "b");
    stage.run(3);

    forgetting.lose("b", "d");

    assertThat(stage.shown("c", "inventory", ID)).isEqualTo("LOST");
  }

  @Test
  void norIfTheHeirGivesUpOnlyItsDamagedRecord() {
    forgetting.stallSweeps();
    forgetting.drop(ClusterRequest::hasScout);
    forgetting.drop(request -> request.getDirectory().getEntry().getHintSeat() != 0);
    stage.retire("c", "a", "b");
    stage.put("b", "inventory", ID, "shield");
    stage.run(5);
    Key pointer =
        stage.records("b").stream()
            .filter(key -> key.kind() == Key.Kind.HOME && key.list() > 0 && key.id().equals(ID))
            .findAny()
            .orElseThrow();
    stage.group.hosts("b").forEach(host -> host.disk().corrupt(pointer.bytes()));
    stage.run(90);
    stage.await(stage.group.node("b").giveUps().giveUp(null, "", "test", false));

    assertThat(stage.shown("c", "inventory", ID)).isEqualTo("shield");
    assertThat(stage.world.probe("handover_outdated_by_abandoned_list")).isPositive();
  }

  private void assertThatAChangeAtTheHeirIsLostWithIt() {
    stage.put("b", "inventory", ID, "shield");

    forgetting.lose("b", "d");

    assertThat(stage.refusal(stage.client("c").activate("inventory", ID, Claim.FAIL)))
        .isEqualTo(ErrorCode.LOST);
  }

  /** The record arrives, and the owner keeps its shard's sweep from ending. */
  private void retireWithAnOwnerInTheShard() {
    stage.holdDeaf("a", "inventory", idIn(INVENTORY, 0, "busy"));
    stage.retire("c", "a", "b");
    stage.run(3);
    assertThat(stage.records("b"))
        .anyMatch(key -> key.kind() == Key.Kind.HOME && key.id().equals(ID));
  }

  private static boolean isBetweenSides(String from, String to) {
    List<String> side = List.of("a", "b");
    return side.contains(from) != side.contains(to);
  }

  private void dropOnceArrived(String... deaf) {
    stage
        .world
        .network()
        .drop(
            flight -> {
              arrived |=
                  flight.body() instanceof ClusterRequest request
                      && request.hasAdopt()
                      && request.getParcel().getItemsCount() > 0;
              return arrived
                  && flight.from().cluster().equals("b")
                  && List.of(deaf).contains(flight.to().cluster());
            });
  }
}
