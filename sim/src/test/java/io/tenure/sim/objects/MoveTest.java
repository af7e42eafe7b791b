package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.sim.group.SimClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MoveTest {
  private final Stage stage = Stage.of("a", "b", "c", "d", "e");

  @AfterEach
  void noPromiseIsBroken() {
    stage.group.check();
  }

  @ParameterizedTest
  @ValueSource(strings = {"inventory", "escrow"})
  void anObjectFollowsItsClaimants(String className) {
    String last = "0";
    stage.put("a", className, "p", last);
    for (String cluster : List.of("b", "c", "a", "d", "b")) {
      assertThat(stage.get(cluster, className, "p")).isEqualTo(last);
      last = cluster;
      stage.put(cluster, className, "p", last);
    }
  }

  @Test
  void retriesForAnObjectInADarkClusterDoNotEachAskEverySeat() {
    stage.put("a", "inventory", "p", "sword");
    var cut = stage.darken("a");
    var claim = stage.client("b").activate("inventory", "p", Claim.FAIL);
    stage.run(12);
    assertThat(stage.world.probe("search_surveyed_seats")).isBetween(1L, 3L);

    cut.heal();
    assertThat(Stage.text(stage.await(claim))).isEqualTo("sword");
  }

  @Test
  void aNameIsCreatedInOneRoundTrip() {
    stage.put("a", "inventory", "warm", "");
    long began = stage.world.nowNanos();
    stage.hold("a", "inventory", "p");
    assertThat(Duration.ofNanos(stage.world.nowNanos() - began))
        .isLessThan(Stage.ROUND_TRIP.multipliedBy(2));
  }

  @Test
  void clustersThatRaceToCreateANameGetOneObject() {
    for (int round = 0; round < 20; round++) {
      String id = "p" + round;
      List<Async<Holding>> claims =
          Stream.of("a", "b", "c", "d", "e")
              .map(
                  cluster -> stage.client(cluster).activate("inventory", id, Claim.FAIL.orCreate()))
              .toList();
      stage.world.runUntil(() -> claims.stream().allMatch(Async::isDone));
      assertThat(
              claims.stream()
                  .filter(c -> c.handle(h -> Async.of(true), r -> Async.of(false)).now()))
          .hasSize(1);
    }
    assertThat(stage.world.probe("directory_classic_ballot")).isPositive();
  }

  /** A ballot is lost to a rival's; retrying in step, as two sweeps do, must not go on for ever. */
  @Test
  void rivalsForOneDirectoryEntryAllGetAnAnswerWithoutAskingAgain() {
    stage.darken("d", "e");
    for (int round = 0; round < 20; round++) {
      var claim =
          Activate.newBuilder()
              .setClassName("inventory")
              .setId("p" + round)
              .setCreate(true)
              .setRequest(round + 1);
      var answers = new ArrayList<Async<Response>>();
      for (String cluster : List.of("a", "b")) {
        claim.setSession(stage.await(stage.client(cluster).session()));
        answers.add(
            stage
                .client(cluster)
                .raw(
                    stage.group.hosts(cluster).getFirst(),
                    Request.newBuilder().setActivate(claim)));
      }
      assertThat(stage.await(Async.all(answers)))
          .allMatch(
              answer -> answer.hasGrant() || answer.getFailure().getCode() == ErrorCode.OWNED);
    }
  }

  @Test
  void aMoveWhoseClaimantDiedIsFinishedAnyway() {
    stage.put("a", "inventory", "p", "sword");
    var lost =
        stage
            .world
            .network()
            .drop(
                flight ->
                    flight.body() instanceof ClusterAnswer answer && !answer.getBody().isEmpty());
    SimClient claimant = stage.group.client("b");
    claimant.activate("inventory", "p", Claim.FAIL);
    stage.run(1);
    claimant.machine().kill();
    stage.run(10);
    lost.heal();
    stage.run(40);
    assertThat(stage.world.probe("move_collected_late")).isEqualTo(1);

    stage.darken("a");
    assertThat(stage.get("c", "inventory", "p")).isEqualTo("sword");
  }

  @Test
  void aClusterThatCannotSaveAnObjectDoesNotPullItIn() {
    stage.put("a", "inventory", "p", "sword");
    stage.group.host("b/h3").kill();
    stage.run(5);

    assertThat(stage.refusal(stage.client("b").activate("inventory", "p", Claim.FAIL)))
        .isEqualTo(ErrorCode.RULES_UNMET);
    assertThat(stage.get("c", "inventory", "p")).isEqualTo("sword");
  }

  @Test
  void aDarkClusterHoldsUpOnlyWhatLivesThere() {
    stage.put("a", "inventory", "stays", "1");
    stage.put("b", "inventory", "left", "2");
    stage.get("a", "inventory", "left");
    stage.get("c", "inventory", "left");
    stage.darken("a");

    assertThat(stage.get("b", "inventory", "left")).isEqualTo("2");
    stage.put("d", "inventory", "new", "3");
    stage.put("d", "escrow", "new", "4");
    assertThat(
            stage.refusal(stage.client("b").activate("inventory", "stays", Claim.FAIL.orCreate())))
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"inventory", "escrow"})
  void deletedMintedIdsLeaveNothingInAnyCluster(String className) {
    String id = "";
    for (int trade = 0; trade < 10; trade++) {
      // With a state, so that the client reserves no ids for later.
      Holding minted = stage.await(stage.client("a").mint(className, ByteString.EMPTY));
      id = minted.id();
      stage.await(stage.client("a").write(minted, "offer"));
      stage.await(stage.client("a").release(minted));
      for (String cluster : List.of("b", "c", "b").subList(0, trade % 4)) {
        stage.get(cluster, className, id);
      }
      stage.await(stage.client("d").delete(stage.hold("d", className, id)));
    }
    stage.run(100);

    stage.group.clusters().forEach(cluster -> assertThat(stage.records(cluster)).isEmpty());
    assertThat(stage.refusal(stage.client("a").activate(className, id, Claim.FAIL.orCreate())))
        .isEqualTo(ErrorCode.NOT_FOUND);
  }
}
