package io.tenure.core.session;

import com.google.protobuf.Message;
import io.tenure.core.Settings;
import io.tenure.core.config.GroupMember;
import io.tenure.core.config.change.Seats;
import io.tenure.core.controller.Controller;
import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Delays;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Messenger.Scope;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.session.Sessions.Session;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.SessionCommand;
import io.tenure.core.wire.SessionDismissal;
import io.tenure.core.wire.SessionRenewal;
import io.tenure.core.wire.SessionResult;
import io.tenure.core.wire.SessionSnapshot;
import io.tenure.core.wire.SessionWanted;
import io.tenure.core.wire.SessionsWanted;
import io.tenure.core.work.Timings;
import io.tenure.protocol.Ids;
import io.tenure.protocol.Limits;
import io.tenure.protocol.tls.Identity;
import io.tenure.protocol.tls.Rights;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Lease;
import io.tenure.protocol.wire.Tenancy;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sessions as every host serves them: a table that all apply, and leases that the voters keep. */
public final class ClusterSessions implements Sessions {

  private final Ports ports;
  private final Settings settings;
  private final Messenger messenger;
  private final Controller controller;
  private final GroupMember group;
  private final LastHeard lastHeard;
  private final SessionTable table;
  private final Witnesses witnesses;
  private final Function<SessionCommand, Async<SessionResult>> commit;
  private final EarlyGrants earlyGrants;
  private final Claims claims;
  private final GatheredRenewals gathered;
  private final VoterRenewals byVoters;
  private final Set<Async<?>> forwarded = new LinkedHashSet<>();
  private @Nullable Leases leases;

  public ClusterSessions(
      Ports ports,
      Settings settings,
      Messenger messenger,
      Controller controller,
      GroupMember group) {
    this.ports = ports;
    this.settings = settings;
    this.messenger = messenger;
    this.controller = controller;
    this.group = group;
    lastHeard = new LastHeard(ports.scheduler(), controller::position);
    table = new SessionTable(lastHeard);
    witnesses = new Witnesses(ports, settings, messenger, controller, lastHeard, this::ownLease);
    commit =
        controller.register(
            SessionTable.NAME,
            table,
            SessionCommand.getDefaultInstance(),
            SessionResult.getDefaultInstance(),
            SessionSnapshot.getDefaultInstance());
    earlyGrants = new EarlyGrants(ports.scheduler(), controller, group, table, commit);
    claims = new Claims(ports.scheduler(), messenger, controller, commit);
    gathered = new GatheredRenewals(ports, messenger, controller, this::renewQuietly);
    byVoters = new VoterRenewals(ports, controller);
    controller.onLeadership(this::leadershipChanged);
    table.onRevocation(
        tenancy -> {
          if (leases != null) {
            leases.revoked(tenancy);
          }
        });
    messenger.serve(SessionRenewal.class, Scope.CLUSTER, (from, renewal) -> renewHere(renewal));
    messenger.serve(SessionDismissal.class, Scope.CLUSTER, (from, asked) -> dismissHere(asked));
    messenger.on(SessionWanted.class, Scope.CLUSTER, (_, notice) -> wanted(notice));
    messenger.on(
        SessionsWanted.class,
        Scope.CLUSTER,
        (_, all) -> all.getNoticesList().forEach(this::wanted));
  }

  private void wanted(SessionWanted notice) {
    if (leases != null) {
      leases.want(notice);
    }
  }

  /** Live sessions, as of this host's table. */
  public int count() {
    return frozen().count();
  }

  public LiveSessions frozen() {
    return table.frozen();
  }

  @Override
  public Async<Done> noteOwners(int ofTable, List<Long> owners) {
    return Async.each(owners, this::catchUp).then(_ -> earlyGrants.note(ofTable, owners));
  }

  /** Oldest first, as of this host's table. */
  public List<Session> all() {
    return table.all();
  }

