package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Request;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AbandonTest {
  private final Stage stage = Stage.of("a", "b", "c", "d", "e");

  @AfterEach
  void noPromiseIsBroken() {
    stage.group.check();
  }

  @Test
  void anOwnerThatIsCutOffStopsBeforeItsObjectStartsAgainElsewhere() {
    Holding owner = stage.hold("a", "inventory", "p");
    stage.darken("a");
    stage.retire("b", "a", "b");
    stage.run(30);
    stage.await(stage.client("a").write(owner, "within the isolation limit"));
    stage.abandon("b", "a");

    stage.await(stage.client("c").activate("inventory", "p", Claim.FAIL.acceptingLoss()));
    assertThat(owner.isOwned()).isFalse();
  }

  /** A controller that restarts gives every session its full lease again. */
  @Test
  void anOldOwnerGetsNothingFromAnAbandonedClusterThatComesBack() {
    Hold proof = stage.holdPastTheLibrary("a", "inventory", "p");
    stage.killClient("a");
    stage.group.hosts("a").forEach(Machine::powerOff);
    var cut = stage.darken("a");
    stage.retire("b", "a", "b");
    stage.abandon("b", "a");
    stage.await(stage.client("c").activate("inventory", "p", Claim.FAIL.acceptingLoss()));

    stage.group.hosts("a").forEach(Machine::start);
    stage.run(4);
    assertThat(stage.raw("a", Request.newBuilder().setRead(proof)).hasFailure()).isTrue();
    // The disks are current, so the word is true. It must not bring the isolation limit back.
    stage.world.await(stage.group.host("a/h1").get().group().coldStart().declareCurrent());
    stage.run(2);
    assertThat(stage.raw("a", Request.newBuilder().setRead(proof)).getFailure().getMessage())
        .contains("reads and saves nothing");
    cut.heal();
    stage.group.change("b", new ConfigChange.Add(List.of("a")));
    stage.run(1);
    assertThat(stage.raw("a", Stage.write(proof, 1, "late")).hasFailure()).isTrue();
  }

  @Test
  void aHintAtAnAbandonedSeatDoesNotKeepAClaimantFromLearningOfTheLoss() {
    stage.put("d", "inventory", "p", "sword");
    List.of("e", "a", "b").forEach(cluster -> stage.get(cluster, "inventory", "p"));
    stage.run(1);
    stage.darken("a", "b");
    stage.group.change("c", new ConfigChange.Retire(List.of("a", "b"), true, "c"));
    stage.abandon("c", "a");
    stage.abandon("c", "b");
    int[] fetches = {0};
    stage.world.network().watch(flight -> fetches[0] += isFetchFrom("d", flight) ? 1 : 0);

    assertThat(stage.refusal(stage.client("d").activate("inventory", "p", Claim.FAIL)))
        .isEqualTo(ErrorCode.LOST);
    // A search that goes round until it is refused may still be answered when it is repeated.
    assertThat(fetches[0]).isBetween(1, stage.group.clusters().size());
  }

  private static boolean isFetchFrom(String cluster, SimNetwork.Flight flight) {
    return flight.body() instanceof ClusterRequest request
        && request.hasFetch()
        && flight.from().cluster().equals(cluster);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAbandonedHeirLosesOnlyWhatItHadTaken(boolean protectedMeanwhile) {
    stage.put("a", "inventory", "taken", "old");
    stage.put("a", "inventory", "untouched", "safe");
    var slow = stage.drop(ClusterRequest.KindCase.ADOPT, (from, to) -> from.equals("a"));
    stage.retire("c", "a", "b");
    stage.put("b", "inventory", "taken", "new");
    stage.darken("b");
    stage.retire("c", "b", "c");
    if (protectedMeanwhile) {
      var safer = new ClassSpec("inventory", 3, true, SimGroup.INVENTORY.rules());
      stage.group.change("c", new ConfigChange.ApplyClasses(List.of(safer, SimGroup.ESCROW)));
    }
    stage.abandon("c", "b");
    slow.heal();

    assertThat(stage.get("d", "inventory", "untouched")).isEqualTo("safe");
    assertThat(
            stage.refusal(stage.client("d").activate("inventory", "taken", Claim.FAIL.orCreate())))
        .isEqualTo(ErrorCode.LOST);
    assertThat(stage.world.probe("handover_outdated_by_abandoned_list")).isPositive();
  }
}
