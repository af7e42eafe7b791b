package io.tenure.core.shard.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.core.controller.Controller;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.HealthProbe;
import io.tenure.core.wire.HealthProbeReply;
import io.tenure.core.wire.LoopLoad;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds out why a host is late, where the cluster has little {@link Room}. A loop that is 97% busy
 * answers many times later than one at 85%, so there lateness alone shows no sickness, and a
 * verdict would only fill the next loop. See journal/verdicts-near-capacity.md.
 */
final class Examiner {
  enum Cause {
    /** Nothing is wrong with it now. */
    NONE,

    /** Its loop is full of work, which others would have to do. */
    OWN_WORK,

    /**
     * Its loop has under half of the usual speed, or no time to answer. So little would be lost
     * with it.
     */
    ROBBED,

    /** It has stood still, with work to do. */
    STALLS,

    /** It is late even without the wait for its loops. */
    DISK_OR_NETWORK
  }

  /** The reply tells of the quicker one. */
  private static final int SYNCS = 2;

  private static final HealthProbe PROBE =
      HealthProbe.newBuilder().setSyncs(SYNCS).setOfLoad(true).build();

  private static final long HOLDS_FOR_NANOS = MILLISECONDS.toNanos(200);

  /** What is known of one host. */
  private static final class Patient {
    Async<Cause> cause = Async.of(Cause.NONE);
    long askedNanos;
    long answeredNanos;

    /** A probe that is a little late may have waited for a core, there or on this leader. */
    final Suspicion suspicion = new Suspicion();
  }

  private final Scheduler scheduler;
  private final Controller controller;
  private final Prober prober;
  private final Room room;
  private final Map<Peer, Patient> patients = new HashMap<>();

  Examiner(Scheduler scheduler, Controller controller, Prober prober, Room room) {
    this.scheduler = scheduler;
    this.controller = controller;
    this.prober = prober;
    this.room = room;
  }

  /**
   * Never refused.
   *
   * @param usualNanos what its witnesses' other peers take to answer
   */
  Async<Cause> examine(Peer process, long usualNanos) {
    long now = scheduler.nowNanos();
    patients.values().removeIf(each -> now - each.askedNanos > Lookout.WATCH_NANOS);
    Patient known = patients.get(process);
    if (known != null && (!known.cause.isDone() || now - known.answeredNanos < HOLDS_FOR_NANOS)) {
      return known.cause;
    }
    Patient patient = patients.computeIfAbsent(process, _ -> new Patient());
    patient.askedNanos = now;
    patient.cause =
        prober
            .call(process, PROBE, Hearings.BEFORE_EXCLUDING_NANOS)
            .map(reply -> diagnose(patient, reply, usualNanos))
            .orElse(Cause.ROBBED);
    patient.cause.always(() -> patient.answeredNanos = scheduler.nowNanos());
    return patient.cause;
  }

  private Cause diagnose(Patient patient, HealthProbeReply reply, long usualNanos) {
    long took =
        scheduler.nowNanos()
            - patient.askedNanos
            - reply.getQueuedNanos()
            - (SYNCS - 1) * reply.getSyncNanos();
    long limit = Lateness.slowNanos(usualNanos) + controller.ownGraceNanos();
    if (took > limit) {
      patient.suspicion.late((double) took / limit);
    } else {
      patient.suspicion.prompt();
    }
    double speed = reply.getLoadsList().stream().mapToDouble(LoadMeter::speed).average().orElse(0);
    if (2 * speed < room.usualSpeed()) {
      return Cause.ROBBED;
    }
    if (patient.suspicion.enough()) {
      return Cause.DISK_OR_NETWORK;
    }
    if (reply.getLoadsList().stream().anyMatch(LoopLoad::getStalled)) {
      return Cause.STALLS;
    }
    return reply.getLoadsList().stream().anyMatch(load -> LoadMeter.busy(load) > Room.FULL)
        ? Cause.OWN_WORK
        : Cause.NONE;
  }
}
