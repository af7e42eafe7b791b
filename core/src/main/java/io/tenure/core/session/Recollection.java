package io.tenure.core.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.core.controller.Electorate;
import io.tenure.core.controller.Electorate.Majority;
import io.tenure.core.port.Scheduler;
import io.tenure.core.wire.SessionPoll;
import io.tenure.core.wire.SessionTestimony;
import io.tenure.core.wire.VoterView;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * What a voter learns from the others of the time before it started, so that restarts give a dead
 * session no new lease.
 *
 * <p>A renewal that an earlier run noted was also noted by one of any majority of the same voters.
 * That one did so before it answers here: it now knows of this run, and notes count together only
 * if their voters knew of the same runs.
 */
final class Recollection {
  private static final long ASK_EVERY_NANOS = MILLISECONDS.toNanos(500);

  private final Scheduler scheduler;
  private final Electorate electorate;
  private final LastHeard lastHeard;
  private final long outwaitNanos;
  private final BooleanSupplier inForce;
  private final Long2LongMap silentSince = new Long2LongOpenHashMap();

  /** What was learned holds while {@link Electorate#unchangedSinceNanos} is this. */
  private long learnedAmong;

  private long startedNanos;
  private boolean asking;

  Recollection(
      Scheduler scheduler,
      Electorate electorate,
      LastHeard lastHeard,
      long outwaitNanos,
      BooleanSupplier inForce) {
    this.inForce = inForce;
    this.scheduler = scheduler;
    this.electorate = electorate;
    this.lastHeard = lastHeard;
    this.outwaitNanos = outwaitNanos;
  }

  /** Asks for a lease, after which the voter's own knowledge is enough. */
  void begin() {
    startedNanos = scheduler.nowNanos();
    if (!asking) {
      asking = true;
      scheduler.soon(this::ask);
    }
  }

  /** For how long this voter knows the session to have been silent, by others' word; or 0. */
  long silentNanos(long session) {
    return learnedAmong == electorate.unchangedSinceNanos() && silentSince.containsKey(session)
        ? lastHeard.silentNanos(session, silentSince.get(session))
        : 0;
  }

  private void ask() {
    asking = scheduler.nowNanos() - startedNanos < outwaitNanos;
    if (!asking) {
      silentSince.clear();
      return;
    }
    VoterView view = electorate.view();
    long among = electorate.unchangedSinceNanos();
    List<Long> sessions = lastHeard.neverNoted();
    if (view != null && inForce.getAsBoolean() && !sessions.isEmpty()) {
      var _ =
          electorate.poll(
              SessionPoll.newBuilder().addAllOverdue(sessions).build(),
              SessionTestimony.class,
              SessionTestimony::getView,
              majority -> {
                if (majority.view().equals(view.toBuilder().clearSerial().build())
                    && among == electorate.unchangedSinceNanos()) {
                  learn(sessions, majority, among);
                }
              });
    }
    scheduler.after(ASK_EVERY_NANOS, this::ask);
  }

  private void learn(List<Long> sessions, Majority<SessionTestimony> majority, long among) {
    if (learnedAmong != among) {
      learnedAmong = among;
      silentSince.clear();
    }
    for (int at = 0; at < sessions.size(); at++) {
      int index = at;
      long session = sessions.get(at);
      long silent = majority.atLeast(answer -> answer.getSilentAmongTheseNanos(index));
      if (silent > silentNanos(session)) {
        long since = scheduler.nowNanos() - silent;
        silentSince.put(session, since);
        lastHeard.backdate(session, since);
      }
    }
  }
}
