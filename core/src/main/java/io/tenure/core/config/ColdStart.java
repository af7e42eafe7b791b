package io.tenure.core.config;

import io.tenure.core.config.change.Seats;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Delays;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.DisksAreCurrent;
import io.tenure.core.wire.StandingReply;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a cluster whose voters have restarted from vouching for itself. In a group of two, half of
 * the clusters is one alone. But disks that were put back look just like a restart, and may be from
 * before the cluster was retired. So it needs the other cluster's answer, a running host that
 * remembers a standing which still runs, or an operator's word.
 *
 * <p>A sole voter that has moved may be a copy, whose original has voted since. So in a larger
 * group too it needs another member of every half, and until then counts for less in a {@link
 * Quorum}.
 *
 * <p>In a group of any size, it gives out no record until it has asked what the others remember.
 */
public final class ColdStart {
  private static final Logger LOG = LoggerFactory.getLogger(ColdStart.class);

  /** Standing counts from its request, so a silent cluster cannot be waited for to the end. */
  private static final long OBJECTION_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long CHECK_NANOS = OBJECTION_NANOS + TimeUnit.MILLISECONDS.toNanos(500);

  private final Parts parts;
  private final HostLease lease;
  private final Rollbacks rollbacks;
  private final SoleVoters soleVoters;

  /** In memory only: on a disk, the operator's word could be put back too. */
  private boolean declaredCurrent;

  private @Nullable Async<Done> check;

  ColdStart(Parts parts, HostLease lease, Rollbacks rollbacks, SoleVoters soleVoters) {
    this.parts = parts;
    this.lease = lease;
    this.rollbacks = rollbacks;
    this.soleVoters = soleVoters;
    parts
        .calls()
        .serveAtLeader(
            DisksAreCurrent.class, DisksAreCurrent.class, DisksAreCurrent::getTo, this::accept);
  }

  /**
   * Whether this cluster's own word does not count towards half of that configuration's clusters.
   */
  boolean needsOthers(Configuration configuration) {
    return !declaredCurrent
        && !lease.vouchesForDisks()
        && Seats.joined(configuration).size() >= 2
        && (Seats.joined(configuration).size() == 2 || soleVoters.ownHasMoved())
        && Seats.of(configuration, parts.clusterId()) != null;
  }

  /** Completes once enough of that configuration's clusters have vouched for this one. */
  Async<?> vouched(Configuration configuration, List<Async<StandingReply>> answers) {
    int needed = needed(configuration, answers);
    return unopposed(Quorum.of(needed, answers, StandingReply::getGrantedMaybeByCopy), answers);
  }

  private int needed(Configuration configuration, List<Async<StandingReply>> answers) {
    return needsOthers(configuration) ? Quorum.withCopy(answers) : Quorum.half(answers);
  }

  private Async<?> unopposed(
      Async<List<StandingReply>> enough, List<Async<StandingReply>> answers) {
    // The word has done its work, and says nothing of disks that are put back later.
    declaredCurrent &= !lease.active();
    if (lease.vouchesForDisks() || declaredCurrent) {
      return enough;
    }
    // The quickest may have been dark while a slower one heard of later work.
    return enough
        .then(_ -> objections(answers))
        .then(
            _ -> {
              if (rollbacks.isContradicted()) {
                throw new Refusal(ErrorCode.UNAVAILABLE, "another cluster remembers later work");
              }
              requireNoTwin(answers);
              return enough;
            });
  }

  /** Whether this is a sole voter that has moved, and has had neither standing nor word since. */
  boolean mayBeCopy() {
    return !declaredCurrent && !lease.vouchesForDisks() && soleVoters.ownHasMoved();
  }

  /**
   * In a group of two no third cluster makes up for a copy, which may hide the other's put-back.
   */
  boolean mayVouchFor(String cluster) {
    return cluster.equals(parts.ports().self().cluster())
        || Seats.joined(parts.held().get()).size() > 2
        || !mayBeCopy()
        || disksChecked().succeeded();
  }

  private static void requireNoTwin(List<Async<StandingReply>> answers) {
    for (Async<StandingReply> answer : answers) {
      Refusal refusal = answer.refusal();
      if (refusal != null && refusal.code() == ErrorCode.CONFLICT) {
        throw refusal;
      }
    }
  }

  /** Completes once the rest have answered too, or have had their time to. */
  private Async<Done> objections(List<Async<StandingReply>> answers) {
    long patience = Math.min(OBJECTION_NANOS, parts.settings().standing().toNanos() / 2);
    Async<Done> over = Delays.after(parts.scheduler(), patience);
    Async.all(answers.stream().map(each -> each.handle(_ -> Async.DONE, _ -> Async.DONE)).toList())
        .always(() -> over.complete(Done.DONE));
    return over;
  }

  /** A check has done its work once there is standing, and must not serve the next cold start. */
  void tick() {
    if (lease.vouchesForDisks()) {
      check = null;
      soleVoters.noteOwn();
    }
  }