  @Override
  public Async<Boolean> dismiss(long session) {
    if (foreign(session)) {
      return Async.refused(expired(session));
    }
    var dismissal = SessionDismissal.newBuilder().setSession(session).build();
    return askLeader(dismissal, SessionResult.class, this::dismissHere)
        .map(result -> result.getSession() == 0);
  }

  private Async<SessionResult> dismissHere(SessionDismissal dismissal) {
    long session = dismissal.getSession();
    return confirmedLeases()
        .then(term -> stopRenewing(term, session))
        .map(
            stopped -> {
              // One that a recovery made the cluster forget may still have its lease.
              boolean lasts =
                  live(session) != null || Ids.positionOf(session) < table.recoveredAt();
              return SessionResult.newBuilder().setSession(lasts ? session : 0).build();
            });
  }

  /** Voters renew too, so they must know of it. */
  private Async<Done> stopRenewing(Leases term, long session) {
    if (live(session) == null || table.isDismissed(session)) {
      return Async.DONE;
    }
    term.stopRenewing(session);
    return commit
        .apply(SessionCommand.newBuilder().setDismiss(session).build())
        .map(_ -> Done.DONE);
  }

  @Override
  public Async<Lease> open(String label, String principal) {
    Seat seat = group.seat();
    if (label.getBytes(StandardCharsets.UTF_8).length > Limits.LABEL_BYTES) {
      return Async.refused(
          new Refusal(ErrorCode.TOO_LARGE, "a label has at most " + Limits.LABEL_BYTES + " bytes"));
    }
    if (seat == null) {
      return Async.refused(
          new Refusal(
                  ErrorCode.NOT_JOINED,
                  Seats.whyNotJoined(group.configuration(), ports.self().cluster()))
              .restingOn(group.configuration().getVersion()));
    }
    if (!group.maySave()) {
      return Async.refused(isolated());
    }
    var open =
        SessionCommand.Open.newBuilder()
            .setSeat(seat.getId())
            .setLabel(label)
            .setPrincipal(principal)
            .setMayUseReserve(true);
    Rights rights = Identity.limitsOf(principal);
    if (rights != null && controller.clusterRuns(Release.V0_5_1)) {
      open.setCap(rights.sessions());
    }
    if (!table.hasRoom(open)) {
      return Async.refused(tooManySessions(open));
    }
    long standing = group.standingClasses().stream().mapToLong(Session::bit).sum();
    open.setStandingTables(standing).setUnmetTables(~standing);
    return commit
        .apply(SessionCommand.newBuilder().setOpen(open).build())
        .require(result -> !result.getFull(), () -> tooManySessions(open))
        .map(result -> lease(result.getSession()).build());
  }

  @Override
  public Async<Lease> renew(long session, String principal) {
    if (foreign(session)) {
      return Async.refused(expired(session));
    }
    var renewal = SessionRenewal.newBuilder().setSession(session).setPrincipal(principal).build();
    Supplier<Async<Lease>> alone = () -> askLeader(renewal, Lease.class, this::renewHere);
    Supplier<Async<Lease>> byLeader =
        count() < GatheredRenewals.LEAST_SESSIONS
            ? alone
            : () ->
                gathered
                    .renew(renewal)
                    .then(lease -> lease.getSession() == session ? Async.of(lease) : alone.get());
    return new Renewal(ports.scheduler(), controller, byLeader, byVoters, renewal).run();
  }

  @Override
  public Async<Done> close(long session, String principal) {
    if (foreign(session)) {
      return Async.refused(expired(session));
    }
    // The log may never reach an id from an earlier founding. Ending nothing finds the log's end.
    Async<Done> upToDate =
        Ids.positionOf(session) <= controller.position() ? Async.DONE : end(List.of());
    return upToDate.then(
        caughtUp -> {
          if (live(session) == null) {
            return Async.DONE;
          }
          requirePrincipal(session, principal);
          return end(List.of(session));
        });
  }

  private Async<Done> end(List<Long> sessions) {
    var end = SessionCommand.End.newBuilder().addAllSessions(sessions);
    return commit.apply(SessionCommand.newBuilder().setEnd(end).build()).map(result -> Done.DONE);
  }

