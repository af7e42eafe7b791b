package io.tenure.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.IfOwned;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Request.CallCase;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A joint claim, one answer at a time. */
class JointClaimStepsTest {
  private static final List<ObjectName> NAMES =
      Stream.of("p", "q", "r", "s").map(id -> new ObjectName("c", id)).toList();

  private final Rig rig = new Rig();
  private final Rig.Result<List<Holding>> result = new Rig.Result<>();

  /** By id, the request that it is granted under. */
  private final Map<String, Long> granted = new HashMap<>();

  private final List<String> contested = new ArrayList<>(List.of("q", "s"));
  private long epoch;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cancellingAtAnyStepLeavesNothingGranted(boolean takes) {
    int steps = 0;
    while (new JointClaimStepsTest().isCancelledAfter(steps, takes ? Claim.TAKE : Claim.WAIT)) {
      steps++;
    }
    assertThat(steps).as("answers before the call is done").isGreaterThan(NAMES.size() + 2);
  }

  @Test
  void aLeaseThatLapsesUnnoticedFailsTheCall() {
    rig.client.activateTogether(NAMES.subList(0, 2), Claim.FAIL, result);
    rig.next(CallCase.ACTIVATE).grant(1);
    Rig.Sent last = rig.next(CallCase.ACTIVATE);
    rig.freeze(10_001);
    last.grant(1);
    rig.pass(1);

    assertThat(result.value).isNull();
    assertThat(result.code).isEqualTo(ErrorCode.SESSION_EXPIRED);
  }

  @Test
  void anObjectThatIsReleasedAsTheClientClosesIsToldOfTheClose() {
    Holding first = rig.hold("p", 1);
    Holding second = rig.hold("q", 1);
    var losses = new ArrayList<Loss>();
    first.onLost(loss -> second.releaseUnwatched());
    second.onLost(losses::add);
    rig.client.close(() -> {});

    assertThat(losses).containsExactly(Loss.CLIENT_CLOSED);
  }

  private boolean isCancelledAfter(int steps, Claim claim) {
    Runnable cancel = rig.client.activateTogether(NAMES, claim, result);
    for (int step = 0; step < steps && result.value == null; step++) {
      assertThat(answerOne()).isTrue();
    }
    if (result.value != null) {
      assertThat(granted).hasSameSizeAs(NAMES);
      return false;
    }
    cancel.run();
    assertThat(result.code).isEqualTo(Failures.CANCELLED.getCode());
    for (int step = 0; answerOne(); step++) {
      assertThat(step).isLessThan(50);
    }
    assertThat(granted).as("cancelled after %d answers", steps).isEmpty();
    return true;
  }

  /** The owner of a contested object lets go at the first claim that waits. */
  private boolean answerOne() {
    rig.pass(1);
    if (rig.unanswered.isEmpty()) {
      return false;
    }
    Rig.Sent sent = rig.unanswered.remove(0);
    Request request = sent.request();
    Activate claim = request.getActivate();
    if (request.hasRelease()) {
      granted.remove(request.getRelease().getId());
      sent.succeed();
    } else if (claim.getWithdraw()
        && granted.getOrDefault(claim.getId(), 0L) != claim.getRequest()) {
      sent.refuse(ErrorCode.STALE_EPOCH);
    } else if (claim.getIfOwned() == IfOwned.FAIL && contested.contains(claim.getId())) {
      sent.refuse(ErrorCode.OWNED);
    } else {
      contested.remove(claim.getId());
      granted.put(claim.getId(), claim.getRequest());
      sent.grant(++epoch);
    }
    return true;
  }
}
