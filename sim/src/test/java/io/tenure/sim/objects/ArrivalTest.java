package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.ShardBatch;
import io.tenure.core.wire.ShardRun;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What it costs a retired cluster's players to come to its heir, and what that may not risk. */
class ArrivalTest {
  private final Stage stage = Stage.of("a", "b", "c", "d", "e");

  @AfterEach
  void noPromiseIsBroken() {
    stage.group.check();
  }

  @Test
  void anArrivalWaitsForOneSyncAndTellsNoOtherCluster() {
    stage.put("a", "inventory", "p", "sword");
    stage.retire("b", "a", "b");
    stage.awaitHandover("b");
    stage.run(120);
    List<ClusterRequest> sent = requests();
    var batches = new ArrayList<Integer>();
    stage.world.network().watch(flight -> batches.add(entriesIn(flight)));

    Holding arrived = stage.hold("b", "inventory", "p");
    stage.run(1);

    assertThat(Stage.text(arrived)).isEqualTo("sword");
    // To each of two backups: the pointer with the grant, and later the receipt.
    assertThat(batches).filteredOn(entries -> entries > 0).containsExactly(2, 2, 1, 1);
    assertThat(sent).isEmpty();
  }

  @Test
  void aRoamerIsLedOnWithinTheHeirWithoutAnotherTrip() {
    stage.put("a", "inventory", "p", "sword");
    stage.retire("b", "a", "b");
    stage.awaitHandover("b");
    stage.put("b", "inventory", "p", "shield");
    stage.drop(ClusterRequest.KindCase.SCOUT, (from, to) -> true);
    List<ClusterRequest> sent = requests();

    assertThat(stage.get("c", "inventory", "p")).isEqualTo("shield");
    assertThat(sent).filteredOn(each -> each.hasFetch() && !each.getForwarded()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"inventory, false, 1", "escrow, false, 2", "escrow, true, 2"})
  void beforeHandoverAnArrivalTakesOneTripToReadAndOneToAStandby(
      String className, boolean dark, int trips) {
    Holding minted = stage.await(stage.client("a").mint(className));
    stage.await(stage.client("a").release(minted));
    stage.drop(ClusterRequest.KindCase.ADOPT, (from, to) -> true);
    if (dark) {
      stage.darken("a");
    }
    stage.retire("b", "a", "b");
    stage.run(25);

    long began = stage.world.nowNanos();
    stage.await(stage.client("b").activate(className, minted.id(), Claim.FAIL));
    assertThat((stage.world.nowNanos() - began) / Stage.ROUND_TRIP.toNanos())
        .isLessThanOrEqualTo(trips);
  }

  @Test
  void aGrantThatNoStandbyHeardOfOutlivesItsCluster() {
    stage.put("a", "escrow", "e", "gold");
    stage.drop(ClusterRequest.KindCase.COPY, (from, to) -> from.equals("b"));
    Holding first = stage.hold("b", "escrow", "e");
    stage.run(1);
    stage.darken("b");
    stage.retire("c", "b", "c");

    Holding second = stage.hold("d", "escrow", "e");
    assertThat(Stage.text(second)).isEqualTo("gold");
    assertThat(first.isOwned()).isFalse();
    assertThat(second.grant().getEpoch()).isGreaterThan(first.grant().getEpoch());
  }

  @Test
  void nothingIsGrantedUntilAStandbyOfTheOldSeatHasThePointer() {
    stage.put("a", "escrow", "e", "gold");
    stage.retire("b", "a", "b");
    stage.awaitHandover("b");
    var lost = stage.drop(ClusterRequest.KindCase.COPY, (from, to) -> from.equals("b"));

    Async<Holding> arrival = stage.client("b").activate("escrow", "e", Claim.FAIL);
    stage.run(5);
    assertThat(arrival.isDone()).isFalse();
    lost.heal();
    assertThat(Stage.text(stage.await(arrival))).isEqualTo("gold");
  }

  @Test
  void recordsComeUnaskedOnceTheHeirHasTakenOne() {
    List<String> names = fill(1_200);
    stage.retire("b", "a", "b");
    stage.awaitHandover("b");

    assertThat(stage.world.probe("handover_bequest_taken")).isGreaterThan(names.size() / 2);
    stage.group.hosts("a").forEach(Machine::powerOff);
    assertAllThere(names);
  }

  @Test
  void anHeirThatNeverAnsweredTakesNothingWithItWhenAbandoned() {
    List<String> names = fill(40);
    stage.drop(ClusterRequest.KindCase.ADOPT, (from, to) -> to.equals("b"));
    stage.retire("c", "a", "b");
    stage.run(30);
    stage.darken("b");
    stage.retire("c", "b", "c");
    stage.abandon("c", "b");

    assertAllThere(names);
  }

  private List<String> fill(int count) {
    List<String> names = IntStream.range(0, count).mapToObj(n -> "p" + n).toList();
    var client = stage.client("a");
    stage.await(
        Async.all(
            names.stream()
                .map(
                    name ->
                        client
                            .activate("inventory", name, Claim.FAIL.orCreate())
                            .then(held -> client.write(held, name).then(_ -> client.release(held))))
                .toList()));
    return names;
  }

  private void assertAllThere(List<String> names) {
    names.forEach(name -> assertThat(stage.get("c", "inventory", name)).isEqualTo(name));
  }

  private List<ClusterRequest> requests() {
    var sent = new ArrayList<ClusterRequest>();
    stage.world.network().watch(flight -> note(flight, sent));
    return sent;
  }

  private static int entriesIn(SimNetwork.Flight flight) {
    return flight.body() instanceof ShardBatch batch
        ? batch.getRunsList().stream().mapToInt(ShardRun::getEntriesCount).sum()
        : 0;
  }

  private static void note(SimNetwork.Flight flight, List<ClusterRequest> sent) {
    if (flight.body() instanceof ClusterRequest request) {
      sent.add(request);
    }
  }
}
