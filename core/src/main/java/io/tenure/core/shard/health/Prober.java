package io.tenure.core.shard.health;

import static io.tenure.core.work.Timings.LEADER_TIMEOUT_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.core.controller.Roster;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Delays;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.wire.HealthProbe;
import io.tenure.core.wire.HealthProbeReply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;

/** Tries whether a process answers. */
final class Prober {
  /** Well past any wait, so that a call is refused in time only if its connection is. */
  private static final long CALL_NANOS = Duration.ofSeconds(30).toNanos();

  /** With a longer one the voters keep no leader. */
  private static final long LONGEST_ROUND_TRIP_NANOS = LEADER_TIMEOUT_NANOS;

  enum Finding {
    ANSWERS,
    SILENT,
    GONE
  }

  private final Scheduler scheduler;
  private final Messenger messenger;
  private final Roster roster;
  private final List<Long> tripsBeganNanos = new ArrayList<>();
  private long lastTripNanos;

  Prober(Scheduler scheduler, Messenger messenger, Roster roster) {
    this.scheduler = scheduler;
    this.messenger = messenger;
    this.roster = roster;
  }

  /**
   * Completes, never refused, when most voters have answered a probe: after the round trip that a
   * healthy host needs just now. No verdict could be committed sooner, and no leader elected.
   */
  Async<Done> roundTrip() {
    List<Async<HealthProbeReply>> answers =
        roster.voters().stream()
            .map(roster::host)
            .filter(Objects::nonNull)
            .map(voter -> call(voter.peer(), 0, LONGEST_ROUND_TRIP_NANOS))
            .toList();
    var over = new Async<Done>();
    Long began = scheduler.nowNanos();
    tripsBeganNanos.add(began);
    over.always(
        () -> {
          tripsBeganNanos.remove(began);
          lastTripNanos = scheduler.nowNanos() - began;
        });
    // A call's own limit grows with the grace.
    scheduler.after(LONGEST_ROUND_TRIP_NANOS, () -> over.complete(Done.DONE));
    Async.first(Math.min(answers.size(), answers.size() / 2 + 1), answers)
        .always(() -> over.complete(Done.DONE));
    return over;
  }

  /** What the last {@link #roundTrip} took, or more if one under way has already. */
  long roundTripNanos() {
    long underWay =
        tripsBeganNanos.isEmpty() ? 0 : scheduler.nowNanos() - tripsBeganNanos.getFirst();
    return Math.max(lastTripNanos, underWay);
  }

  /**
   * Never refused.
   *
   * @param syncs how often its disk must sync before it answers
   * @param roundTrip begun with this probe, whose patience counts only from its end
   * @param patienceNanos read at each tick, as it grows when hosts turn out to be short of CPU
   */
  Async<Finding> probe(Peer process, int syncs, Async<Done> roundTrip, LongSupplier patienceNanos) {
    var finding = new Async<Finding>();
    askUntilSure(process, syncs)
        .whenDone(
            reply ->
                finding.complete(
                    reply.getIncarnation() == process.incarnation()
                        ? Finding.ANSWERS
                        : Finding.GONE),
            refusal -> finding.complete(Finding.GONE));
    roundTrip.always(() -> await(finding, 0, patienceNanos));
    return finding;
  }

  Async<HealthProbeReply> call(Peer process, int syncs, long timeoutNanos) {
    return call(process, HealthProbe.newBuilder().setSyncs(syncs).build(), timeoutNanos);
  }

  Async<HealthProbeReply> call(Peer process, HealthProbe probe, long timeoutNanos) {
    return messenger.call(process.address(), probe, HealthProbeReply.class, timeoutNanos);
  }

  /** A refusal that names a wait says nothing of the process. */
  private Async<HealthProbeReply> askUntilSure(Peer process, int syncs) {
    return call(process, syncs, CALL_NANOS)
        .recover(
            refusal -> {
              long waitNanos = MILLISECONDS.toNanos(refusal.failure().getRetryAfterMs());
              return waitNanos == 0
                  ? Async.refused(refusal)
                  : Delays.after(scheduler, waitNanos).then(_ -> askUntilSure(process, syncs));
            });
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
