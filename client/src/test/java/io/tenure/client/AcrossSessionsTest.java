package io.tenure.client;

import static io.tenure.protocol.wire.Request.CallCase.ACTIVATE;
import static io.tenure.protocol.wire.Request.CallCase.DELETE;
import static io.tenure.protocol.wire.Request.CallCase.MINT;
import static io.tenure.protocol.wire.Request.CallCase.RELEASE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.Response;
import org.junit.jupiter.api.Test;

/** The session lapses while a call that creates an object is under way. */
class AcrossSessionsTest {
  private final Rig rig = new Rig();

  @Test
  void aMintIsUnknownAndItsObjectIsDeleted() {
    var result = new Rig.Result<Holding>();
    rig.client.mint("c", result);
    Rig.Sent slow = rig.next(MINT);
    rig.freeze(10_000);
    slow.grant(7);
    rig.pass(100);

    assertThat(result.code).isEqualTo(ErrorCode.UNKNOWN);
    rig.next(ACTIVATE).grant(8);
    assertThat(rig.next(DELETE).request().getDelete().getEpoch()).isEqualTo(8);
    assertThat(rig.unanswered).noneMatch(sent -> sent.request().hasMint());
  }

  @Test
  void aCreationIsNotSaidToHaveCreatedNothing() {
    var result = createAcrossALapse(Grant.newBuilder());

    assertThat(result.code).isEqualTo(ErrorCode.UNKNOWN);
    assertThat(rig.next(RELEASE).request().getRelease().getEpoch()).isEqualTo(8);
  }

  @Test
  void anObjectWithAStateIsGrantedInTheNextSession() {
    assertThat(createAcrossALapse(Grant.newBuilder().setVersion(3)).value.epoch()).isEqualTo(8);
  }

  private Rig.Result<Holding> createAcrossALapse(Grant.Builder second) {
    var result = rig.activate("p", Claim.FAIL.orCreate());
    Rig.Sent slow = rig.next(ACTIVATE);
    rig.freeze(10_000);
    slow.grant(7);
    rig.next(ACTIVATE).answer(Response.newBuilder().setGrant(second.setEpoch(8)));
    return result;
  }
}