  /** See {@link Group#disksChecked}. Standing proves it, but a retired cluster has none. */
  Async<Done> disksChecked() {
    if (lease.vouchesForDisks()) {
      return Async.DONE;
    }
    if (check == null || (check.isDone() && !check.succeeded())) {
      Configuration held = parts.held().get();
      var answers =
          Seats.joined(held).stream()
              .map(seat -> rollbacks.report(seat, held.getVersion()))
              .toList();
      Async<?> confirmed = unopposed(Async.first(needed(held, answers), answers), answers);
      Async<Done> verdict =
          Async.first(1, List.of(confirmed.map(_ -> Done.DONE), callLeader(true)))
              .map(_ -> Done.DONE);
      // Whoever asks should soon hear why not. An answer that comes later serves the next to ask.
      var inTime = new Async<Done>();
      check = inTime;
      verdict.forwardTo(inTime);
      verdict.whenDone(_ -> check = Async.DONE, _ -> {});
      parts
          .scheduler()
          .after(
              CHECK_NANOS + parts.messenger().allowanceNanos(),
              () -> inTime.refuse(new Refusal(ErrorCode.UNAVAILABLE, "too few clusters answer")));
    }
    return check;
  }

  /** Why a cluster that says that it waits has no standing, as a clause. */
  static String reason(Configuration configuration, String cluster) {
    return ("most voters of %1$s have restarted, and it cannot tell whether its disks were put back"
            + " until %2$s answers. If %2$s stays dark, run `tenure cluster recover` in %1$s")
        .formatted(cluster, others(configuration, cluster));
  }

  /** What is known, and what an operator must decide; null unless the cluster waits. */
  public @Nullable String question() {
    if (!waits()) {
      return null;
    }
    Configuration held = parts.held().get();
    String cluster = parts.ports().self().cluster();
    long workedMs = rollbacks.lastMilestoneMs();
    return """
        Most voters of %1$s have restarted, and %2$s has not confirmed its disks since. Disks that
        were put back look just like a restart, so %1$s grants nothing. It goes on by itself once
        %2$s answers.

        Configuration on its disks: version %3$d, of %4$s
        Last work on its disks:     %5$s

        Did the hosts of %1$s start on the very disks that they last ran on?
          Yes, as after a power cut, a reboot or a move: repeat this with --current.
          No, a snapshot or a copy was put back, or you are not sure: wait for %2$s. Objects may
          have moved there since, and would have two owners.
        """
        .formatted(
            cluster,
            others(held, cluster),
            held.getVersion(),
            time(held.getHistoryList().getLast().getTimestampMs()),
            workedMs == 0 ? "not recorded" : time(workedMs));
  }

  /**
   * An operator's word that no disk was put back. One of two clusters has standing when this
   * completes. Any other only gives out its records, so that the last one left can be exported.
   */
  public Async<Done> declareCurrent() {
    if (!waits()) {
      if (lease.isHeld() && parts.everJoined() && !disksChecked().succeeded()) {
        return callLeader(false);
      }
      return Async.refused(
          new Refusal(
              ErrorCode.CONFLICT,
              "nothing was changed, as %s does not wait for word of its disks; see `tenure status`"
                  .formatted(parts.ports().self())));
    }
    long patience = parts.renewalNanos() + parts.settings().hostLease().toNanos();
    return callLeader(false)
        .then(_ -> Delays.until(parts.scheduler(), patience, lease::active))
        .map(
            active -> {
              if (!active) {
                throw new Refusal(
                    ErrorCode.UNKNOWN,
                    "the leader has your word, but this host is not active; see `tenure status`");
              }
              return Done.DONE;
            });
  }

  /** A host with no lease has yet to hear whether the others have standing, unless it leads. */
  private boolean waits() {
    return needsOthers(parts.held().get()) && (lease.isHeld() || parts.controller().leading());
  }

  private Async<Done> callLeader(boolean asking) {
    var word = DisksAreCurrent.newBuilder().setTo(parts.clusterId()).setAsking(asking).build();
    return parts.calls().call(parts.clusterId(), word, DisksAreCurrent.class).map(_ -> Done.DONE);
  }

  private Async<DisksAreCurrent> accept(DisksAreCurrent word) {
    if (word.getAsking()) {
      return declaredCurrent
          ? Async.of(word)
          : Async.refused(new Refusal(ErrorCode.UNAVAILABLE, "no operator has said so"));
    }
    LOG.warn("{} takes its cluster's disks to be current, for an operator", parts.ports().self());
    parts.count("disks_declared_current");
    declaredCurrent = true;
    return Async.of(word);
  }

  private static String others(Configuration configuration, String cluster) {
    return Seats.listed(
        Seats.joined(configuration).stream()
            .filter(seat -> !seat.getCluster().equals(cluster))
            .toList());
  }

  private static String time(long wallMillis) {
    return Instant.ofEpochMilli(wallMillis).truncatedTo(ChronoUnit.SECONDS).toString();
  }
}
