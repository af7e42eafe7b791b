package io.tenure.client;

import static io.tenure.protocol.wire.Request.CallCase.ACTIVATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.Response;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a client does so that no late copy of its claim is granted. */
class LateCopiesTest {
  private final Rig rig = new Rig(Options.of(List.of("a:1")), hosts -> hosts.lease.setPosition(10));

  @Test
  void aClaimThatIsTooOldIsRepeatedAtOnceWithThePositionGiven() {
    rig.activate("p", Claim.FAIL);
    Rig.Sent first = rig.next(ACTIVATE);
    var tooOld = Failure.newBuilder().setCode(ErrorCode.UNAVAILABLE).setPosition(20);
    first.answer(Response.newBuilder().setFailure(tooOld));
    rig.pass(0);

    assertThat(first.request().getPosition()).isEqualTo(10);
    assertThat(rig.unanswered)
        .extracting(sent -> sent.request().getPosition())
        .containsExactly(20L);
  }

  @Test
  void aHostThatLagsDoesNotTakeThePositionBack() {
    for (long position : List.of(30, 20)) {
      rig.lease.setPosition(position);
      rig.pass(2_500);
    }
    rig.activate("p", Claim.FAIL);

    assertThat(rig.next(ACTIVATE).request().getPosition()).isEqualTo(30);
  }

  @Test
  void aWaitIsWithdrawnIfAnInquiryUnderItsNumberIsUnanswered() {
    var waiter = rig.activate("p", Claim.WAIT);
    Rig.Sent wait = rig.next(ACTIVATE);
    rig.activate("p", Claim.FAIL);
    Activate inquiry = rig.next(ACTIVATE).request().getActivate();
    wait.refuse(ErrorCode.OWNED);

    assertThat(waiter.code).isEqualTo(ErrorCode.OWNED);
    Activate next = rig.next(ACTIVATE).request().getActivate();
    assertThat(next.getWithdraw()).isTrue();
    assertThat(next.getRequest()).isEqualTo(inquiry.getRequest());
  }
}
