package io.tenure.host.monitor;

import io.tenure.core.port.Probe;
import io.tenure.core.port.Scheduler;
import io.tenure.host.monitor.Top.Stage;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** Says where the time of a call went that has just ended. */
record Explainer(String host, Scheduler clock, LateWaits waits, Pauses pauses) {
  private static final Set<String> AFTER_AN_OWNER = Set.of("CONTENDED", "OWNED");

  /** The primary knows how far such a call went, and explains it unless it was silent itself. */
  private static final long PASSED_ON_NANOS = Duration.ofSeconds(1).toNanos();

  private record Part(Stage stage, String awaited) {}

  Top.Slow explain(Probe.Call call, String object) {
    long began = call.admittedNanos();
    long ended = clock.nowNanos();
    long total = ended - began;
    long started = began + Math.min(call.queuedNanos(), total);
    long served = began + Math.min(call.untilServedNanos(), total);
    var parts = new LinkedHashMap<Part, Long>();
    parts.put(new Part(Stage.QUEUE, host), awake(began, started));
    long expected = 0;
    if (AFTER_AN_OWNER.contains(call.outcome())) {
      expected = awake(started, ended);
      parts.put(new Part(Stage.OWNER, ""), expected);
    } else if (!call.passedTo().isEmpty()) {
      expected = PASSED_ON_NANOS;
      parts.put(new Part(Stage.PRIMARY, call.passedTo()), awake(started, ended));
    } else {
      parts.put(new Part(Stage.ROUTING, ""), awake(started, served));
      long unexplained = awake(served, ended);
      for (LateWaits.Leg leg : waits.path(call, served, ended)) {
        long nanos = awake(leg.fromNanos(), leg.toNanos());
        parts.merge(partOf(leg.cause()), nanos, Long::sum);
        unexplained -= nanos;
        // The far cluster may have to ask a standby of its own.
        expected += Math.min(nanos, 2 * leg.cause().roundTripNanos());
      }
      parts.put(new Part(Stage.OBJECT, ""), unexplained);
    }
    parts.put(new Part(Stage.PAUSE, host), pauses.nanosWithin(began, ended));
    Map.Entry<Part, Long> longest = Collections.max(parts.entrySet(), Map.Entry.comparingByValue());
    return new Top.Slow(
        clock.wallMillis(),
        host,
        object,
        call.kind(),
        call.outcome(),
        total / 1e6,
        (total - expected) / 1e6,
        (started - began) / 1e6,
        (served - started) / 1e6,
        (ended - served) / 1e6,
        longest.getKey().stage(),
        longest.getValue() / 1e6,
        longest.getKey().awaited(),
        null);
  }

  private long awake(long fromNanos, long toNanos) {
    return toNanos - fromNanos - pauses.nanosWithin(fromNanos, toNanos);
  }

  private Part partOf(Probe.Wait wait) {
    return switch (wait.what()) {
      case DISK -> new Part(Stage.DISK, host);
      case VOTERS -> new Part(Stage.VOTERS, "");
      case REPLICA -> new Part(Stage.REPLICA, wait.whom());
      case STANDBY -> new Part(Stage.STANDBY, wait.whom());
      case CLUSTER -> new Part(Stage.CLUSTER, wait.whom());
    };
  }
}
