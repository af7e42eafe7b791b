package io.tenure.host.monitor;

import io.tenure.core.port.Scheduler;
import io.tenure.host.json.Json;
import java.time.Duration;
import java.util.function.Consumer;

/** Logs slow calls and slow syncs: a few of each at once, and then one in ten seconds. */
final class SlowLog {
  private static final double SLOW_CALL_MS = 100;
  private static final long SLOW_SYNC_MS = 100;
  private static final long GAP_NANOS = Duration.ofSeconds(10).toNanos();
  private static final int BURST = 3;

  private final Scheduler clock;
  private final Consumer<String> log;
  private final Allowance calls;
  private final Allowance syncs;

  SlowLog(Scheduler clock, Consumer<String> log) {
    this.log = log;
    this.clock = clock;
    calls = new Allowance();
    syncs = new Allowance();
  }

  /** It names only the class: an id may name a person, and no erasure reaches a log. */
  void call(Top.Slow call) {
    if (call.excessMs() >= SLOW_CALL_MS && calls.take()) {
      log.accept(
          "slow call: %s of %s ended %s after %d ms, %d of them at stage %s%s"
              .formatted(
                  call.call(),
                  Json.printable(call.object().split("/", 2)[0]),
                  call.outcome(),
                  Math.round(call.totalMs()),
                  Math.round(call.stageMs()),
                  call.stage(),
                  call.awaited().isEmpty() ? "" : ", waiting for " + call.awaited()));
    }
  }

  void sync(long nanos) {
    if (nanos / 1_000_000 >= SLOW_SYNC_MS && syncs.take()) {
      log.accept("slow disk: a sync took " + nanos / 1_000_000 + " ms");
    }
  }

  private final class Allowance {
    private long fullAtNanos = clock.nowNanos();

    boolean take() {
      long owed = Math.max(0, fullAtNanos - clock.nowNanos());
      if (owed > (BURST - 1) * GAP_NANOS) {
        return false;
      }
      fullAtNanos = clock.nowNanos() + owed + GAP_NANOS;
      return true;
    }
  }
}