  @Override
  public @Nullable Session live(long session) {
    return table.get(session);
  }

  @Override
  public Async<Done> catchUp(long session) {
    if (live(session) != null || foreign(session)) {
      return Async.DONE;
    }
    long position = Ids.positionOf(session);
    return controller
        .catchUp(position)
        .then(
            caughtUp ->
                position < table.recoveredAt()
                    ? Async.refused(
                        new Refusal(
                            ErrorCode.UNAVAILABLE,
                            "the cluster was just recovered, and waits for earlier leases to end",
                            500))
                    : Async.DONE);
  }

  @Override
  public boolean mayHaveOwners(IntPredicate seat) {
    return frozen().mayHaveOwners(seat);
  }

  @Override
  public void tellWanted(Tenancy tenancy) {
    claims.tell(SessionWanted.newBuilder().setTenancy(tenancy).build());
  }

  @Override
  public void tellDoubted(Tenancy tenancy) {
    claims.tell(SessionWanted.newBuilder().setTenancy(tenancy).setOnlyIfStray(true).build());
  }

  @Override
  public Async<Done> revoke(Tenancy tenancy) {
    return claims
        .revoke(tenancy)
        .then(
            result -> {
              if (result.getFull()) {
                throw new Refusal(
                    ErrorCode.OVERLOADED, "too many of the owner's objects are being taken", 1_000);
              }
              if (live(tenancy.getSession()) == null) {
                return catchUp(tenancy.getSession());
              }
              ports.probe().count("session_revocation");
              return Delays.after(ports.scheduler(), Settings.outwaitNanos(settings.sessionTtl()));
            });
  }

  private void leadershipChanged() {
    if (leases != null) {
      leases.stop();
    }
    leases =
        controller.leading()
            ? new Leases(ports, settings, controller, table, lastHeard, witnesses, commit)
            : null;
    // Their owners had better ask again than wait for a leader that may be dead.
    List.copyOf(forwarded).forEach(call -> call.refuse(leaderless()));
  }

  /**
   * @param here answers if this host leads, and refuses if none does
   */
  private <Q extends Message, A extends Message> Async<A> askLeader(
      Q request, Class<A> answerType, Function<Q, Async<A>> here) {
    Address leader = controller.leader();
    if (leader == null || leader.equals(ports.self().address())) {
      return here.apply(request);
    }
    // However slow the network, an answer is of use for a lease. A silent leader is given up
    // sooner.
    Async<A> answer = messenger.call(leader, request, answerType, settings.sessionTtl().toNanos());
    forwarded.add(answer);
    answer.always(() -> forwarded.remove(answer));
    return answer;
  }

  /** Even a refusal waits for the quorum, since a deposed leader may not know the session. */
  private Async<Leases> confirmedLeases() {
    Leases term = leases;
    if (term == null) {
      return Async.refused(leaderless());
    }
    return controller
        .confirmLeadership()
        .require(_ -> term.equals(leases), ClusterSessions::leaderless)
        .map(_ -> term);
  }

  private Async<Lease> renewHere(SessionRenewal renewal) {
    return renewHere(renewal, term -> term.withNotices(lease(renewal.getSession())));
  }

  private Async<Lease> renewQuietly(SessionRenewal renewal) {
    long session = renewal.getSession();
    return renewHere(
            renewal,
            term -> term.hasNotices(session) ? GatheredRenewals.ALONE : lease(session).build())
        .orElse(GatheredRenewals.ALONE);
  }

  private Async<Lease> renewHere(SessionRenewal renewal, Function<Leases, Lease> grant) {
    long session = renewal.getSession();
    Async<Leases> confirmed = confirmedLeases();
    Async<Done> noted =
        Async.attempt(
            () -> {
              requireRenewable(renewal);
              return leases == null ? Async.refused(leaderless()) : witnesses.note(session);
            });
    return confirmed.then(
        term -> {
          requireRenewable(renewal);
          return noted
              .recover(refusal -> Async.refused(leaderless()))
              .map(
                  _ -> {
                    requireRenewable(renewal);
                    return grant.apply(term);
                  });
        });
  }

