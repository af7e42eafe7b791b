package io.tenure.core.shard.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.port.Peer;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.PeerComplaint;

/**
 * On the leader: probes a host that has given one very late answer, to tell a pause from slowness.
 * At a light load its witnesses may not write to it again for some time. The probes are weighed as
 * their next batches would have been.
 */
final class SecondOpinion {
  private static final long CALL_NANOS = SECONDS.toNanos(2);
  private static final int MOST_PROBES = 12;

  private final Scheduler scheduler;
  private final Prober prober;
  private boolean busy;

  SecondOpinion(Scheduler scheduler, Prober prober) {
    this.scheduler = scheduler;
    this.prober = prober;
  }

  /** One at a time: two probes of a witness would share a sync, and make it seem quick. */
  void seek(Peer witness, Peer accused, PeerComplaint complaint, Runnable ifSlow) {
    if (!busy) {
      busy = true;
      var suspicion = new Suspicion();
      suspicion.late(complaint.getSeverity());
      probe(new Trial(witness, accused, complaint.getUsualNanos(), suspicion, ifSlow), MOST_PROBES);
    }
  }

  boolean isBusy() {
    return busy;
  }

  private record Trial(
      Peer witness, Peer accused, long usualNanos, Suspicion suspicion, Runnable ifSlow) {}

  private void probe(Trial trial, int left) {
    long nextNanos = scheduler.nowNanos() + Lateness.TICK_NANOS;
    severity(trial)
        .whenDone(
            severity -> {
              if (severity > 1) {
                trial.suspicion.late(severity);
              } else {
                trial.suspicion.prompt();
              }
              if (trial.suspicion.enough()) {
                busy = false;
                trial.ifSlow.run();
              } else if (trial.suspicion.raised() && left > 1) {
                scheduler.after(
                    Math.max(0, nextNanos - scheduler.nowNanos()), () -> probe(trial, left - 1));
              } else {
                busy = false;
              }
            },
            _ -> busy = false);
  }

  /** The witness is probed too, so that the leader's own delays are held against nobody. */
  private Async<Double> severity(Trial trial) {
    Async<Long> took = time(trial.accused);
    return time(trial.witness)
        .map(ofWitness -> Lateness.slowNanos(Math.max(ofWitness, trial.usualNanos)))
        .then(limit -> took.map(nanos -> (double) nanos / limit));
  }

  private Async<Long> time(Peer process) {
    long began = scheduler.nowNanos();
    return prober.call(process, 1, CALL_NANOS).map(_ -> scheduler.nowNanos() - began);
  }
}
