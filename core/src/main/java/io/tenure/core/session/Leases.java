package io.tenure.core.session;

import io.tenure.core.Settings;
import io.tenure.core.controller.Controller;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.SessionCommand;
import io.tenure.core.wire.SessionResult;
import io.tenure.core.wire.SessionWanted;
import io.tenure.protocol.wire.Lease;
import io.tenure.protocol.wire.Tenancy;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a leader waits for during one term. */
final class Leases {
  private static final Logger LOG = LoggerFactory.getLogger(Leases.class);
  private static final int SWEEPS_PER_LEASE = 100;

  /** When this leader first knew that a position was committed. */
  private record Mark(long position, long nanos) {}

  private final Ports ports;
  private final Controller controller;
  private final SessionTable table;
  private final Function<SessionCommand, Async<SessionResult>> commit;
  private final long outwaitNanos;
  private final LastHeard lastHeard;
  private final Witnesses witnesses;
  private final LongSet expired = new LongOpenHashSet();
  private final WantedNotices wanted;
  private @Nullable Mark revocations;
  private @Nullable Mark recovery;
  private Scheduler.Timer timer;

  Leases(
      Ports ports,
      Settings settings,
      Controller controller,
      SessionTable table,
      LastHeard lastHeard,
      Witnesses witnesses,
      Function<SessionCommand, Async<SessionResult>> commit) {
    this.ports = ports;
    this.controller = controller;
    this.table = table;
    this.lastHeard = lastHeard;
    this.witnesses = witnesses;
    this.commit = commit;
    outwaitNanos = Settings.outwaitNanos(settings.sessionTtl());
    wanted = new WantedNotices(table, settings.sessionTtl().toNanos());
    timer = ports.scheduler().after(0, this::sweep);
  }

  void stop() {
    timer.cancel();
  }

  /** Whether it was dismissed, or its death has been proposed and so may yet commit. */
  boolean isEnding(long session) {
    return expired.contains(session);
  }

  /** It then expires as a silent one does, so its game server has stopped acting by then. */
  void stopRenewing(long session) {
    expired.add(session);
  }

  void want(SessionWanted notice) {
    long session = notice.getTenancy().getSession();
    if (table.get(session) != null && !isEnding(session)) {
      wanted.add(notice, ports.scheduler().nowNanos());
    }
  }

  void revoked(Tenancy tenancy) {
    wanted.revoked(tenancy);
  }

  boolean hasNotices(long session) {
    return wanted.hasAny(session) || !table.revoked(session).isEmpty();
  }

  /** Adds what the session has to hear of its grants. */
  Lease withNotices(Lease.Builder lease) {
    wanted.handOut(lease, ports.scheduler().nowNanos());
    return lease.build();
  }

  private void sweep() {
    long now = ports.scheduler().nowNanos();
    expired.removeIf((long session) -> table.get(session) == null);
    wanted.forgetOld(now);
    long untilNextExpiry = expire();
    forgetRevocations(now);
    outwaitRecovery(now);
    long delay = Math.clamp(untilNextExpiry, outwaitNanos / SWEEPS_PER_LEASE, outwaitNanos / 10);
    timer = ports.scheduler().after(delay, this::sweep);
  }

  /** Returns how long it is until the next session may expire. */
  private long expire() {
    var overdue = new ArrayList<Long>();
    long untilNext = outwaitNanos;
    for (Sessions.Session each : table.all()) {
      long session = each.id();
      long left = leftNanos(session);
      untilNext = Math.min(untilNext, left);
      if (left <= 0) {
        overdue.add(session);
      }
    }
    if (!overdue.isEmpty()) {
      witnesses.findLapsed(overdue, this::end);
    }
    return untilNext;
  }

  private long leftNanos(long session) {
    return outwaitNanos - lastHeard.silentNanos(session);
  }

  private void end(List<Long> lapsed) {
    var end = SessionCommand.End.newBuilder();
    for (long session : lapsed) {
      // It may have been renewed, or have ended, while the voters were asked.
      if (leftNanos(session) <= 0) {
        end.addSessions(session);
        if (expired.add(session)) {
          // A line break in its label must not start a line of the log.
          String named = String.valueOf(table.get(session)).replaceAll("\\R|\\p{Cc}", " ");
          LOG.info("{} expires: it was not renewed", named);
          ports.probe().count("session_expired");
        }
      }
    }
    if (end.getSessionsCount() > 0) {
      propose(SessionCommand.newBuilder().setEnd(end));
    }
  }

  /**
   * An owner whose lease is unbroken a whole lease after a revocation has had a renewal that
   * carried it, and one whose lease broke owns nothing. So after that the revocation can go.
   */
  private void forgetRevocations(long now) {
    if (revocations != null && now - revocations.nanos() >= outwaitNanos) {
      ports.probe().count("session_revocations_forgotten");
      propose(SessionCommand.newBuilder().setForgetRevocations(revocations.position()));
      revocations = null;
    } else if (revocations == null && table.hasRevocations()) {
      revocations = new Mark(controller.position(), now);
    }
  }

  private void outwaitRecovery(long now) {
    if (table.recoveredAt() == 0) {
      return;
    }
    if (recovery == null || recovery.position() != table.recoveredAt()) {
      recovery = new Mark(table.recoveredAt(), now);
    } else if (now - recovery.nanos() >= outwaitNanos) {
      ports.probe().count("session_recovery_outwaited");
      propose(SessionCommand.newBuilder().setRecoveryOutwaited(recovery.position()));
    }
  }

  /** A later sweep repeats what fails. Only a leader's command is sure not to take effect late. */
  private void propose(SessionCommand.Builder command) {
    if (controller.leading()) {
      commit
          .apply(command.build())
          .whenDone(result -> {}, refusal -> ports.probe().count("session_command_refused"));
    }
  }
}
