package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.record.Key;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.RestoreOutcome;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Records that change hands many at a time, and all that can cross a parcel's way. */
class ParcelTest {
  private final Stage stage = Stage.of("a", "b", "c", "d", "e", "f");

  @AfterEach
  void noPromiseIsBroken() {
    stage.group.check();
  }

  @ParameterizedTest
  @ValueSource(strings = {"inventory", "escrow"})
  void recordsAndNamesTakeAMessageForHundreds(String className) {
    List<String> ids = fill(className, 4_000);
    var alone = new ArrayList<ClusterRequest>();
    stage
        .world
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof ClusterRequest request && !request.hasParcel()) {
                alone.add(request);
              }
            });
    long before = stage.world.probe("parcel_sent");

    stage.retire("b", "a", "b");
    stage.awaitHandover("b");

    assertThat(alone).isEmpty();
    assertThat(stage.world.probe("directory_entry_shipped")).isPositive();
    assertThat(stage.world.probe("parcel_sent") - before).isLessThan(100);
    assertAllThereWithout("a", className, ids);
  }

  @ParameterizedTest
  @CsvSource({
    "a, 0", "a, 41", "a, 43", "a, 70", "b, 21", "b, 62", "b, 63", "b, 65", "b, 90", "b, 106"
  })
  void aPowerCutAtEitherEndLosesNothing(String cluster, int afterMs) {
    List<String> ids = fill("escrow", 600);
    long before = stage.world.probe("parcel_sent");
    var retire = new ConfigChange.Retire(List.of("a"), true, "b");
    stage.group.inject(stage.group.hosts("c").getFirst(), retire);
    stage.world.runUntil(() -> stage.world.probe("parcel_sent") > before);
    stage.world.runFor(Duration.ofMillis(afterMs));

    stage.group.hosts(cluster).forEach(Machine::powerOff);
    stage.run(1);
    stage.group.hosts(cluster).forEach(Machine::start);
    stage.awaitHandover("c");

    assertAllThereWithout("a", "escrow", ids);
  }

  @Test
  void theHeirsStandbysHaveWhatItInherited() {
    List<String> ids = fill("escrow", 600);
    stage.retire("b", "a", "b");
    stage.awaitHandover("b");
    stage.group.hosts("a").forEach(Machine::powerOff);
    stage.darken("b");
    stage.retire("c", "b", "c");
    stage.run(30);

    assertAllThereWithout("b", "escrow", ids);
  }

  @Test
  void newStandbysGetEveryRecord() {
    List<String> ids = fill("escrow", 600);
    for (String standby : stage.keepers("a", "escrow").subList(1, 3)) {
      stage.retire("a", standby, "a");
      stage.awaitHandover("a");
      stage.group.hosts(standby).forEach(Machine::powerOff);
    }
    String heir = stage.keepers("a", "escrow").get(1);
    stage.darken("a");
    stage.retire(heir, "a", heir);
    stage.run(30);

    assertThat(stage.await(Imports.load(stage.group.node(heir), "escrow", ids)))
        .containsOnly(RestoreOutcome.RESTORE_IDENTICAL);
  }

  @Test
  void anOwnersLastWriteIsNotOvertaken() {
    Holding owner = stage.hold("a", "inventory", "p");
    stage.retire("b", "a", "b");
    stage.run(3);
    stage.await(stage.client("a").write(owner, "last"));
    stage.await(stage.client("a").release(owner));
    stage.awaitHandover("b");

    assertThat(stage.get("c", "inventory", "p")).isEqualTo("last");
  }

  @Test
  void aRecallThatOvertakesAParcelStands() {
    stage.put("a", "inventory", "p", "old");
    SimNetwork.Fault late = holdFirstParcel();
    stage.retire("b", "a", "b");
    stage.run(2);
    stage.put("b", "inventory", "p", "new");
    late.heal();
    stage.awaitHandover("b");
    stage.darken("a");

    assertThat(stage.records("b")).filteredOn(key -> key.kind() == Key.Kind.HOME).hasSize(2);
    assertThat(stage.world.probe("handover_inherited")).isEqualTo(1);
    assertThat(stage.get("c", "inventory", "p")).isEqualTo("new");
  }

  @Test
  void aParcelLeavesAKeyThatARecallHasLocked() {
    stage.put("a", "inventory", "p", "old");
    SimNetwork.Fault late = holdFirstParcel();
    stage.retire("b", "a", "b");
    stage.run(2);
    SimNetwork.Fault slow = hold(ClusterRequest::hasRecall);
    Async<Holding> arrival = stage.client("b").activate("inventory", "p", Claim.FAIL);
    stage.world.runFor(Duration.ofMillis(300));
    late.heal();
    stage.world.runFor(Duration.ofMillis(300));
    slow.heal();

    assertThat(Stage.text(stage.await(arrival))).isEqualTo("old");
    stage.awaitHandover("b");
    assertThat(stage.world.probe("handover_inherited")).isEqualTo(1);
  }

  @Test
  void aLateParcelDoesNotBringAForgottenObjectBack() {
    Holding minted = stage.await(stage.client("a").mint("inventory"));
    stage.await(stage.client("a").release(minted));
    SimNetwork.Fault late = holdFirstParcel();
    stage.retire("b", "a", "b");
    stage.awaitHandover("b");
    Async<Holding> again = stage.client("b").activate("inventory", minted.id(), Claim.FAIL);
    stage.await(stage.client("b").delete(stage.await(again)));
    stage.run(120);
    assertThat(stage.records("b")).isEmpty();

    late.heal();
    stage.run(2);

    assertThat(stage.records("b")).isEmpty();
  }

  @Test
  void anHeirsHeirAsksTheFirstHeirBeforeItBelievesAParcel() {
    stage.put("a", "inventory", "p", "old");
    var fromA = stage.drop(ClusterRequest.KindCase.ADOPT, (from, to) -> from.equals("a"));
    stage.drop(ClusterRequest.KindCase.ADOPT, (from, to) -> from.equals("b"));
    stage.retire("c", "a", "b");
    stage.put("b", "inventory", "p", "new");
    stage.get("d", "inventory", "p");
    stage.retire("c", "b", "c");
    fromA.heal();
    stage.run(30);

    assertThat(stage.world.probe("handover_bequest_taken")).isZero();
    assertThat(stage.get("e", "inventory", "p")).isEqualTo("new");
  }

  @Test
  void whatAnAbandonedHeirWasSentIsLostAndNotOld() {
    stage.put("a", "inventory", "p", "old");
    // Its owner keeps the list from finishing.
    stage.holdDeaf("a", "inventory", "q");
    stage.retire("c", "a", "b");
    stage.world.runUntil(() -> stage.world.probe("handover_bequest_taken") > 0);
    stage.put("b", "inventory", "p", "new");
    stage.darken("b");
    stage.retire("c", "b", "c");
    stage.abandon("c", "b");
    stage.run(30);

    assertThat(stage.refusal(stage.client("d").activate("inventory", "p", Claim.FAIL)))
        .isEqualTo(ErrorCode.LOST);
  }

  @Test
  void aDamagedStateHoldsUpOnlyItself() {
    List<String> ids = fill("inventory", 600);
    stage.run(2);
    ByteString state = ByteString.copyFromUtf8(Imports.state(ids.getFirst()));
    stage.group.hosts("a").forEach(host -> host.disk().flip(state));

    stage.retire("b", "a", "b");
    stage.run(20);

    assertThat(stage.world.probe("handover_inherited")).isEqualTo(ids.size() - 1);
    assertThat(stage.refusal(stage.client("b").activate("inventory", ids.getFirst(), Claim.FAIL)))
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void aParcelIsSplitForAnHeirWithMoreShards() {
    List<String> ids = fill("inventory", 2_000);
    stage.group.addCluster("g", 3, 3);
    stage.group.init(7);
    stage.group.change("b", new ConfigChange.Add(List.of("g")));
    stage.awaitHandover("b");
    stage.retire("b", "a", "g");
    stage.awaitHandover("b");

    assertThat(stage.world.probe("parcel_split_again")).isPositive();
    assertThat(stage.world.probe("handover_bequest_taken")).isEqualTo(ids.size());
    assertAllThereWithout("a", "inventory", ids);
  }

  private List<String> fill(String className, int count) {
    List<String> ids = Imports.ids(count);
    assertThat(stage.await(Imports.load(stage.group.node("a"), className, ids)))
        .containsOnly(RestoreOutcome.RESTORE_CREATED);
    stage.run(1);
    return ids;
  }

  /** An import finds each name's home by the directory, and compares the state there. */
  private void assertAllThereWithout(String cluster, String className, List<String> ids) {
    stage.group.hosts(cluster).forEach(Machine::powerOff);
    stage.run(8);
    assertThat(stage.await(Imports.load(stage.group.node("d"), className, ids)))
        .containsOnly(RestoreOutcome.RESTORE_IDENTICAL);
  }

  private SimNetwork.Fault holdFirstParcel() {
    var held = new AtomicBoolean();
    return hold(
        request ->
            request.hasAdopt() && request.getParcel().getItemsCount() > 0 && !held.getAndSet(true));
  }

  private SimNetwork.Fault hold(Predicate<ClusterRequest> filter) {
    return stage
        .world
        .network()
        .hold(flight -> flight.body() instanceof ClusterRequest request && filter.test(request));
  }
}
