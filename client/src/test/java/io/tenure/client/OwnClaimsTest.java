package io.tenure.client;

import static io.tenure.protocol.wire.Request.CallCase.ACTIVATE;
import static io.tenure.protocol.wire.Request.CallCase.RELEASE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.IfOwned;
import io.tenure.protocol.wire.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Several claims of one client, for an object that another owns. */
class OwnClaimsTest {
  private final Rig rig = new Rig();

  @Test
  void aCancelledWaitIsWithdrawnAtOnce() {
    Runnable cancel = rig.client.activate("c", "p", Claim.WAIT, new Rig.Result<>());
    long number = rig.next(ACTIVATE).request().getActivate().getRequest();
    cancel.run();
    Activate next = rig.next(ACTIVATE).request().getActivate();
    assertThat(next.getWithdraw()).isTrue();
    assertThat(next.getRequest()).isEqualTo(number);
  }

  @Test
  void aClaimThatIsUnderWayIsNoOwner() {
    rig.activate("p", Claim.FAIL);
    var second = rig.activate("p", Claim.FAIL);
    rig.pass(2_000);
    rig.next(ACTIVATE).refuse(ErrorCode.NOT_FOUND);
    assertThat(second.code).isNull();
    rig.next(ACTIVATE).refuse(ErrorCode.NOT_FOUND);
    assertThat(second.code).isEqualTo(ErrorCode.NOT_FOUND);
  }

  @ParameterizedTest
  @ValueSource(strings = {"OWNED", "NOT_FOUND"})
  void thoseThatQueueShareARefusalThatWasAskedForAfterTheyCame(ErrorCode code) {
    var results = Stream.generate(() -> rig.activate("p", Claim.FAIL)).limit(100).toList();
    var creator = rig.activate("p", Claim.WAIT.orCreate());

    rig.next(ACTIVATE).refuse(code);
    assertThat(results).filteredOn(each -> each.code != null).hasSize(1);
    rig.next(ACTIVATE).refuse(code);

    assertThat(results).allMatch(each -> each.code == code);
    assertThat(creator.code).isNull();
  }

  @Test
  void aTurnSetsNoTimerForEachThatQueues() {
    Holding owner = rig.hold("p", 1);
    var results = Stream.generate(() -> rig.activate("p", Claim.WAIT)).limit(100).toList();
    int before = rig.timersSet();

    for (var next : results) {
      owner.release(new Rig.Result<>());
      rig.next(RELEASE).succeed();
      rig.next(ACTIVATE).grant(owner.epoch() + 1);
      owner = next.value;
    }

    assertThat(rig.timersSet() - before).isLessThan(10 * results.size());
  }

  @Test
  void untilItIsGranted() {
    rig.activate("p", Claim.FAIL);
    var second = rig.activate("p", Claim.FAIL);
    rig.next(ACTIVATE).grant(1);
    assertThat(second.code).isEqualTo(ErrorCode.OWNED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void oneThatCannotStayBehindAWaitIsToldTheTrueOwner(int patience) {
    var waiter = rig.activate("p", Claim.WAIT.orCreate());
    Rig.Sent waiting = rig.next(ACTIVATE);
    var failures = new ArrayList<Failure>();
    Claim claim = patience == 0 ? Claim.FAIL : Claim.WAIT.upTo(Duration.ofSeconds(patience));
    rig.client.activate("c", "p", claim, Callback.of(granted -> {}, failures::add));
    rig.pass(patience * 1_000L + 100);

    Rig.Sent inquiry = rig.next(ACTIVATE);
    assertThat(inquiry.request().getActivate())
        .isEqualTo(
            waiting.request().getActivate().toBuilder()
                .setIfOwned(IfOwned.FAIL)
                .clearWaitMs()
                .clearCreate()
                .build());
    var owned = Failure.newBuilder().setCode(ErrorCode.OWNED).setOwnerLabel("another").build();
    inquiry.answer(Response.newBuilder().setFailure(owned));
    assertThat(failures).containsExactly(owned);
    waiting.grant(2);
    assertThat(waiter.value.isOwned()).isTrue();
  }

  @Test
  void aCancelledTakeEvictsNobodyHere() {
    Holding owner = rig.hold("p", 1);
    rig.client.activate("c", "p", Claim.TAKE, new Rig.Result<>()).run();
    rig.pass(3_000);
    assertThat(owner.isOwned()).isTrue();
  }

  @Test
  void aTakeGoesAheadOfAWaitThatIsUnderWayAndTheWaitGoesOn() {
    var waiter = rig.activate("p", Claim.WAIT);
    rig.next(ACTIVATE);
    var taker = rig.activate("p", Claim.TAKE);
    rig.next(ACTIVATE).refuse(ErrorCode.STALE_EPOCH);
    Rig.Sent take = rig.next(ACTIVATE);
    assertThat(take.request().getActivate().getIfOwned()).isEqualTo(IfOwned.TAKE);
    take.grant(2);

    taker.value.release(new Rig.Result<>());
    rig.next(RELEASE).succeed();
    rig.next(ACTIVATE).refuse(ErrorCode.OWNED);
    assertThat(waiter.code).isEqualTo(ErrorCode.OWNED);
  }

  @Test
  void aTakeIsToldOfTheCreationByTheWaitThatItOvertook() {
    var waiter = rig.activate("p", Claim.WAIT.orCreate());
    rig.next(ACTIVATE);
    var taker = rig.activate("p", Claim.TAKE.orCreate());
    rig.next(ACTIVATE)
        .answer(Response.newBuilder().setGrant(Grant.newBuilder().setEpoch(1).setCreated(true)));
    rig.next(RELEASE).succeed();
    rig.next(ACTIVATE).grant(2);
    assertThat(taker.value.grant().getCreated()).isTrue();

    taker.value.release(new Rig.Result<>());
    rig.next(RELEASE).succeed();
    rig.next(ACTIVATE).grant(3);
    assertThat(waiter.value.grant().getCreated()).isFalse();
  }

  @Test
  void aTakeGoesToTheFrontOfTheQueue() {
    Holding owner = rig.hold("p", 1);
    rig.activate("p", Claim.WAIT);
    var taker = rig.activate("p", Claim.TAKE);
    owner.release(new Rig.Result<>());
    rig.next(RELEASE).succeed();
    rig.next(ACTIVATE).grant(2);
    assertThat(taker.value).isNotNull();
  }

  @Test
  void timeBehindAnotherWaitIsNotCounted() {
    rig.activate("p", Claim.WAIT.upTo(Duration.ofSeconds(21)));
    Rig.Sent first = rig.next(ACTIVATE);
    var second = rig.activate("p", Claim.WAIT.upTo(Duration.ofSeconds(24)));
    rig.pass(21_000);
    first.refuse(ErrorCode.OWNED);
    Rig.Sent next = rig.next(ACTIVATE);
    assertThat(next.request().getTimeoutMs()).isEqualTo(5_000);
    rig.pass(2_000);
    next.grant(2);
    assertThat(second.value).isNotNull();
  }
}
