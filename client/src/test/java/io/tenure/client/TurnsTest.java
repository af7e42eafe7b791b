package io.tenure.client;

import static io.tenure.protocol.wire.Request.CallCase.ACTIVATE;
import static io.tenure.protocol.wire.Request.CallCase.RELEASE;
import static io.tenure.protocol.wire.Request.CallCase.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TurnsTest {
  private final Rig rig = new Rig();

  @Test
  void claimantsOnOneClientTakeTurns() {
    Holding first = rig.hold("p", 1);
    first.onWanted(() -> first.release(new Rig.Result<>()));
    assertThat(rig.activate("p", Claim.FAIL).code).isEqualTo(ErrorCode.OWNED);
    var second = rig.activate("p", Claim.WAIT);
    Rig.Sent release = rig.next(RELEASE);
    assertThat(rig.unanswered).isEmpty();
    release.succeed();
    rig.next(ACTIVATE).grant(2);
    assertThat(second.value.grant().getContended()).isTrue();
  }

  @Test
  void aWaiterGivesUpAndATakerEvicts() {
    Holding owner = rig.hold("p", 1);
    var losses = new ArrayList<Loss>();
    owner.onLost(losses::add);
    var waiter = rig.activate("p", Claim.WAIT.upTo(Duration.ofSeconds(3)));
    rig.pass(3_000);
    assertThat(waiter.code).isEqualTo(ErrorCode.OWNED);
    rig.activate("p", Claim.TAKE);
    rig.pass(1_999);
    assertThat(owner.isOwned()).isTrue();
    rig.pass(1);
    assertThat(losses).containsExactly(Loss.TAKEN_HERE);
  }

  @Test
  void takesAreServedInOrderAndBeforeAnyWait() {
    Holding owner = rig.hold("p", 1);
    var wait = rig.activate("p", Claim.WAIT);
    var takes = Stream.generate(() -> rig.activate("p", Claim.TAKE)).limit(3).toList();

    for (var next : Stream.concat(takes.stream(), Stream.of(wait)).toList()) {
      owner.release(new Rig.Result<>());
      rig.next(RELEASE).succeed();
      rig.next(ACTIVATE).grant(owner.epoch() + 1);
      assertThat(next.value).isNotNull();
      owner = next.value;
    }
  }

  @Test
  void aReleaseFollowsTheWritesBeforeIt() {
    Holding holding = rig.hold("p", 1);
    rig.write(holding, "x");
    var last = rig.write(holding, "y");
    holding.release(new Rig.Result<>());
    var tooLate = rig.write(holding, "z");
    assertThat(holding.isOwned()).isFalse();
    rig.next(WRITE).succeed();
    rig.next(WRITE).succeed();
    rig.next(RELEASE).succeed();
    assertThat(last.value.getVersion()).isEqualTo(2);
    assertThat(tooLate.code).isEqualTo(ErrorCode.STALE_EPOCH);
  }

  @Test
  void aWantedGrantThatNobodyHoldsIsReleased() {
    rig.lease.addWanted(rig.tenancy("stray", 5));
    assertThat(rig.next(RELEASE).request().getRelease().getId()).isEqualTo("stray");
  }

  @Test
  void aNoticeThatOvertakesItsGrantIsKeptForIt() {
    var result = rig.activate("p", Claim.FAIL);
    Rig.Sent slow = rig.next(ACTIVATE);
    rig.lease.addWanted(rig.tenancy("p", 5));
    rig.pass(2_500);
    assertThat(rig.unanswered).isEmpty();
    slow.grant(5);
    var told = new ArrayList<Long>();
    result.value.onWanted(() -> told.add(result.value.epoch()));
    rig.pass(5_000);
    assertThat(told).containsExactly(5L);
  }
}
