package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.protocol.Limits;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.IfOwned;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.SessionRef;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A claim that waits in another cluster counts only for as long as its claimant is there. */
class RemoteClaimsTest {
  private final Stage stage = Stage.of("a", "b", "c");

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anObjectIsNotSentToAClusterThatDiedWhileItWaited(boolean prefetch) {
    Holding owner = stage.hold("a", "inventory", "p");
    if (prefetch) {
      stage.client("b").prefetch("inventory", "p", false);
    } else {
      stage.client("b").activate("inventory", "p", Claim.WAIT);
    }
    stage.world.runFor(Duration.ofMillis(500));
    stage.group.site("b").forEach(Machine::powerOff);

    stage.await(stage.client("a").write(owner, "sword"));
    stage.await(stage.client("a").release(owner));

    assertThat(
            stage.await(send("a", claim("a", IfOwned.FAIL))).getGrant().getState().toStringUtf8())
        .isEqualTo("sword");
  }

  @Test
  void aCallThatWasHeldUpDoesNotSendAnObjectToADarkCluster() {
    stage.put("a", "inventory", "p", "sword");
    SimNetwork.Fault late =
        stage
            .world
            .network()
            .hold(
                flight ->
                    flight.body() instanceof ClusterRequest request
                        && (request.hasFetch() || request.hasScout()));
    stage.client("b").activate("inventory", "p", Claim.FAIL);
    stage.run(1);
    stage.group.site("b").forEach(Machine::powerOff);
    stage.run(20);
    late.heal();
    stage.run(1);

    assertThat(stage.get("a", "inventory", "p")).isEqualTo("sword");
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 1_900})
  void aTakeThatIsWithdrawnEvictsNobody(int afterMs) {
    Hold owner = stage.holdDeaf("a", "inventory", "p");
    Activate.Builder take = claim("b", IfOwned.TAKE);
    send("b", take);
    stage.world.runFor(Duration.ofMillis(afterMs));
    stage.await(send("b", take.setWithdraw(true)));

    assertStillOwns(owner);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void norDoSeveralInARow(String cluster) {
    Hold owner = stage.holdDeaf("a", "inventory", "p");
    takeAndWithdrawFor(5, cluster);

    assertStillOwns(owner);
  }

  @ParameterizedTest
  @ValueSource(strings = {"b", "c"})
  void norIfTheOwnersClusterHasBeenRetired(String cluster) {
    Hold owner = holdInARetiredCluster();
    takeAndWithdrawFor(5, cluster);

    assertStillOwns(owner);
  }

  @ParameterizedTest
  @ValueSource(strings = {"b", "c"})
  void whereATakeThatStaysIsGranted(String cluster) {
    holdInARetiredCluster();
    Async<Response> take = send(cluster, claim(cluster, IfOwned.TAKE));
    stage.run(16);

    assertThat(take.isDone() && take.now().hasGrant()).isTrue();
  }

  @Test
  void andOneWhoseSessionIsClosedEvictsNobody() {
    Hold owner = holdInARetiredCluster();
    Activate.Builder take = claim("b", IfOwned.TAKE);
    send("b", take);
    stage.run(1);
    var session = SessionRef.newBuilder().setSession(take.getSession());
    stage.raw("b", Request.newBuilder().setCloseSession(session));

    assertStillOwns(owner);
  }

  private Hold holdInARetiredCluster() {
    Hold owner = stage.holdDeaf("a", "inventory", "p");
    stage.retire("b", "a", "b");
    stage.run(3);
    return owner;
  }

  @Test
  void butTheyDoNotPutOffOneThatStays() {
    stage.holdDeaf("a", "inventory", "p");
    Async<Response> take = send("a", claim("a", IfOwned.TAKE));
    for (int tenths = 0; tenths < 30; tenths++) {
      send("a", claim("a", IfOwned.TAKE).setRequest(3_000 + tenths).setWaitMs(1_000));
      stage.world.runFor(Duration.ofMillis(100));
    }
    stage.world.runFor(Duration.ofMillis(10_500));

    assertThat(take.isDone() && take.now().hasGrant()).isTrue();
  }

  private void takeAndWithdrawFor(int seconds, String cluster) {
    for (int second = 0; second < seconds; second++) {
      Activate.Builder take = claim(cluster, IfOwned.TAKE).setRequest(3_000 + second);
      send(cluster, take);
      stage.run(1);
      stage.await(send(cluster, take.setWithdraw(true)));
    }
  }

  @Test
  void aTakeWhoseSessionIsClosedEvictsNobody() {
    Hold owner = stage.holdDeaf("a", "inventory", "p");
    Activate.Builder take = claim("b", IfOwned.TAKE);
    send("b", take);
    stage.world.runFor(Duration.ofMillis(500));
    var session = SessionRef.newBuilder().setSession(take.getSession());
    stage.raw("b", Request.newBuilder().setCloseSession(session));

    assertStillOwns(owner);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void aTakeIsNotRobbedByAServerThatKeepsAsking(String cluster) {
    stage.holdDeaf("a", "inventory", "p");
    Async<Response> take = send(cluster, claim(cluster, IfOwned.TAKE));
    long began = stage.world.nowNanos();
    for (int request = 3_000; !take.isDone(); request++) {
      Response polled = stage.await(send("a", claim("a", IfOwned.FAIL).setRequest(request)));
      if (!take.isDone() && !polled.getGrant().getRoamed()) {
        assertThat(polled.getFailure().getCode()).isEqualTo(ErrorCode.OWNED);
        assertThat(polled.getFailure().getOwnerLabel()).isNotEmpty();
      }
      stage.world.runFor(Duration.ofMillis(10));
    }

    assertThat(take.now().hasGrant()).isTrue();
    assertThat(Duration.ofNanos(stage.world.nowNanos() - began)).isLessThan(Duration.ofSeconds(14));
  }

  @Test
  void aClaimantFromAfarKeepsItsPlaceInLine() {
    Holding owner = stage.hold("a", "inventory", "p");
    Async<Holding> first = stage.client("b").activate("inventory", "p", Claim.WAIT);
    stage.run(1);
    SimClient neighbour = stage.group.client("a");
    Async<Holding> second = neighbour.activate("inventory", "p", Claim.WAIT);
    stage.run(5);

    stage.await(stage.client("a").release(owner));
    stage.run(1);

    assertThat(first.isDone()).isTrue();
    assertThat(second.isDone()).isFalse();
    stage.await(stage.client("b").release(first.now()));
    stage.await(second);
    stage.group.check();
  }

  @Test
  void waitsThatKeepBeingWithdrawnDoNotLockAFreeObject() {
    Holding owner = stage.hold("a", "inventory", "p");
    List<Response> answers = new ArrayList<>();
    for (int second = 0; second < 8; second++) {
      Activate.Builder wait = claim("b", IfOwned.WAIT).setRequest(3_000 + second);
      send("b", wait);
      stage.world.runFor(Duration.ofMillis(900));
      answers.add(stage.await(send("b", wait.setWithdraw(true))));
      if (second == 2) {
        stage.await(stage.client("a").release(owner));
      }
    }

    assertThat(answers).anyMatch(Response::hasGrant);
  }

  @Test
  void aWithdrawnFailStopsWaitingBehindAKeptPlace() {
    Holding owner = stage.hold("a", "inventory", "p");
    send("b", claim("b", IfOwned.WAIT));
    stage.world.runFor(Duration.ofMillis(500));
    stage.await(send("b", claim("b", IfOwned.WAIT).setWithdraw(true)));
    stage.await(stage.client("a").release(owner));
    Async<Response> behind = send("a", claim("a", IfOwned.FAIL));
    stage.world.runFor(Duration.ofMillis(200));
    assertThat(behind.isDone()).isFalse();

    stage.await(send("a", claim("a", IfOwned.FAIL).setWithdraw(true)));
    stage.world.runFor(Duration.ofMillis(100));

    assertThat(behind.isDone()).isTrue();
    assertThat(behind.now().getFailure().getCode()).isEqualTo(ErrorCode.STALE_EPOCH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void waitsThatAreOverLeaveRoomInTheLine(boolean withdrawn) {
    long patient = stage.holdDeaf("a", "inventory", "other").getSession();
    long taker = stage.holdDeaf("a", "inventory", "another").getSession();
    stage.holdDeaf("a", "inventory", "p");
    send("a", claim("a", IfOwned.WAIT).setSession(patient));
    stage.run(1);
    List<Activate.Builder> waits =
        IntStream.range(1, Limits.WAITERS)
            .mapToObj(n -> claim("a", IfOwned.WAIT).setRequest(3_000 + n))
            .toList();
    waits.forEach(wait -> send("a", wait));
    stage.run(1);
    if (withdrawn) {
      waits.forEach(wait -> stage.await(send("a", wait.setWithdraw(true))));
    } else {
      var session = SessionRef.newBuilder().setSession(waits.getFirst().getSession());
      stage.raw("a", Request.newBuilder().setCloseSession(session));
    }
    stage.world.runFor(Duration.ofMillis(300));

    Async<Response> take =
        send("a", waits.getFirst().setWithdraw(false).setSession(taker).setIfOwned(IfOwned.TAKE));
    stage.run(14);
    assertThat(take.now().hasGrant()).isTrue();
  }

  private void assertStillOwns(Hold owner) {
    stage.run(20);
    assertThat(stage.world.probe("grant_revoked")).isZero();
    var session = SessionRef.newBuilder().setSession(owner.getSession());
    assertThat(stage.raw("a", Request.newBuilder().setRenew(session)).getLease().getRevokedList())
        .isEmpty();
    assertThat(stage.raw("a", Stage.write(owner, 1, "sword")).hasWritten()).isTrue();
  }

  private Activate.Builder claim(String cluster, IfOwned ifOwned) {
    return Activate.newBuilder()
        .setClassName("inventory")
        .setId("p")
        .setSession(stage.await(stage.client(cluster).session()))
        .setRequest(2_000)
        .setIfOwned(ifOwned);
  }

  private Async<Response> send(String cluster, Activate.Builder claim) {
    return stage
        .client(cluster)
        .raw(stage.group.hosts(cluster).getFirst(), Request.newBuilder().setActivate(claim));
  }
}
