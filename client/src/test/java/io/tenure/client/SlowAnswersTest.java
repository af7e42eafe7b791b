package io.tenure.client;

import static io.tenure.protocol.wire.Request.CallCase.ACTIVATE;
import static io.tenure.protocol.wire.Request.CallCase.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Hosts that answer pings at once, and calls only after they have been repeated. */
class SlowAnswersTest {
  private final Rig rig = new Rig();

  @Test
  void aSlowSaveCountsAndTheNextIsNotRepeatedSoSoon() {
    Holding holding = rig.hold("p", 1);
    var first = rig.write(holding, "x");
    Rig.Sent slow = rig.next(WRITE);
    rig.pass(7_000);
    Rig.Sent repeat = rig.next(WRITE);
    slow.succeed();
    assertThat(first.value).isNotNull();

    var second = rig.write(holding, "y");
    Rig.Sent next = rig.next(WRITE);
    repeat.succeed();
    rig.pass(7_000);
    assertThat(second.value).isNull();
    assertThat(rig.unanswered).isEmpty();
    next.succeed();
    assertThat(second.value.getVersion()).isEqualTo(2);
  }

  @Test
  void aSlowRefusalSaysNothingOfTheRepeat() {
    var result = rig.write(rig.hold("p", 1), "x");
    Rig.Sent slow = rig.next(WRITE);
    rig.pass(7_000);
    slow.refuse(ErrorCode.RULES_UNMET);
    rig.next(WRITE).succeed();
    assertThat(result.value).isNotNull();
  }

  @Test
  void aSlowGrantCounts() {
    var result = rig.activate("p", Claim.FAIL);
    Rig.Sent slow = rig.next(ACTIVATE);
    rig.pass(7_000);
    slow.grant(1);
    assertThat(result.value).isNotNull();
  }

  @Test
  void unlessItWasRevokedMeanwhile() {
    var result = rig.activate("p", Claim.FAIL);
    Rig.Sent slow = rig.next(ACTIVATE);
    rig.lease.addRevoked(rig.tenancy("p", 1));
    rig.pass(7_000);
    slow.grant(1);
    assertThat(result.value).isNull();
  }

  @Test
  void oneSessionIsOpenedAndKeptThoughEachOpeningIsSlow() {
    var slow = new Rig(Options.of(List.of("a:1")), hosts -> hosts.sessionCommitMillis = 4_500);
    var result = slow.activate("p", Claim.FAIL);
    slow.pass(4_500);
    Rig.Sent claim = slow.next(ACTIVATE);
    assertThat(claim.request().getActivate().getSession()).isEqualTo(1);
    claim.grant(1);
    slow.pass(30_000);
    assertThat(result.value.isOwned()).isTrue();
  }

  @Test
  void aLapsedSessionIsReplacedThoughClosingAndOpeningAreSlow() {
    rig.sessionCommitMillis = 3_000;
    rig.freeze(11_000);
    var result = rig.activate("p", Claim.FAIL);
    rig.pass(6_000);
    rig.next(ACTIVATE).grant(1);
    assertThat(result.value.isOwned()).isTrue();
  }
}
