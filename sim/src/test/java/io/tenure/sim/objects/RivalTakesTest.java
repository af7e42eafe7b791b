package io.tenure.sim.objects;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.rpc.Async;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.IfOwned;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.sim.group.SimClient;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@code take} that waits for an owner is not passed by later ones. */
class RivalTakesTest {
  private final Stage stage = Stage.of("a", "b", "far");
  private int requests = 2_000;

  @BeforeEach
  void spreadOut() {
    stage.world.network().roundTrip("a", "b", ofMillis(20));
    stage.world.network().roundTrip("a", "far", ofMillis(300));
    stage.world.network().roundTrip("b", "far", ofMillis(300));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "a a a", "a b"})
  void serversThatKeepTakingLeaveADistantTakeItsTurn(String rivals) {
    stage.put("a", "inventory", "p", "sword");
    List.of(rivals.split(" ")).forEach(cluster -> keepTaking(stage.group.client(cluster)));
    SimClient far = stage.client("far");

    for (int turn = 0; turn < 3; turn++) {
      stage.run(2);
      Async<Holding> take = far.activate("inventory", "p", Claim.TAKE);
      stage.run(13);
      assertThat(take.isDone()).isTrue();
      stage.await(far.release(take.now()));
    }
    stage.group.check();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "far"})
  void theTakeThatEvictsTheOwnerGetsTheObject(String cluster) {
    stage.holdDeaf("a", "inventory", "p");
    Async<Response> take = send(cluster, take(cluster));
    for (int halves = 0; halves < 29; halves++) {
      stage.world.runFor(ofMillis(500));
      send("a", take("a").setWaitMs(1_000));
    }

    assertThat(take.isDone() && take.now().hasGrant()).isTrue();
  }

  @Test
  void aTakeBehindOneWhoseHolderIsDeafTooWaitsForBothLeases() {
    Async<Response> second = takeBehindADeafTaker();
    stage.run(11);
    assertThat(second.isDone()).isFalse();
    stage.run(2);

    assertThat(second.isDone() && second.now().hasGrant()).isTrue();
  }

  /** Returns 14 s after the second take was sent, when the first has been granted. */
  private Async<Response> takeBehindADeafTaker() {
    stage.holdDeaf("a", "inventory", "p");
    long deaf = stage.holdDeaf("a", "inventory", "other").getSession();
    Async<Response> first = send("a", take("a").setSession(deaf));
    stage.world.runFor(ofMillis(100));
    Async<Response> second = send("a", take("a").setWaitMs(60_000));
    stage.run(14);
    assertThat(first.now().hasGrant()).isTrue();
    return second;
  }

  @Test
  void placesOfWithdrawnTakesDoNotKeepAFreeObjectFromLaterOnes() {
    Holding owner = stage.hold("a", "inventory", "p");
    List<Response> answers = new ArrayList<>();
    for (int second = 0; second < 6; second++) {
      Activate.Builder take = take("b");
      send("b", take);
      stage.world.runFor(ofSeconds(1));
      answers.add(stage.await(send("b", take.setWithdraw(true))));
      if (second == 0) {
        stage.await(stage.client("a").release(owner));
      }
    }

    assertThat(answers).anyMatch(Response::hasGrant);
  }

  private void keepTaking(SimClient server) {
    Runnable again = () -> keepTaking(server);
    server
        .activate("inventory", "p", Claim.TAKE)
        .whenDone(
            held -> stage.world.after(ofMillis(400), () -> server.release(held).always(again)),
            _ -> again.run());
  }

  private Activate.Builder take(String cluster) {
    return Activate.newBuilder()
        .setClassName("inventory")
        .setId("p")
        .setSession(stage.await(stage.client(cluster).session()))
        .setRequest(requests++)
        .setIfOwned(IfOwned.TAKE);
  }

  private Async<Response> send(String cluster, Activate.Builder claim) {
    return stage
        .client(cluster)
        .raw(stage.group.hosts(cluster).getFirst(), Request.newBuilder().setActivate(claim));
  }
}
