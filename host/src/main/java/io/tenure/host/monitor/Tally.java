package io.tenure.host.monitor;

import io.tenure.core.wire.CallCounts;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Request.CallCase;
import io.tenure.protocol.wire.Response;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

  /** By class, and then by kind of wait. Only a class that exists has any success. */
  private final Map<String, Histogram[]> waits = new HashMap<>();

  private long failed;

  void add(CallCase call, String className, Response response, long nanos) {
    if (response.hasFailure()) {
      ErrorCode code = response.getFailure().getCode();
      refused[call.ordinal() * CODES + code.ordinal()]++;
      failed += FAILURES.contains(code) ? 1 : 0;
      return;
    }
    addSuccess(call, className, Wait.of(call, response), nanos);
  }

  void addSuccess(CallCase call, String className, @Nullable Wait wait, long nanos) {
    succeeded[call.ordinal()]++;
    if (wait != null) {
      waits(className, wait).add(nanos);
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

  Set<String> classes() {
    return waits.keySet();
  }

  Histogram waits(String className, Wait wait) {
    return waits.computeIfAbsent(className, _ -> histograms())[wait.ordinal()];
  }

  /** Of all classes. */
  Histogram waits(Wait wait) {
    var sum = new Histogram();
    waits.values().forEach(ofClass -> sum.plus(ofClass[wait.ordinal()]));
    return sum;
  }

  private static Histogram[] histograms() {
    return Stream.generate(Histogram::new).limit(Wait.COUNT).toArray(Histogram[]::new);
  }

  /** Adds the other's counts to this one. */
  Tally plus(Tally other) {
    Arrays.setAll(succeeded, at -> succeeded[at] + other.succeeded[at]);
    Arrays.setAll(refused, at -> refused[at] + other.refused[at]);
    for (String className : other.classes()) {
      for (Wait wait : Wait.values()) {
        waits(className, wait).plus(other.waits(className, wait));
      }
    }
    failed += other.failed;
    return this;
  }

  CallCounts counts() {
    var counts =
        CallCounts.newBuilder()
            .setAnswered(Arrays.stream(succeeded).sum() + Arrays.stream(refused).sum())
            .setFailed(failed);
    for (Wait wait : Wait.values()) {
      IntStream.range(0, Buckets.COUNT).mapToLong(waits(wait)::count).forEach(counts::addWaits);
    }
    return counts.build();
  }
}
