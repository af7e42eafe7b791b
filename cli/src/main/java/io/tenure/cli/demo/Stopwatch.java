package io.tenure.cli.demo;

import io.tenure.cli.load.Measure;
import io.tenure.client.Loss;
import io.tenure.client.Observer;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Tenancy;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Times the calls of every game server in the demo. */
final class Stopwatch {
  record Wait(String call, long count, double p50Ms, double p99Ms, double maxMs) {}

  private final Map<Measure, Histogram> micros = new EnumMap<>(Measure.class);
  private long refused;

  /** Times one client's calls, and passes them on. */
  Observer before(Observer next) {
    return new Observer() {
      @Override
      public Consumer<Response> began(Request request) {
        if (request.hasPrefetch()) {
          return next.began(request);
        }
        long start = System.nanoTime();
        return next.began(request).andThen(verdict -> record(verdict, System.nanoTime() - start));
      }

      @Override
      public void ceased(Tenancy tenancy, long atNanos, @Nullable Loss why) {
        next.ceased(tenancy, atNanos, why);
      }
    };
  }

  synchronized List<Wait> waits() {
    return micros.entrySet().stream()
        .map(
            entry ->
                new Wait(
                    entry.getKey().label,
                    entry.getValue().getTotalCount(),
                    entry.getValue().getValueAtPercentile(50) / 1e3,
                    entry.getValue().getValueAtPercentile(99) / 1e3,
                    entry.getValue().getMaxValue() / 1e3))
        .toList();
  }

  synchronized long refused() {
    return refused;
  }

  private synchronized void record(Response verdict, long nanos) {
    if (verdict.hasGrant() || verdict.hasWritten()) {
      Measure measure = verdict.hasGrant() ? Measure.of(verdict.getGrant()) : Measure.WRITE;
      micros.computeIfAbsent(measure, _ -> new Histogram(2)).recordValue(nanos / 1_000);
    } else if (verdict.hasFailure() && verdict.getFailure().getCode() != ErrorCode.NOT_FOUND) {
      refused++;
    }
  }
}
