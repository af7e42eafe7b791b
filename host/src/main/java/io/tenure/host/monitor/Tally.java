package io.tenure.host.monitor;

import io.tenure.core.wire.CallCounts;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Request.CallCase;
import io.tenure.protocol.wire.Response;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The calls that a host has answered. Plain arrays do, since one thread does all the counting. */
// Ordinals are only indexes here, and unlike numbers they cover codes from a later release.
@SuppressWarnings({"EnumOrdinal", "ProtocolBufferOrdinal"})
final class Tally {
  /** The refusals that are the service's doing, and not a true answer to what was asked. */
  private static final Set<ErrorCode> FAILURES =
      EnumSet.of(
          ErrorCode.UNKNOWN,
          ErrorCode.UNAVAILABLE,
          ErrorCode.STRANDED,
          ErrorCode.RULES_UNMET,
          ErrorCode.OVERLOADED);

  private static final int CODES = ErrorCode.values().length;

  private final long[] succeeded = new long[CallCase.values().length];
  private final long[] refused = new long[succeeded.length * CODES];
  private final long[] waits = new long[Wait.COUNT * Buckets.COUNT];
  private final double[] waitedNanos = new double[Wait.COUNT];
  private long failed;

  void add(CallCase call, Response response, long nanos) {
    if (response.hasFailure()) {
      ErrorCode code = response.getFailure().getCode();
      refused[call.ordinal() * CODES + code.ordinal()]++;
      failed += FAILURES.contains(code) ? 1 : 0;
      return;
    }
    addSuccess(call, Wait.of(call, response), nanos);
  }

  void addSuccess(CallCase call, @Nullable Wait wait, long nanos) {
    succeeded[call.ordinal()]++;
    if (wait != null) {
      waits[Buckets.slot(wait, Buckets.of(nanos))]++;
      waitedNanos[wait.ordinal()] += (double) nanos;
    }
  }

  long succeeded(CallCase call) {
    return succeeded[call.ordinal()];
  }

  long refused(CallCase call, ErrorCode code) {
    return refused[call.ordinal() * CODES + code.ordinal()];
  }

  long failed() {
    return failed;
  }

  long waits(Wait wait, int bucket) {
    return waits[Buckets.slot(wait, bucket)];
  }

  double waitedSeconds(Wait wait) {
    return waitedNanos[wait.ordinal()] / 1e9;
  }

  /** Adds the other's counts to this one. */
  Tally plus(Tally other) {
    Arrays.setAll(succeeded, at -> succeeded[at] + other.succeeded[at]);
    Arrays.setAll(refused, at -> refused[at] + other.refused[at]);
    Arrays.setAll(waits, at -> waits[at] + other.waits[at]);
    Arrays.setAll(waitedNanos, at -> waitedNanos[at] + other.waitedNanos[at]);
    failed += other.failed;
    return this;
  }

  CallCounts counts() {
    var counts =
        CallCounts.newBuilder()
            .setAnswered(Arrays.stream(succeeded).sum() + Arrays.stream(refused).sum())
            .setFailed(failed);
    Arrays.stream(waits).forEach(counts::addWaits);
    return counts.build();
  }
}
