package io.tenure.core.config;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.core.config.change.Seats;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.StandingReply;
import io.tenure.core.wire.StandingRequest;
import io.tenure.core.wire.VoteState;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A cluster's lease on its version, from half of that version's clusters. A majority chose the next
 * version, and none of them grants once it has voted, so all standing for a version ends within one
 * lease of the next being chosen.
 */
final class Standing {
  private static final Logger LOG = LoggerFactory.getLogger(Standing.class);
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(250);
  private static final int QUICK_RETRIES = 3;

  /** In place of a version, in a request that only reports a milestone. */
  private static final long NO_STANDING = 0;

  private static final StandingReply HAS_TWIN = StandingReply.newBuilder().setHasTwin(true).build();

  private final Parts parts;
  private final VersionAcceptor acceptor;
  private final Finisher finisher;
  private final Rollbacks rollbacks;
  private final ColdStart coldStart;
  private final SeatLease lease = new SeatLease();
  private long askedVersion;

  Standing(
      Parts parts,
      VersionAcceptor acceptor,
      Finisher finisher,
      OtherEras otherEras,
      Rollbacks rollbacks,
      ColdStart coldStart,
      SoleVoters soleVoters) {
    this.parts = parts;
    this.acceptor = acceptor;
    this.finisher = finisher;
    this.rollbacks = rollbacks;
    this.coldStart = coldStart;
    parts
        .calls()
        .serveAtLeader(
            StandingRequest.class,
            StandingReply.class,
            StandingRequest::getTo,
            (from, request) ->
                request.getCluster().isEmpty()
                    ? request.toBuilder().setCluster(from.cluster()).build()
                    : request,
            request -> {
              if (request.getVersion() != NO_STANDING) {
                otherEras.heard(request.getCluster(), request.getEra());
              }
              StandingReply remembered = rollbacks.note(request);
              return soleVoters
                  .admit(request)
                  .then(admitted -> admitted ? answer(request) : Async.of(HAS_TWIN))
                  .map(reply -> reply.toBuilder().mergeFrom(remembered).build());
            });
    parts.controller().onLeadership(() -> ask(QUICK_RETRIES));
    acceptor.onChange(
        () -> {
          if (acceptor.configuration().getVersion() > askedVersion) {
            ask(QUICK_RETRIES);
          }
        });
  }

  /** What this host has won as leader. It stays true when another takes over. */
  SeatLease lease() {
    return lease;
  }

  void renew() {
    ask(0);
    Configuration configuration = acceptor.configuration();
    boolean retired = parts.everJoined() && Seats.of(configuration, parts.clusterId()) == null;
    // A retired cluster needs no standing, but its owners still save, and its disks may be put
    // back.
    if (retired && parts.controller().leading()) {
      for (Seat seat : Seats.joined(configuration)) {
        var _ = rollbacks.report(seat, NO_STANDING);
      }
    }
  }

  private void ask(int retries) {
    Configuration configuration = acceptor.configuration();
    Seat own = Seats.of(configuration, parts.clusterId());
    if (own == null || !parts.controller().leading()) {
      return;
    }
    askedVersion = configuration.getVersion();
    long end = parts.nowNanos() + LeaseSettings.standing(configuration).toNanos();
    List<Async<StandingReply>> grants =
        Seats.joined(configuration).stream().map(seat -> ask(seat, askedVersion)).toList();
    coldStart
        .vouched(configuration, grants)
        .whenDone(
            enough -> lease.extend(own.getId(), end),
            tooFew -> {
              parts.count("standing_refused");
              if (tooFew.code() == ErrorCode.CONFLICT) {
                LOG.warn("no standing: {}", tooFew.reason());
              }
              if (retries > 0) {
                parts.scheduler().after(RETRY_NANOS, () -> ask(retries - 1));
              }
            });
  }

  private Async<StandingReply> ask(Seat seat, long version) {
    return rollbacks
        .report(seat, version)
        .map(
            reply -> {
              if (reply.getGranted() || reply.getGrantedMaybeByCopy()) {
                return reply;
              }
              if (reply.hasAccepted()) {
                finisher.heardOf(reply.getAccepted());
              }
              acceptor.catchUp(reply.getVersion());
              throw Round.objection(seat, "grants no standing");
            });
  }

  /** A cluster that is merely behind catches up first, so a new member need not ask twice. */
  private Async<StandingReply> answer(StandingRequest request) {
    return acceptor
        .reach(request.getVersion())
        .map(
            reached -> {
              VoteState state = acceptor.state();
              long version = state.getConfiguration().getVersion();
              var reply = StandingReply.newBuilder().setVersion(version);
              if (version == request.getVersion() && state.hasVote()) {
                return reply.setAccepted(state.getVote().getValue()).build();
              }
              boolean grants =
                  version == request.getVersion()
                      && !acceptor.abstains()
                      && coldStart.mayVouchFor(request.getCluster());
              return coldStart.mayBeCopy()
                  ? reply.setGrantedMaybeByCopy(grants).build()
                  : reply.setGranted(grants).build();
            });
  }
}
