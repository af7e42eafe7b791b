package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.rpc.Async;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.Mint;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.SessionRef;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Minting objects that must outlive their cluster. */
class MintTest {
  private static final ByteString COINS = ByteString.copyFromUtf8("coins");

  private final Stage stage = Stage.of("a", "b", "c");

  @AfterEach
  void noPromiseIsBroken() {
    stage.group.check();
  }

  @Test
  void onlyASessionsFirstMintWaitsForAStandby() {
    assertThat(trips(() -> stage.client("a").mint("escrow"))).isEqualTo(1);
    for (int more = 0; more < 10; more++) {
      stage.run(1);
      assertThat(trips(() -> stage.client("a").mint("escrow"))).isZero();
    }
  }

  @Test
  void anObjectMintedFromAReservationOutlivesItsCluster() {
    stage.await(stage.client("a").mint("escrow"));
    stage.run(1);
    stage.group.isolate(stage.group.site("a"));
    Holding minted = stage.await(stage.client("a").mint("escrow"));
    assertThat(minted.grant().getCreated()).isTrue();

    stage.run(8);
    stage.retire("b", "a", "b");
    Holding heirs = stage.await(stage.client("b").activate("escrow", minted.id(), Claim.FAIL));
    assertThat(heirs.epoch()).isGreaterThan(minted.epoch());
  }

  @Test
  void aReservedIdDoesNotExistAndLeavesNothingOnceItsSessionHasEnded() {
    Mint.Builder call = mint(500);
    assertThat(stage.raw("a", Request.newBuilder().setReserve(call)).hasDone()).isTrue();
    var renew =
        Request.newBuilder().setRenew(SessionRef.newBuilder().setSession(call.getSession()));
    String id = Ids.mint(stage.raw("a", renew).getLease().getMintPrefix(), 500);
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
