package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.ShardBatch;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.Mint;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.SessionRef;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.SimNetwork.Flight;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Minting objects that must outlive their cluster. */
class MintTest {
  private static final ByteString COINS = ByteString.copyFromUtf8("coins");

  private final Stage stage = Stage.of("a", "b", "c");

  private static boolean isFromA(Flight flight) {
    return flight.from().cluster().equals("a");
  }

  private static boolean isSweeping(Message body) {
    return body instanceof ClusterRequest request
        && request.getPriority() != ClusterRequest.Priority.FOREGROUND;
  }

  @AfterEach
  void noPromiseIsBroken() {
    stage.group.check();
  }

  @Test
  void aReservedNumberCanBeMintedAfterLaterOnesAreForgotten() {
    var alone = Stage.of("a");
    long session = alone.await(alone.client("a").session());
    var call = Mint.newBuilder().setClassName("escrow").setSession(session).setRequest(0);
    assertThat(alone.raw("a", Request.newBuilder().setReserve(call)).hasDone()).isTrue();
    for (int more = 0; more < 10; more++) {
      alone.await(alone.client("a").mint("escrow").then(alone.client("a")::delete));
    }
    alone.run(40);

    assertThat(alone.raw("a", Request.newBuilder().setMint(call)).hasGrant()).isTrue();
  }

  @Test
  void forgettingAnIdJustAsTheStandbysChangeLosesNoOtherObject() {
    var stage = Stage.of("a", "b", "c", "d");
    var names = new ArrayList<>(List.of("p", "q", "r", "s", "t", "u"));
    names.forEach(name -> stage.put("a", "escrow", name, "coins"));
    // An heir believes the mark that a forgetting leaves only of minted ids.
    for (int minted = 0; minted < 12; minted++) {
      Holding held = stage.await(stage.client("a").mint("escrow", COINS));
      stage.await(stage.client("a").release(held));
      names.add(held.id());
    }
    String heir = stage.keepers("a", "escrow").get(1);
    String leaving = stage.keepers("a", "escrow").get(2);
    stage.await(stage.client("a").delete(stage.await(stage.client("a").mint("escrow", COINS))));

    // The forgetting begins after 30 s with a commit, which is held up until the list has changed.
    stage.world.runFor(Duration.ofMillis(29_900));
    var commits =
        stage
            .world
            .network()
            .hold(flight -> flight.body() instanceof ShardBatch && isFromA(flight));
    stage.world.network().drop(flight -> isSweeping(flight.body()) && isFromA(flight));
    stage.world.runFor(Duration.ofMillis(110));
    stage.retire("a", leaving, heir);
    commits.heal();
    stage.run(2);

    stage.darken("a");
    stage.retire(heir, "a", heir);
    stage.run(25);
    assertThat(names).allSatisfy(n -> assertThat(stage.get(heir, "escrow", n)).isEqualTo("coins"));
    stage.group.check();
  }

  @Test
  void anObjectMintedFromAReservationOutlivesItsCluster() {
    reserve(500);
    Grant minted = stage.raw("a", Request.newBuilder().setMint(mint(500))).getGrant();
    assertThat(minted.getCreated()).isTrue();

    stage.darken("a");
    stage.retire("b", "a", "b");
    Holding heirs = stage.await(stage.client("b").activate("escrow", minted.getId(), Claim.FAIL));
    assertThat(heirs.epoch()).isGreaterThan(minted.getEpoch());
  }

  @Test
  void aReservedIdDoesNotComeToExistWhenItsStandbysHandItOver() {
    String id = reserve(500);

    stage.darken("a");
    stage.retire("b", "a", "b");
    stage.run(60);
    assertThat(stage.refusal(stage.client("b").activate("escrow", id, Claim.FAIL)))
        .isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void aReservedIdDoesNotExistAndLeavesNothingOnceItsSessionHasEnded() {
    String id = reserve(500);
    assertThat(stage.refusal(stage.client("b").activate("escrow", id, Claim.FAIL.orCreate())))
        .isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(stage.records("b")).hasSize(1);

    for (int more = 0; more < 5; more++) {
      stage.await(stage.client("a").delete(stage.await(stage.client("a").mint("escrow"))));
    }
    stage.await(stage.client("a").close());
    stage.run(3_750);
    assertThat(stage.records("a")).isEmpty();
    assertThat(stage.records("b")).isEmpty();
  }

  @Test
  void aFirstStateTakesOneTripAndIsSavedOnce() {
    assertThat(trips(() -> stage.client("a").mint("escrow", COINS))).isEqualTo(1);

    Request.Builder request = Request.newBuilder().setMint(mint(500).setState(COINS));
    Grant grant = stage.raw("a", request).getGrant();
    assertThat(grant.getVersion()).isEqualTo(1);
    assertThat(grant.getState()).isEqualTo(COINS);
    assertThat(stage.raw("a", request).getGrant()).isEqualTo(grant);
  }

  @Test
  void aRepeatDoesNotCallAFirstStateSavedWithoutItsStandby() {
    Request.Builder request = Request.newBuilder().setMint(mint(500).setState(COINS));
    assertThat(stage.raw("a", request).hasGrant()).isTrue();
    stage.darken("b", "c");
    assertThat(stage.raw("a", request).hasGrant()).isFalse();
  }

  /** Nothing in the record says that it lacks a copy, until the sweep comes to it. */
  @Test
  void norIfItsClassHasGotStandbysSinceTheFirstTry() {
    Mint.Builder call = mint(500).setClassName("inventory").setState(COINS);
    Request.Builder request = Request.newBuilder().setMint(call);
    assertThat(stage.raw("a", request).hasGrant()).isTrue();
    SimNetwork.Fault uncopied = stage.drop(ClusterRequest.KindCase.COPY, (_, _) -> true);
    var protect = new ClassSpec("inventory", 3, true, SimGroup.INVENTORY.rules());
    stage.group.change("a", new ConfigChange.ApplyClasses(List.of(protect)));

    assertThat(stage.raw("a", request).hasGrant()).isFalse();
    // Until its owner must know of the change, the record is kept from standbys anyway.
    stage.run(30);
    assertThat(stage.raw("a", request).hasGrant()).isFalse();
    uncopied.heal();
    assertThat(stage.raw("a", request).getGrant().getState()).isEqualTo(COINS);
  }

  /** Gives the id. */
  private String reserve(long request) {
    Mint.Builder call = mint(request);
    assertThat(stage.raw("a", Request.newBuilder().setReserve(call)).hasDone()).isTrue();
    var renew =
        Request.newBuilder().setRenew(SessionRef.newBuilder().setSession(call.getSession()));
    return Ids.mint(stage.raw("a", renew).getLease().getMintPrefix(), request);
  }

  private Mint.Builder mint(long request) {
    long session = stage.await(stage.client("a").session());
    return Mint.newBuilder().setClassName("escrow").setSession(session).setRequest(request);
  }

  private long trips(Supplier<Async<?>> call) {
    long began = stage.world.nowNanos();
    stage.await(call.get());
    return (stage.world.nowNanos() - began) / Stage.ROUND_TRIP.toNanos();
  }
}
