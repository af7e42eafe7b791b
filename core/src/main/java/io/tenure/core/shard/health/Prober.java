package io.tenure.core.shard.health;

import io.tenure.core.port.Peer;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.wire.HealthProbe;
import io.tenure.core.wire.HealthProbeReply;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Tries whether a process answers. */
final class Prober {
  /** Well past any wait, so that a call is refused in time only if its connection is. */
  private static final long CALL_NANOS = Duration.ofSeconds(30).toNanos();

  enum Finding {
    ANSWERS,
    SILENT,
    GONE
  }

  private final Scheduler scheduler;
  private final Messenger messenger;

  Prober(Scheduler scheduler, Messenger messenger) {
    this.scheduler = scheduler;
    this.messenger = messenger;
  }

  /**
   * Never refused.
   *
   * @param syncs how often its disk must sync before it answers
   * @param patienceNanos read at each tick, as it grows when hosts turn out to be short of CPU
   */
  Async<Finding> probe(Peer process, int syncs, LongSupplier patienceNanos) {
    var finding = new Async<Finding>();
    call(process, syncs, CALL_NANOS)
        .whenDone(
            reply ->
                finding.complete(
                    reply.getIncarnation() == process.incarnation()
                        ? Finding.ANSWERS
                        : Finding.GONE),
            refusal -> finding.complete(Finding.GONE));
    await(finding, 0, patienceNanos);
    return finding;
  }

  Async<HealthProbeReply> call(Peer process, int syncs, long timeoutNanos) {
    HealthProbe probe = HealthProbe.newBuilder().setSyncs(syncs).build();
    return messenger.call(process.address(), probe, HealthProbeReply.class, timeoutNanos);
  }

  private void await(Async<Finding> finding, long waitedNanos, LongSupplier patienceNanos) {
    if (waitedNanos >= patienceNanos.getAsLong()) {
      finding.complete(Finding.SILENT);
    } else if (!finding.isDone()) {
      long step = Math.min(Lateness.TICK_NANOS, patienceNanos.getAsLong() - waitedNanos);
      scheduler.after(step, () -> await(finding, waitedNanos + step, patienceNanos));
    }
  }
}
