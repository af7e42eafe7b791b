package io.tenure.core.config;

import io.tenure.core.Settings;
import io.tenure.core.config.change.Parting;
import io.tenure.core.config.change.Rebuilds;
import io.tenure.core.config.change.Seats;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.SilenceReply;
import io.tenure.core.wire.SilenceRequest;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds out that a cluster had no standing left when it was retired, so that its heir need not
 * outwait any. Standing takes half of the clusters. So it is over for good once more than half know
 * of the retirement, after which they give none, and have not been asked for a whole lease.
 */
final class LapsedStanding {
  private final Parts parts;
  private final VersionAcceptor acceptor;
  private final OtherEras askers;
  private final Set<Integer> seats = new TreeSet<>();
  private long leadingSinceNanos;

  LapsedStanding(Parts parts, VersionAcceptor acceptor, OtherEras askers) {
    this.parts = parts;
    this.acceptor = acceptor;
    this.askers = askers;
    leadingSinceNanos = parts.nowNanos();
    parts.controller().onLeadership(() -> leadingSinceNanos = parts.nowNanos());
    parts.held().onChange(this::review);
    parts
        .calls()
        .serveAtLeader(
            SilenceRequest.class, SilenceReply.class, SilenceRequest::getTo, this::answer);
  }

  /** The seats that have records to hand over, and of which this leader has found that. */
  Set<Integer> seats() {
    return seats;
  }

  void review() {
    if (!parts.controller().leading()) {
      return;
    }
    Configuration configuration = parts.held().get();
    List<Seat> leaving = Parting.handingOver(configuration);
    seats.retainAll(leaving.stream().map(Seat::getId).toList());
    leaving.stream()
        .filter(seat -> !seats.contains(seat.getId()) && isWorthAsking(seat))
        .forEach(seat -> ask(configuration, seat));
  }

  /** Standing for any but its last version came from other clusters, and so is just outwaited. */
  private boolean isWorthAsking(Seat seat) {
    return !seat.getParting()
        && seat.getClusterId() != parts.clusterId()
        && parts.held().heldForNanos(seat.getRemovedVersion()) < outwaitNanos()
        && parts.held().heldForNanos(seat.getRemovedVersion() - 1) >= outwaitNanos();
  }

  private void ask(Configuration configuration, Seat retired) {
    List<Seat> grantors = Seats.joinedIn(configuration, retired.getRemovedVersion() - 1);
    Round.majority(grantors, grantor -> requireSilence(grantor, retired))
        .whenDone(
            _ -> {
              parts.count("standing_found_lapsed");
              seats.add(retired.getId());
            },
            askedAgainAtTheNextTick -> {});
  }

  private Async<SilenceReply> requireSilence(Seat grantor, Seat retired) {
    var request =
        SilenceRequest.newBuilder()
            .setTo(grantor.getClusterId())
            .setSeat(retired.getId())
            .setVersion(retired.getRemovedVersion())
            .build();
    return parts
        .calls()
        .call(grantor.getClusterId(), request, SilenceReply.class)
        .map(
            reply -> {
              if (!reply.getSilent()) {
                throw Round.objection(grantor, "may have given it standing");
              }
              return reply;
            });
  }

  private Async<SilenceReply> answer(SilenceRequest request) {
    return acceptor
        .reach(request.getVersion())
        .map(_ -> SilenceReply.newBuilder().setSilent(isSilent(request)).build());
  }

  /** An earlier leader may have given standing, and so may the hosts that a rebuild has lost. */
  private boolean isSilent(SilenceRequest request) {
    Configuration configuration = acceptor.configuration();
    return configuration.getVersion() >= request.getVersion()
        && parts.controller().leading()
        && parts.nowNanos() - leadingSinceNanos >= outwaitNanos()
        && parts.controller().rebuild().pending() == null
        && Seats.joinedIn(configuration, request.getVersion() - 1).stream()
            .filter(own -> own.getClusterId() == parts.clusterId())
            .allMatch(own -> Rebuilds.of(configuration, own.getId()) == null)
        && !askers.heardLatelyFrom(Seats.byId(configuration, request.getSeat()).getCluster());
  }

  private long outwaitNanos() {
    return Settings.outwaitNanos(LeaseSettings.standing(parts.held().get()));
  }
}