  /** Only the leader has notices of claimants. Those that matter are repeated. */
  private Lease ownLease(SessionRenewal renewal) {
    requireRenewable(renewal);
    long session = renewal.getSession();
    return lease(session).addAllRevoked(table.revoked(session)).build();
  }

  private void requireRenewable(SessionRenewal renewal) {
    long session = renewal.getSession();
    // Disks from an earlier time lack the sessions that were opened since.
    if (live(session) == null && seatOf(session) != null && group.doubtAboutDisks() != null) {
      throw isolated();
    }
    if (live(session) == null
        || table.isDismissed(session)
        || (leases != null && leases.isEnding(session))) {
      throw expired(session);
    }
    requirePrincipal(session, renewal.getPrincipal());
    requireSeat(session);
    // A majority of the voters stands behind it, so this host's own lease may wait for an election.
    if (group.savingLeftNanos() <= 0) {
      throw isolated();
    }
  }

  /** No lease outlasts the isolation limit, after which the cluster may be abandoned. */
  private Lease.Builder lease(long session) {
    long ttlNanos = Math.min(settings.sessionTtl().toNanos(), group.savingLeftNanos());
    long standingNanos = group.owningLeftNanos(Ids.seatOf(session));
    List<ObjectClass> classes = group.standingClasses();
    Session known = live(session);
    return Lease.newBuilder()
        .setSession(session)
        .addAllStandingClasses(classes.stream().map(ObjectClass::getName).toList())
        .setGrantsMayLackStanding(
            known == null || !classes.stream().allMatch(known::alwaysNeedsStanding))
        .setTtlMs(Math.toIntExact(TimeUnit.NANOSECONDS.toMillis(ttlNanos)))
        .setStandingMs(Math.toIntExact(TimeUnit.NANOSECONDS.toMillis(standingNanos)));
  }

  private void requirePrincipal(long session, String principal) {
    Session known = live(session);
    if (known != null && !known.belongsTo(principal)) {
      throw new Refusal(
          ErrorCode.FORBIDDEN, "session " + session + " was opened with another certificate");
    }
  }

  private void requireSeat(long session) {
    Seat seat = seatOf(session);
    if (seat != null
        && seat.getRemovedVersion() != 0
        && (seat.getAbandonedVersion() != 0
            || group.heldForNanos(seat.getRemovedVersion()) >= Timings.TIME_TO_LEAVE_NANOS)) {
      ports.probe().count("session_outlived_its_seat");
      throw new Refusal(
          ErrorCode.SESSION_EXPIRED,
          "cluster " + seat.getCluster() + " was retired after session " + session + " was opened");
    }
  }

  private boolean foreign(long session) {
    return LiveSessions.isForeign(session, group.configuration(), controller.clusterId());
  }

  private @Nullable Seat seatOf(long session) {
    Configuration configuration = group.configuration();
    int id = Ids.seatOf(session);
    return id >= 1 && id <= configuration.getSeatsCount() ? configuration.getSeats(id - 1) : null;
  }

  private static Refusal expired(long session) {
    return new Refusal(
        ErrorCode.SESSION_EXPIRED,
        "session " + session + " has ended, or is not this cluster's; open a new one");
  }

  private Refusal isolated() {
    String doubt = group.doubtAboutDisks();
    return new Refusal(
        ErrorCode.UNAVAILABLE,
        doubt != null
            ? "this host gives no lease, as " + doubt
            : "this host gives no lease until its cluster is in touch with the others");
  }

  private Refusal tooManySessions(SessionCommand.OpenOrBuilder open) {
    String full =
        table.isAtCap(open)
            ? "this certificate's name has its limit of " + open.getCap()
            : "the cluster has its limit of " + SessionShares.USUAL;
    return new Refusal(ErrorCode.OVERLOADED, full + " sessions; close some", 1_000);
  }

  private static Refusal leaderless() {
    return new Refusal(ErrorCode.UNAVAILABLE, "the cluster's controller has no leader just now");
  }
}
