package io.tenure.core.config;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.core.config.change.Seats;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.StandingReply;
import io.tenure.core.wire.StandingRequest;
import io.tenure.core.wire.VoteState;
import java.util.List;

/**
 * A cluster's lease on its version, from half of that version's clusters. A majority chose the next
 * version, and none of them grants once it has voted, so all standing for a version ends within one
 * lease of the next being chosen.
 */
final class Standing {
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(250);
  private static final int QUICK_RETRIES = 3;

  /** In place of a version, in a request that only reports a milestone. */
  static final long NO_STANDING = 0;

  private static final StandingReply HAS_TWIN = StandingReply.newBuilder().setHasTwin(true).build();

  private final Parts parts;
  private final VersionAcceptor acceptor;
  private final Finisher finisher;
  private final Rollbacks rollbacks;
  private final ColdStart coldStart;
  private final SeatLeases lease = new SeatLeases();
  private long askedVersion;

  Standing(
      Parts parts,
      VersionAcceptor acceptor,
      Finisher finisher,
      OtherEras otherEras,
      Rollbacks rollbacks,
      ColdStart coldStart) {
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
              return answer(request).map(reply -> reply.toBuilder().mergeFrom(remembered).build());
            });
    coldStart.onOpen(() -> ask(QUICK_RETRIES));
    acceptor.onChange(
        () -> {
          if (acceptor.configuration().getVersion() > askedVersion) {
            ask(QUICK_RETRIES);
          }
        });
  }

  /** What this host has won as leader. It stays true when another takes over. */
  SeatLeases lease() {
    return lease;
  }

  void renew() {
    ask(0);
    Witnesses witnesses = Witnesses.of(parts);
    // No standing passes between these, but their disks may be put back all the same.
    if (coldStart.isOpen()
        && (witnesses.areSpares() || Seats.of(parts.held().get(), parts.clusterId()) == null)) {
      witnesses.names().keySet().stream()
          .filter(cluster -> !parts.gossip().isSwitchedOff(cluster))
          .forEach(cluster -> rollbacks.report(cluster, NO_STANDING));
    }
  }

  private void ask(int retries) {
    Configuration configuration = acceptor.configuration();
    Seat own = Seats.of(configuration, parts.clusterId());
    if (own == null || !coldStart.isOpen()) {
      return;
    }
    askedVersion = configuration.getVersion();
    long end = parts.nowNanos() + LeaseSettings.standing(configuration).toNanos();
    List<Async<StandingReply>> grants =
        Seats.joined(configuration).stream().map(seat -> ask(seat, askedVersion)).toList();
    Async.first((grants.size() + 1) / 2, grants)
        .whenDone(
            enough -> lease.extend(own.getId(), end),
            tooFew -> {
              parts.count("standing_refused");
              if (retries > 0) {
                parts.scheduler().after(RETRY_NANOS, () -> ask(retries - 1));
              }
            });
  }

  private Async<StandingReply> ask(Seat seat, long version) {
    return rollbacks
        .report(seat.getClusterId(), version)
        .map(
            reply -> {
              if (reply.getGranted()) {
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
    if (request.getInquiry()) {
      boolean vouches = coldStart.isOpen() && rollbacks.canVouchFor(request);
      return Async.of(StandingReply.newBuilder().setVouches(vouches).build());
    }
    if (rollbacks.hasTwin(request)) {
      return Async.of(HAS_TWIN);
    }
    return coldStart
        .settled()
        .then(_ -> acceptor.reach(request.getVersion()))
        .map(
            reached -> {
              VoteState state = acceptor.state();
              long version = state.getConfiguration().getVersion();
              var reply = StandingReply.newBuilder().setVersion(version);
              if (version == request.getVersion() && state.hasVote()) {
                return reply.setAccepted(state.getVote().getValue()).build();
              }
              return reply
                  .setGranted(
                      version == request.getVersion() && !acceptor.abstains() && coldStart.isOpen())
                  .build();
            });
  }
}
