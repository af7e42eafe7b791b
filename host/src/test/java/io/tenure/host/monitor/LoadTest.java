package io.tenure.host.monitor;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.wire.ClassCount;
import io.tenure.core.wire.ClusterLoad;
import io.tenure.core.wire.HostLoad;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.Request.CallCase;
import io.tenure.protocol.wire.Response;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class LoadTest {
  private static final Response GRANT = granted(Grant.newBuilder());

  @Test
  void aRestartedHostMakesNoSpike() {
    var steady = new Tally();
    var restarted = new Tally();
    activate(steady, 1_000, 500);
    activate(restarted, 5_000, 500);
    LoadRound first = LoadRound.none().next(-SECONDS.toNanos(9));
    first.add(reading(1, steady));
    first.add(reading(2, restarted));
    assertThat(Load.isMeasured(first.result())).isFalse();

    activate(steady, 60, 500);
    LoadRound second = first.next(-SECONDS.toNanos(7));
    second.add(reading(1, steady));
    second.add(reading(3, new Tally()));

    Load load = Load.of(List.of(second.result()));
    assertThat(load.hosts()).isEqualTo(1);
    assertThat(load.activations()).isEqualTo(30);
  }

  @Test
  void clustersWeighByRateWhateverTheirSpans() {
    var fast = new Tally();
    var slow = new Tally();
    activate(fast, 980, 900);
    activate(slow, 200, 70_000);

    Load load = Load.of(List.of(over(1, fast), over(10, slow)));

    Load.Waits local = Objects.requireNonNull(load.waits().get("local"));
    assertThat(local.rate()).isEqualTo(1_000);
    assertThat(local.p50Ms()).isBetween(0.8, 1.0);
    assertThat(local.p99Ms()).isBetween(63.0, 80.0);
    assertThat(load.waits()).containsOnlyKeys("local");
  }

  @Test
  void aCountThatIsScaledUpSaysHowManyShardsItLacks() {
    var some = ClassCount.newBuilder().setShards(3).setObjects(21).build();

    assertThat(ClassCounter.scaled(some, 4).getObjects()).isEqualTo(28);
    assertThat(ClassCounter.scaled(some, 4).getUncounted()).isEqualTo(1);
    assertThat(ClassCounter.scaled(some, 3).getUncounted()).isZero();
  }

  @Test
  void aTrueRefusalIsNoFailure() {
    var tally = new Tally();
    for (ErrorCode code : List.of(ErrorCode.OWNED, ErrorCode.NOT_FOUND, ErrorCode.UNAVAILABLE)) {
      var refusal = Response.newBuilder().setFailure(Failure.newBuilder().setCode(code));
      tally.add(CallCase.ACTIVATE, "bags", refusal.build(), 1);
    }

    Load load = Load.of(List.of(over(1, tally)));

    assertThat(List.of(load.calls(), load.failed(), load.activations()))
        .containsExactly(3.0, 1.0, 0.0);
  }

  @Test
  void aWaitForAnOwnerIsNeverChargedToAnotherKind() {
    Grant.Builder roamed = Grant.newBuilder().setRoamed(true).setCreated(true);
    assertThat(Wait.of(CallCase.ACTIVATE, granted(roamed))).isEqualTo(Wait.ROAMING);
    assertThat(Wait.of(CallCase.ACTIVATE, granted(roamed.setContended(true))))
        .isEqualTo(Wait.CONTENDED);
  }

  @Test
  void aTripToAStandbyIsNoLocalWait() {
    assertThat(Wait.of(CallCase.ACTIVATE, granted(Grant.newBuilder().setNeedsStanding(true))))
        .isEqualTo(Wait.PROTECTED);
  }

  @Test
  void aClusterThatSendsNoRowForThoseStillCounts() {
    var tally = new Tally();
    activate(tally, 5, 500);
    ClusterLoad.Builder older = over(1, tally).toBuilder();
    older
        .getCountsBuilder()
        .clearWaits()
        .addAllWaits(tally.counts().getWaitsList().subList(0, 6 * Buckets.COUNT));

    assertThat(Load.isMeasured(older.build())).isTrue();
    assertThat(Load.of(List.of(older.build())).activations()).isEqualTo(5);
  }

  @Test
  void theLastBucketHoldsAnyWaitAndIsExported() {
    int last = Buckets.of(Long.MAX_VALUE);
    assertThat(last).isEqualTo(Buckets.COUNT - 1);
    assertThat(Buckets.isCoarse(last)).isTrue();
    assertThat(Buckets.upperSeconds(Buckets.of(1_000_000))).isEqualTo(0.001);
  }

  private static Response granted(Grant.Builder grant) {
    return Response.newBuilder().setGrant(grant).build();
  }

  private static void activate(Tally tally, int times, long micros) {
    for (int i = 0; i < times; i++) {
      tally.add(CallCase.ACTIVATE, "bags", GRANT, MICROSECONDS.toNanos(micros));
    }
  }

  private static HostLoad reading(long incarnation, Tally tally) {
    return HostLoad.newBuilder().setIncarnation(incarnation).setCounts(tally.counts()).build();
  }

  private static ClusterLoad over(int seconds, Tally tally) {
    return ClusterLoad.newBuilder()
        .setHosts(1)
        .setSpanNanos(SECONDS.toNanos(seconds))
        .setCounts(tally.counts())
        .build();
  }
}
