package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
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
    for (var host : stage.group.hosts("use")) {
      host.restart();
      stage.run(4);
    }

    assertThat(lateCopy().hasGrant()).isFalse();
  }

  private Response lateCopy() {
    return stage.raw("use", Request.newBuilder().setActivate(claim));
  }
}
