package io.tenure.core.shard.health;

import io.tenure.core.controller.Controller;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.wire.HealthProbe;
import io.tenure.core.wire.HealthProbeReply;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Tries whether a process answers, and its disk syncs. Those who ask meanwhile share one try. */
final class Prober {
  /**
   * Waits are counted in ticks, so that this host's own pause does not make another seem silent.
   */
  private static final long TICK_NANOS = Duration.ofMillis(100).toNanos();

  private static final int PATIENCE_TICKS = 4;

  /** Whoever is silent in a roll call has mostly been so throughout the election already. */
  private static final int ROLL_CALL_TICKS = 2;

  /** Well past any wait, so that a call is refused in time only if its connection is. */
  private static final long CALL_NANOS = Duration.ofSeconds(30).toNanos();

  enum Finding {
    ANSWERS,
    SILENT,
    GONE
  }

  private final Scheduler scheduler;
  private final Messenger messenger;
  private final Controller controller;
  private final Map<Peer, Async<Finding>> open = new HashMap<>();

  Prober(Scheduler scheduler, Messenger messenger, Controller controller) {
    this.scheduler = scheduler;
    this.messenger = messenger;
    this.controller = controller;
  }

  /** Never refused. */
  Async<Finding> probe(Peer process) {
    return probe(process, PATIENCE_TICKS);
  }

  Async<Finding> callName(Peer process) {
    return probe(process, ROLL_CALL_TICKS);
  }

  private Async<Finding> probe(Peer process, int patienceTicks) {
    Async<Finding> shared = open.get(process);
    if (shared != null) {
      return shared;
    }
    var finding = new Async<Finding>();
    open.put(process, finding);
    finding.always(() -> open.remove(process));
    messenger
        .call(
            process.address(), HealthProbe.getDefaultInstance(), HealthProbeReply.class, CALL_NANOS)
        .whenDone(
            reply ->
                finding.complete(
                    reply.getIncarnation() == process.incarnation()
                        ? Finding.ANSWERS
                        : Finding.GONE),
            refusal -> finding.complete(Finding.GONE));
    countDown(process, finding, patienceTicks);
    return finding;
  }

  private void countDown(Peer process, Async<Finding> finding, int ticks) {
    if (ticks * TICK_NANOS + controller.graceNanos(process.name()) <= 0) {
      finding.complete(Finding.SILENT);
    } else if (!finding.isDone()) {
      scheduler.after(TICK_NANOS, () -> countDown(process, finding, ticks - 1));
    }
  }
}
