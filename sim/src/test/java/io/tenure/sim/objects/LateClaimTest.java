package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.sim.group.SimClient;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A copy of a claim arrives after its client has withdrawn it. */
class LateClaimTest {
  private final Stage stage = Stage.of("use");
  private final Activate claim =
      Activate.newBuilder()
          .setClassName("inventory")
          .setId("p")
          .setSession(stage.await(stage.client("use").session()))
          .setRequest(2_000)
          .build();

  LateClaimTest() {
    stage.put("use", "inventory", "p", "sword");
    stage.raw("use", Request.newBuilder().setActivate(claim.toBuilder().setWithdraw(true)));
  }

  @Test
  void itIsGrantedNothing() {
    assertThat(lateCopy().getFailure().getCode()).isEqualTo(ErrorCode.STALE_EPOCH);
  }

  @Test
  @ExpectedToFail(
      value = "stray-grant: only the primary's memory has the withdrawal",
      withExceptions = AssertionError.class)
  void norByTheNextPrimary() {
    restartEveryHost();

    assertThat(lateCopy().hasGrant()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "stray-grant: a name with no record has nowhere to keep a withdrawal",
      withExceptions = AssertionError.class)
  void norDoesItCreateAnObjectThere() {
    Activate.Builder creation = claim.toBuilder().setId("q").setCreate(true);
    send(creation.clone().setWithdraw(true));
    restartEveryHost();

    assertThat(send(creation).hasGrant()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "stray-grant: a record names only its last activation",
      withExceptions = AssertionError.class)
  void norIsOneThatWasGrantedAndReleased() {
    Activate.Builder ended = claim.toBuilder().setRequest(2_001);
    long epoch = send(ended).getGrant().getEpoch();
    var hold = Hold.newBuilder().setClassName("inventory").setId("p").setEpoch(epoch);
    stage.raw("use", Request.newBuilder().setRelease(hold.setSession(claim.getSession())));
    SimClient next = stage.group.client("use");
    stage.await(next.release(stage.await(next.activate("inventory", "p", Claim.FAIL))));
    restartEveryHost();

    assertThat(send(ended).hasGrant()).isFalse();
  }

  private void restartEveryHost() {
    for (var host : stage.group.hosts("use")) {
      host.restart();
      stage.run(4);
    }
  }

  private Response lateCopy() {
    return send(claim.toBuilder());
  }

  private Response send(Activate.Builder activate) {
    return stage.raw("use", Request.newBuilder().setActivate(activate));
  }
}
