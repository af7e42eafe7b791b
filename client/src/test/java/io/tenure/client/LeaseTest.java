package io.tenure.client;

import static io.tenure.protocol.wire.Request.CallCase.ACTIVATE;
import static io.tenure.protocol.wire.Request.CallCase.RELEASE;
import static io.tenure.protocol.wire.Request.CallCase.RENEW;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.Request.CallCase;
import io.tenure.protocol.wire.Response;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaseTest {
  private final Rig rig = new Rig();

  @Test
  void aLeaseRunsOutWhileTheMachineIsSuspended() {
    Holding holding = rig.hold("p", 1);
    rig.sleptNanos += 11_000_000_000L;
    assertThat(holding.isOwned()).isFalse();
    rig.pass(5_000);
    assertThat(holding.isOwned()).isFalse();
    assertThat(rig.client.hasSession()).isTrue();
  }

  private final List<Loss> losses = new ArrayList<>();

  @Test
  void aLeaseCountsFromWhenItsRenewalWasSent() {
    Holding holding = rig.hold("p", 1);
    rig.renewing = false;
    Rig.Sent renewal = rig.next(RENEW);
    rig.freeze(1_500);
    renewal.answer(Response.newBuilder().setLease(rig.lease));
    rig.freeze(8_490);
    assertThat(holding.isOwned()).isTrue();
    rig.freeze(10);
    assertThat(holding.isOwned()).isFalse();
  }

  @Test
  void aSlowRenewalCountsThoughAnotherWasSentMeanwhile() {
    Holding holding = rig.hold("p", 1);
    rig.renewing = false;
    Rig.Sent slow = rig.next(RENEW);
    rig.pass(4_000);
    rig.next(RENEW);
    slow.answer(Response.newBuilder().setLease(rig.lease));
    rig.freeze(5_990);
    assertThat(holding.isOwned()).isTrue();
    rig.freeze(10);
    assertThat(holding.isOwned()).isFalse();
  }

  @Test
  void soDoesOneFromAHostThatStalled() {
    Holding holding = rig.hold("p", 1);
    rig.renewing = false;
    Rig.Sent stalled = rig.next(RENEW);
    rig.silent.add(stalled.host());
    rig.pass(1_500);
    assertThat(rig.unanswered).anyMatch(other -> other.request().hasRenew());

    stalled.answer(Response.newBuilder().setLease(rig.lease));
    rig.freeze(8_490);

    assertThat(holding.isOwned()).isTrue();
  }

  @Test
  void aRenewalIsAwaitedPastTheLeaseUnderWhichItWasSent() {
    Holding holding = rig.hold("p", 1);
    rig.renewing = false;
    Rig.Sent first = rig.next(RENEW);
    Rig.Sent second = rig.next(RENEW);
    rig.pass(3_000);
    first.answer(Response.newBuilder().setLease(rig.lease));
    rig.pass(4_500);
    second.answer(Response.newBuilder().setLease(rig.lease));
    rig.pass(2_000);
    assertThat(holding.isOwned()).isTrue();
  }

  @Test
  void aLapsedLeaseIsNotRevivedButReplaced() {
    Holding holding = rig.hold("p", 1);
    holding.onLost(losses::add);
    rig.renewing = false;
    Rig.Sent renewal = rig.next(RENEW);
    rig.freeze(9_000);
    renewal.answer(Response.newBuilder().setLease(rig.lease));
    assertThat(losses).containsExactly(Loss.SESSION_ENDED);
    assertThat(rig.write(holding, "x").code).isEqualTo(ErrorCode.SESSION_EXPIRED);
    rig.activate("p", Claim.FAIL);
    assertThat(rig.next(ACTIVATE).request().getActivate().getSession()).isEqualTo(2);
    assertThat(rig.closedSessions).containsExactly(1L);
  }

  /** A listener stands for any pause between the renewal's first look at the clock and its end. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatLapsesWhileARenewalIsTakenInStaysLapsed(boolean onlyTheStanding) {
    rig.lease.setTtlMs(onlyTheStanding ? 60_000 : 10_000).setStandingMs(10_000);
    rig.lease.addStandingClasses("c");
    rig.pass(30_000);
    Holding holding = rig.hold("p", 1);
    var seen = new ArrayList<Boolean>();
    rig.hold("q", 2)
        .onLost(
            loss -> {
              rig.freeze(9_900);
              seen.add(holding.isOwned());
            });
    rig.renewing = false;
    rig.next(RENEW)
        .answer(Response.newBuilder().setLease(rig.lease.addRevoked(rig.tenancy("q", 2))));

    seen.add(holding.isOwned());
    assertThat(seen).containsExactly(false, false);
  }

  @Test
  void onlyObjectsThatNeedStandingEndWithIt() {
    Holding rack = rig.hold("rack", 1);
    var cluster = rig.activate("cluster", Claim.FAIL);
    var grant = Grant.newBuilder().setEpoch(2).setNeedsStanding(true);
    rig.next(ACTIVATE).answer(Response.newBuilder().setGrant(grant));
    cluster.value.onLost(losses::add);
    rig.lease.setStandingMs(0);
    rig.pass(19_990);
    assertThat(cluster.value.isOwned()).isTrue();
    rig.pass(10);
    assertThat(losses).containsExactly(Loss.STANDING_ENDED);
    assertThat(rack.isOwned()).isTrue();
    assertThat(rig.next(RELEASE).request().getRelease().getId()).isEqualTo("cluster");

    rig.lease.addStandingClasses("c");
    rig.pass(2_500);
    assertThat(rack.isOwned()).isFalse();
  }

  @Test
  void anUnwantedMintIsDeletedThoughTheStandingHasEnded() {
    var mint = new Rig.Result<Holding>();
    rig.client.mint("c", mint);
    var grant = Grant.newBuilder().setEpoch(1).setNeedsStanding(true);
    rig.next(CallCase.MINT).answer(Response.newBuilder().setGrant(grant));
    rig.lease.setStandingMs(0);
    rig.pass(20_000);
    rig.next(RELEASE).succeed();
    rig.lease.setStandingMs(20_000);

    rig.client.deleteUnclaimed(mint.value);

    rig.next(ACTIVATE).grant(2);
    rig.next(CallCase.DELETE);
  }

  @Test
  void anUnwantedMintThatItsTakerHasSavedIsKept() {
    var mint = new Rig.Result<Holding>();
    rig.client.mint("c", mint);
    rig.next(CallCase.MINT).grant(1);
    rig.client.deleteUnclaimed(mint.value);
    rig.next(CallCase.DELETE).refuse(ErrorCode.STALE_EPOCH);

    var saved = Grant.newBuilder().setEpoch(3).setVersion(1);
    rig.next(ACTIVATE).answer(Response.newBuilder().setGrant(saved));

    assertThat(rig.next(RELEASE).request().getRelease().getEpoch()).isEqualTo(3);
  }

  @Test
  void aRevokedGrantIsLostAndReleased() {
    Holding holding = rig.hold("p", 7);
    Holding later = rig.hold("q", 9);
    holding.onLost(losses::add);
    rig.lease.addRevoked(rig.tenancy("p", 7)).addRevoked(rig.tenancy("q", 8));
    assertThat(rig.next(RELEASE).request().getRelease().getEpoch()).isEqualTo(7);
    assertThat(losses).containsExactly(Loss.TAKEN);
    assertThat(later.isOwned()).isTrue();
  }

  @Test
  void aGrantThatItsRevocationOvertookIsNeverShown() {
    var result = rig.activate("p", Claim.FAIL);
    Rig.Sent slow = rig.next(ACTIVATE);
    rig.lease.addRevoked(rig.tenancy("p", 7));
    rig.pass(2_500);
    slow.grant(7);
    assertThat(result.code).isEqualTo(ErrorCode.UNKNOWN);
  }

  @Test
  void aGrantToASessionThatHasEndedIsAskedForAgain() {
    var result = rig.activate("p", Claim.FAIL);
    Rig.Sent slow = rig.next(ACTIVATE);
    rig.freeze(10_000);
    slow.grant(7);
    Rig.Sent again = rig.next(ACTIVATE);
    assertThat(again.request().getActivate().getSession()).isEqualTo(2);
    again.grant(8);
    assertThat(result.value.epoch()).isEqualTo(8);
  }

  @Test
  void renewalsMoveToAnotherHostWhenOneFallsSilent() {
    Holding holding = rig.hold("p", 1);
    for (String host : List.of("a:1", "b:1")) {
      rig.silent.add(host);
      rig.pass(30_000);
      rig.silent.clear();
      rig.pass(10_000);
    }
    assertThat(holding.isOwned()).isTrue();
  }

  @Test
  void closingEndsOwnershipBeforeTheClusterIsTold() {
    rig.hold("p", 1).onLost(losses::add);
    rig.client.close(() -> {});
    assertThat(losses).containsExactly(Loss.CLIENT_CLOSED);
    rig.pass(60_000);
    assertThat(rig.closedSessions).containsExactly(1L);
    assertThat(rig.activate("p", Claim.FAIL).code).isEqualTo(ErrorCode.INVALID);
    assertThat(rig.session).isEqualTo(1);
  }
}
