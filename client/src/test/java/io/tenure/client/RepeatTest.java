package io.tenure.client;

import static io.tenure.protocol.wire.Request.CallCase.ACTIVATE;
import static io.tenure.protocol.wire.Request.CallCase.DELETE;
import static io.tenure.protocol.wire.Request.CallCase.MINT;
import static io.tenure.protocol.wire.Request.CallCase.RELEASE;
import static io.tenure.protocol.wire.Request.CallCase.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.Empty;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.IfOwned;
import io.tenure.protocol.wire.Request.CallCase;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Write;
import io.tenure.protocol.wire.Written;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepeatTest {
  private final Rig rig = new Rig();

  @Test
  void aSilentPrimaryIsPassedByWithinTwoSeconds() {
    Holding holding = rig.hold("p", 1);
    rig.silent.add("b:1");
    long start = rig.nowNanos();
    var result = rig.write(holding, "x");
    Rig.Sent repeat = rig.next(WRITE);
    assertThat(repeat.host()).isEqualTo("a:1");
    assertThat(rig.nowNanos() - start).isLessThan(1_500_000_000L);
    repeat.succeed();
    assertThat(result.value.getVersion()).isEqualTo(1);
  }

  @Test
  void soIsAWholeSilentRack() {
    List<String> rack = List.of("b:1", "c:1", "d:1", "e:1", "f:1", "g:1");
    rig.routes.addAllHosts(rack.subList(1, rack.size()));
    rig.pass(1_000);
    var result = rig.activate("p", Claim.FAIL);
    rig.next(ACTIVATE)
        .answer(Response.newBuilder().setMisrouted(true).setGrant(Grant.newBuilder().setEpoch(1)));
    rig.pass(1_000);
    rig.silent.addAll(rack);
    long start = rig.nowNanos();
    rig.write(result.value, "x");
    assertThat(rig.next(WRITE).host()).isEqualTo("a:1");
    assertThat(rig.nowNanos() - start).isLessThan(1_500_000_000L);
  }

  @Test
  void aLongWaitAtALiveHostIsNotTakenForSilence() {
    var result = rig.activate("p", Claim.WAIT);
    Rig.Sent waiting = rig.next(ACTIVATE);
    assertThat(waiting.host()).isEqualTo("b:1");
    rig.pass(29_000);
    assertThat(rig.unanswered).isEmpty();
    waiting.grant(1);
    assertThat(result.value.isOwned()).isTrue();
  }

  @Test
  void aRefusalAfterAnUnknownWriteIsUnknownAndEndsOwnership() {
    Holding holding = rig.hold("p", 1);
    var first = rig.write(holding, "x");
    var second = rig.write(holding, "y");
    Rig.Sent attempt = rig.next(WRITE);
    attempt.refuse(ErrorCode.UNKNOWN);
    Rig.Sent repeat = rig.next(WRITE);
    assertThat(repeat.request().getWrite()).isEqualTo(attempt.request().getWrite());
    repeat.refuse(ErrorCode.RULES_UNMET);
    assertThat(first.code).isEqualTo(ErrorCode.UNKNOWN);
    assertThat(second.code).isEqualTo(ErrorCode.STALE_EPOCH);
    assertThat(rig.next(RELEASE).request().getRelease().getEpoch()).isEqualTo(1);
  }

  @Test
  void aCleanRefusalKeepsTheObjectAndItsVersion() {
    Holding holding = rig.hold("p", 1);
    var refused = rig.write(holding, "x");
    rig.next(WRITE).refuse(ErrorCode.RULES_UNMET);
    rig.write(holding, "y");
    assertThat(refused.code).isEqualTo(ErrorCode.RULES_UNMET);
    assertThat(rig.next(WRITE).request().getWrite().getVersion()).isEqualTo(1);
  }

  @Test
  void unmetRulesAreGivenAFewSecondsToMend() {
    var result = rig.write(rig.hold("p", 1), "x");
    var unmet = Failure.newBuilder().setCode(ErrorCode.RULES_UNMET).setRetryAfterMs(1_000);
    for (int attempt = 0; attempt < 4; attempt++) {
      assertThat(result.code).isNull();
      rig.next(WRITE).answer(Response.newBuilder().setFailure(unmet));
    }
    assertThat(result.code).isEqualTo(ErrorCode.RULES_UNMET);
  }

  @Test
  void anUnknownWriteOutwaitsUnmetRulesAndKeepsItsObject() {
    Holding holding = rig.hold("p", 1);
    var result = rig.write(holding, "x");
    rig.next(WRITE).refuse(ErrorCode.UNKNOWN);
    var unmet = Failure.newBuilder().setCode(ErrorCode.RULES_UNMET).setRetryAfterMs(200);
    for (int attempt = 0; attempt < 6; attempt++) {
      rig.next(WRITE).answer(Response.newBuilder().setFailure(unmet));
    }
    rig.next(WRITE).answer(Response.newBuilder().setWritten(Written.newBuilder().setVersion(1)));
    assertThat(result.code).isNull();
    assertThat(holding.isOwned()).isTrue();
  }

  @Test
  void anOwnerKeepsItsObjectUntilAnUnknownWriteIsSettled() {
    Holding holding = rig.hold("p", 1);
    Write unknown = writeUntilUnknown(holding);
    assertThat(holding.isOwned()).isTrue();
    assertThat(holding.contents().getVersion()).isZero();

    var behind = rig.write(holding, "y");
    refuseUntilItEnds(behind);
    assertThat(behind.code).isEqualTo(ErrorCode.RULES_UNMET);

    var next = rig.write(holding, "z");
    Rig.Sent repeat = rig.next(WRITE);
    assertThat(repeat.request().getWrite()).isEqualTo(unknown);
    repeat.succeed();
    rig.next(WRITE).succeed();
    assertThat(next.value.getVersion()).isEqualTo(2);
    assertThat(holding.isOwned()).isTrue();
  }

  @Test
  void savingTheSameStateAgainRepeatsAnUnknownWrite() {
    Holding holding = rig.hold("p", 1);
    writeUntilUnknown(holding);
    var again = rig.write(holding, "x");
    rig.next(WRITE).succeed();
    assertThat(again.value.getVersion()).isEqualTo(1);
  }

  @Test
  void aWaitThatHasEndedTakesNothingAfterAnUnknownWrite() {
    Holding holding = rig.hold("p", 1);
    rig.lease.addWanted(rig.tenancy("p", 1).toBuilder().setWaits(true));
    rig.pass(5_000);
    rig.lease.clearWanted();
    writeUntilUnknown(holding);
    rig.pass(5_000);
    assertThat(holding.isOwned()).isTrue();
  }

  @Test
  void aLateListenerHearsOnlyOfAWaitThatGoesOn() {
    Holding holding = rig.hold("p", 1);
    var wait = rig.tenancy("p", 1).toBuilder().setWaits(true);
    rig.lease.addWanted(wait);
    rig.pass(5_000);
    rig.lease.clearWanted();
    rig.pass(5_000);
    var heard = new ArrayList<IfOwned>();
    holding.onWantedBy(heard::add);
    assertThat(heard).isEmpty();
    rig.lease.addWanted(wait);
    rig.pass(5_000);
    assertThat(heard).containsExactly(IfOwned.WAIT);
  }

  @Test
  void aRetirementIsNotReportedIfTheGrantWasRevokedBeforeItsWithdrawal() {
    var claim = rig.activate("p", Claim.FAIL.orCreate());
    rig.next(ACTIVATE).refuse(ErrorCode.UNKNOWN);
    rig.next(ACTIVATE).refuse(ErrorCode.NOT_JOINED);
    rig.lease.addRevoked(rig.tenancy("p", 1));
    rig.pass(2_600);
    rig.next(ACTIVATE).refuse(ErrorCode.STALE_EPOCH);

    assertThat(claim.code).isEqualTo(ErrorCode.UNKNOWN);
  }

  @Test
  void norIfTheWithdrawalOutlastsTheCall() {
    var claim = rig.activate("p", Claim.FAIL);
    rig.next(ACTIVATE).refuse(ErrorCode.UNKNOWN);
    rig.next(ACTIVATE).refuse(ErrorCode.NOT_JOINED);
    rig.pass(15_000);

    assertThat(claim.code).isEqualTo(ErrorCode.UNKNOWN);
  }

  @Test
  void aCancelledMintIsWithdrawnAndNotRepeated() {
    var mint = new Rig.Result<Holding>();
    Runnable cancel = rig.client.mint("c", mint);
    rig.next(CallCase.MINT).refuse(ErrorCode.UNAVAILABLE);
    cancel.run();

    assertThat(rig.next(ACTIVATE).request().getActivate().getWithdraw()).isTrue();
    rig.pass(1_000);
    assertThat(rig.unanswered).isEmpty();
  }

  @Test
  void norDoesItWaitForASession() {
    var cutOff = new Rig(Options.of(List.of("a:1")), each -> each.silent.add("a:1"));
    var mint = new Rig.Result<Holding>();
    cutOff.client.mint("c", mint).run();

    assertThat(mint.code).isEqualTo(ErrorCode.INVALID);
  }

  @Test
  void aCloseWaitsUntilAnUnknownMintIsUndone() {
    var mint = new Rig.Result<Holding>();
    rig.client.mint("c", mint);
    rig.next(CallCase.MINT).refuse(ErrorCode.UNKNOWN);
    rig.next(CallCase.MINT).refuse(ErrorCode.RULES_UNMET);
    assertThat(mint.code).isEqualTo(ErrorCode.UNKNOWN);
    rig.client.tidyAndClose(() -> {});
    rig.next(CallCase.ACTIVATE).grant(1);
    rig.next(CallCase.DELETE).succeed();
    assertThat(rig.closedSessions).isEmpty();
    rig.pass(100);
    assertThat(rig.closedSessions).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMintIsUndoneInTheNextSessionIfItsOwnEnds(boolean withdrawn) {
    rig.client.mint("c", new Rig.Result<>());
    rig.next(CallCase.MINT).refuse(ErrorCode.UNKNOWN);
    rig.next(CallCase.MINT).refuse(ErrorCode.RULES_UNMET);
    Rig.Sent withdrawal = rig.next(ACTIVATE);
    if (withdrawn) {
      withdrawal.grant(1);
    }

    (withdrawn ? rig.next(CallCase.DELETE) : withdrawal).refuse(ErrorCode.SESSION_EXPIRED);

    Rig.Sent claim = rig.next(ACTIVATE);
    assertThat(claim.request().getActivate().getId())
        .isEqualTo(withdrawal.request().getActivate().getId());
    claim.grant(2);
    assertThat(rig.next(CallCase.DELETE).request().getDelete().getEpoch()).isEqualTo(2);
  }

  @Test
  void soItIsAfterALongOutage() {
    rig.client.mint("c", new Rig.Result<>());
    rig.next(CallCase.MINT);
    rig.silent.addAll(List.of("a:1", "b:1"));
    rig.pass(120_000);
    rig.unanswered.clear();

    rig.silent.clear();
    rig.pass(3_000);

    rig.next(ACTIVATE).grant(2);
    assertThat(rig.next(CallCase.DELETE).request().getDelete().getEpoch()).isEqualTo(2);
  }

  @Test
  void andWhileItsClassCannotBeSaved() {
    endTheSessionDuringAMint();

    for (int refusals = 0; refusals < 10; refusals++) {
      rig.next(ACTIVATE).refuse(ErrorCode.RULES_UNMET);
    }

    rig.next(ACTIVATE).grant(2);
    assertThat(rig.next(CallCase.DELETE).request().getDelete().getEpoch()).isEqualTo(2);
  }

  @Test
  void aCloseWaitsForThat() {
    endTheSessionDuringAMint();
    Rig.Sent claim = rig.next(ACTIVATE);

    rig.client.tidyAndClose(() -> {});
    claim.grant(2);

    assertThat(rig.next(CallCase.DELETE).request().getDelete().getEpoch()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andNoLonger(boolean minted) {
    endTheSessionDuringAMint();
    var closed = new AtomicBoolean();
    rig.client.tidyAndClose(() -> closed.set(true));

    if (minted) {
      rig.next(ACTIVATE).grant(2);
      rig.next(CallCase.DELETE).succeed();
    } else {
      rig.next(ACTIVATE).refuse(ErrorCode.NOT_FOUND);
    }
    rig.pass(100);

    assertThat(closed).isTrue();
  }

  @Test
  void norBeyondItsTimeout() {
    endTheSessionDuringAMint();
    rig.silent.addAll(List.of("a:1", "b:1"));
    var closed = new AtomicBoolean();

    rig.client.tidyAndClose(() -> closed.set(true));
    rig.pass(16_000);

    assertThat(closed).isTrue();
  }

  @Test
  void aMintIsUndoneThoughItsDeletionIsRefusedWhileTheSessionLasts() {
    rig.client.mint("c", new Rig.Result<>());
    rig.next(MINT).refuse(ErrorCode.UNKNOWN);
    rig.next(MINT).refuse(ErrorCode.RULES_UNMET);
    rig.next(ACTIVATE).grant(1);

    rig.next(DELETE).refuse(ErrorCode.RULES_UNMET);

    rig.next(ACTIVATE).grant(2);
    assertThat(rig.next(DELETE).request().getDelete().getEpoch()).isEqualTo(2);
  }

  @Test
  void andThoughTheNextSessionEndsDuringTheDeletionToo() {
    endTheSessionDuringAMint();
    rig.next(ACTIVATE).grant(2);

    rig.next(DELETE).refuse(ErrorCode.SESSION_EXPIRED);

    rig.next(ACTIVATE).grant(3);
    assertThat(rig.next(DELETE).request().getDelete().getEpoch()).isEqualTo(3);
  }

  @Test
  void aCloseWaitsForAMintAndLetsNoOtherBegin() {
    var first = new Rig.Result<Holding>();
    var second = new Rig.Result<Holding>();
    rig.client.mint("c", first);
    Rig.Sent mint = rig.next(MINT);

    rig.client.tidyAndClose(() -> {});
    rig.client.mint("c", second);
    rig.pass(100);
    assertThat(rig.closedSessions).isEmpty();
    mint.grant(1);
    rig.pass(100);

    assertThat(first.value).isNotNull();
    assertThat(second.code).isEqualTo(ErrorCode.INVALID);
    assertThat(rig.closedSessions).hasSize(1);
  }

  @Test
  void butForOneTimeoutInAllIfNoHostAnswers() {
    rig.client.mint("c", new Rig.Result<>());
    rig.next(MINT);
    rig.silent.addAll(List.of("a:1", "b:1"));
    var closed = new AtomicBoolean();

    rig.client.tidyAndClose(() -> closed.set(true));
    rig.pass(16_000);

    assertThat(closed).isTrue();
  }

  private void endTheSessionDuringAMint() {
    rig.client.mint("c", new Rig.Result<>());
    rig.next(CallCase.MINT).refuse(ErrorCode.UNKNOWN);
    rig.next(CallCase.MINT).refuse(ErrorCode.SESSION_EXPIRED);
  }

  @Test
  void aWaitOnTheSameClientThatBeganBeforeAnUnknownWriteGetsTheObject() {
    Holding holding = rig.hold("p", 1);
    rig.activate("p", Claim.WAIT);
    writeUntilUnknown(holding);
    assertThat(rig.next(RELEASE).request().getRelease().getEpoch()).isEqualTo(1);
  }

  @Test
  void aHoldThatIsLeftAloneAfterAnUnknownWriteGivesWayToAnyClaim() {
    writeUntilUnknown(rig.hold("p", 1));
    var again = rig.activate("p", Claim.FAIL);
    rig.next(RELEASE).succeed();
    rig.next(ACTIVATE).grant(2);

    writeUntilUnknown(again.value);
    rig.lease.addDoubted(rig.tenancy("p", 2));
    assertThat(rig.next(RELEASE).request().getRelease().getEpoch()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butAnOwnerThatListensIsFirstGivenItsTimeToSave(boolean claimedHere) {
    Holding owner = rig.hold("p", 1);
    var told = new ArrayList<String>();
    owner.onWanted(() -> told.add("wanted"));
    owner.onLost(loss -> told.add(loss.name()));
    writeUntilUnknown(owner);

    if (claimedHere) {
      rig.activate("p", Claim.WAIT);
    } else {
      rig.lease.addWanted(rig.tenancy("p", 1)).addDoubted(rig.tenancy("p", 1));
      for (int waited = 0; told.isEmpty() && waited < 5_000; waited++) {
        rig.pass(1);
      }
    }
    rig.pass(1_990);
    assertThat(told).containsExactly("wanted");

    rig.pass(20);
    assertThat(told).containsExactly("wanted", "WRITE_UNKNOWN");
  }

  @Test
  void aClaimWaitsNoLongerThanTheTimeoutForHostsThatAreGone() {
    var hasty = new Rig(Duration.ofSeconds(3));
    hasty.silent.addAll(List.of("a:1", "b:1"));
    var result = hasty.activate("p", Claim.TAKE);
    var behind = hasty.activate("p", Claim.TAKE);
    hasty.pass(3_500);
    assertThat(result.code).isEqualTo(ErrorCode.UNKNOWN);
    assertThat(behind.code).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void theTimeoutCountsFromTheEndOfAWaitForAnOwner() {
    var result = rig.activate("p", Claim.WAIT);
    Rig.Sent waiting = rig.next(ACTIVATE);
    rig.pass(20_000);
    waiting.refuse(ErrorCode.UNAVAILABLE);
    rig.next(ACTIVATE).grant(1);
    assertThat(result.value.isOwned()).isTrue();
  }

  @Test
  void aWriteThatABusyHostRefusesIsNotSentTooLateToBeAnswered() {
    Holding holding = rig.hold("p", 1);
    var result = rig.write(holding, "x");
    rig.pass(1);
    while (result.code == null) {
      List<Rig.Sent> arrived = List.copyOf(rig.unanswered);
      rig.unanswered.clear();
      rig.pass(arrived.isEmpty() ? 10 : 3_000);
      arrived.forEach(sent -> sent.refuse(ErrorCode.OVERLOADED));
    }
    assertThat(result.code).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(holding.isOwned()).isTrue();
  }

  @Test
  void aRepeatWaitsAsLongAsTheHostAsks() {
    rig.activate("p", Claim.FAIL);
    var busy = Failure.newBuilder().setCode(ErrorCode.OVERLOADED).setRetryAfterMs(900);
    rig.next(ACTIVATE).answer(Response.newBuilder().setFailure(busy));
    long start = rig.nowNanos();
    rig.next(ACTIVATE);
    assertThat(rig.nowNanos() - start).isGreaterThan(900_000_000L);
  }

  @Test
  void theBudgetShedsActivationsButNotWrites() {
    Holding holding = rig.hold("p", 1);
    for (int i = 0; i < 20_000; i++) {
      rig.activate("q" + i, Claim.FAIL);
    }
    var write = rig.write(holding, "x");
    int attempts = 0;
    for (int round = 0; round < 100; round++) {
      rig.pass(20);
      List<Rig.Sent> arrived = List.copyOf(rig.unanswered);
      rig.unanswered.clear();
      arrived.forEach(sent -> sent.refuse(ErrorCode.UNAVAILABLE));
      attempts += arrived.size();
    }
    assertThat(attempts).isBetween(25_000, 26_100);
    rig.next(WRITE).succeed();
    assertThat(write.value).isNotNull();
  }

  @Test
  void aWriteIsNotKeptWaitingByActivationsOfUnknownOutcome() {
    Holding holding = rig.hold("p", 1);
    for (int i = 0; i < 20_000; i++) {
      rig.activate("q" + i, Claim.FAIL);
    }
    rig.pass(1);
    List<Rig.Sent> arrived = List.copyOf(rig.unanswered);
    rig.unanswered.clear();
    arrived.forEach(sent -> sent.refuse(ErrorCode.UNKNOWN));
    rig.pass(100);
    rig.unanswered.clear();

    var write = rig.write(holding, "x");
    rig.next(WRITE).refuse(ErrorCode.UNAVAILABLE);
    rig.next(WRITE).succeed();
    assertThat(write.value).isNotNull();
  }

  @Test
  void aWriteOfUnknownOutcomeSaysSoAndOvertakesThoseThatWereRefused() {
    Holding holding = rig.hold("p", 1);
    IntStream.range(0, 12_000)
        .mapToObj(i -> rig.hold("q" + i, 1))
        .toList()
        .forEach(other -> rig.write(other, "x"));
    rig.write(holding, "unknown");
    rig.pass(1);
    List<Rig.Sent> arrived = List.copyOf(rig.unanswered);
    rig.unanswered.clear();
    arrived.subList(0, 12_000).forEach(sent -> sent.refuse(ErrorCode.OVERLOADED));
    rig.pass(100);
    arrived.get(12_000).refuse(ErrorCode.UNKNOWN);
    rig.pass(100);

    assertThat(rig.unanswered)
        .hasSizeLessThan(12_000)
        .filteredOn(sent -> sent.request().getUnsure())
        .extracting(sent -> sent.request().getWrite().getHold().getId())
        .containsExactly("p");
  }

  @Test
  void anActivationThatEndsUnknownIsFoundAndReleased() {
    var result = rig.activate("p", Claim.WAIT.orCreate());
    Rig.Sent first = rig.next(ACTIVATE);
    first.refuse(ErrorCode.UNKNOWN);
    rig.next(ACTIVATE).refuse(ErrorCode.STRANDED);
    assertThat(result.code).as("until the withdrawal has shown what it did").isNull();
    Rig.Sent undo = rig.next(ACTIVATE);
    Activate asked = undo.request().getActivate();
    assertThat(asked.getRequest()).isEqualTo(first.request().getActivate().getRequest());
    assertThat(asked.getCreate()).isFalse();
    assertThat(asked.getWithdraw()).isTrue();
    undo.grant(4);
    assertThat(result.code).isEqualTo(ErrorCode.UNKNOWN);
    assertThat(rig.next(RELEASE).request().getRelease().getEpoch()).isEqualTo(4);
  }

  @Test
  void anAbsentObjectIsNotFoundOnceTheUnknownAttemptIsWithdrawn() {
    var result = rig.activate("p", Claim.FAIL);
    rig.next(ACTIVATE).refuse(ErrorCode.UNKNOWN);
    rig.next(ACTIVATE).refuse(ErrorCode.NOT_FOUND);
    Rig.Sent undo = rig.next(ACTIVATE);
    assertThat(undo.request().getActivate().getWithdraw()).isTrue();
    assertThat(rig.unanswered).isEmpty();
    undo.refuse(ErrorCode.STALE_EPOCH);
    assertThat(result.code).isNull();

    Rig.Sent afresh = rig.next(ACTIVATE);
    assertThat(afresh.request().getActivate().getRequest())
        .isGreaterThan(undo.request().getActivate().getRequest());
    afresh.refuse(ErrorCode.NOT_FOUND);
    assertThat(result.code).isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void soIsALostObjectSaidToBeLost() {
    var result = rig.activate("p", Claim.FAIL);
    rig.next(ACTIVATE).refuse(ErrorCode.UNKNOWN);
    rig.next(ACTIVATE).refuse(ErrorCode.LOST);
    rig.next(ACTIVATE).refuse(ErrorCode.STALE_EPOCH);
    rig.next(ACTIVATE).refuse(ErrorCode.LOST);
    assertThat(result.code).isEqualTo(ErrorCode.LOST);
  }

  @Test
  void anyOtherRefusalOfTheFreshClaimLeavesItUnknown() {
    var result = rig.activate("p", Claim.FAIL);
    rig.next(ACTIVATE).refuse(ErrorCode.UNKNOWN);
    rig.next(ACTIVATE).refuse(ErrorCode.NOT_FOUND);
    rig.next(ACTIVATE).refuse(ErrorCode.STALE_EPOCH);
    rig.next(ACTIVATE).refuse(ErrorCode.OWNED);
    assertThat(result.code).isEqualTo(ErrorCode.UNKNOWN);
  }

  @Test
  void aMintThatEndsUnknownIsFoundAndDeleted() {
    rig.client.mint("c", new Rig.Result<>());
    rig.next(MINT).refuse(ErrorCode.UNKNOWN);
    rig.next(MINT).refuse(ErrorCode.RULES_UNMET);
    rig.next(ACTIVATE).grant(4);
    assertThat(rig.next(DELETE).request().getDelete().getEpoch()).isEqualTo(4);
  }

  @Test
  void anOvertakenMintTakesANewNumber() {
    var result = new Rig.Result<Holding>();
    rig.client.mint("c", result);
    Rig.Sent overtaken = rig.next(MINT);
    long next = overtaken.request().getMint().getRequest() + 1;
    overtaken.refuse(ErrorCode.INVALID);
    Rig.Sent again = rig.next(MINT);
    assertThat(again.request().getMint().getRequest()).isEqualTo(next);
    again.grant(1);
    assertThat(result.value.id()).endsWith("-" + next);
  }

  @Test
  void aRepeatedReleaseThatFindsANewOwnerHasSucceeded() {
    var result = new Rig.Result<Empty>();
    rig.hold("p", 1).release(result);
    rig.next(RELEASE).refuse(ErrorCode.UNKNOWN);
    rig.next(RELEASE).refuse(ErrorCode.STALE_EPOCH);
    assertThat(result.value).isNotNull();
  }

  private Write writeUntilUnknown(Holding holding) {
    var result = rig.write(holding, "x");
    Rig.Sent first = rig.next(WRITE);
    first.refuse(ErrorCode.UNKNOWN);
    refuseUntilItEnds(result);
    assertThat(result.code).isEqualTo(ErrorCode.UNKNOWN);
    return first.request().getWrite();
  }

  private void refuseUntilItEnds(Rig.Result<Written> result) {
    var unmet = Failure.newBuilder().setCode(ErrorCode.RULES_UNMET).setRetryAfterMs(1_000);
    while (result.code == null) {
      rig.next(WRITE).answer(Response.newBuilder().setFailure(unmet));
    }
  }
}
