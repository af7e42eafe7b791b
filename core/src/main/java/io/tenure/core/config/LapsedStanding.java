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
 *
 * <p>It is also over once any one leader has outwaited it. Each process counts that wait from its
 * own start, so one that has restarted would otherwise begin it again.
 */
final class LapsedStanding {
  private final Parts parts;
  private final VersionAcceptor acceptor;
  private final OtherEras askers;
  private final ColdStart coldStart;
  private final Set<Integer> seats = new TreeSet<>();

  LapsedStanding(Parts parts, VersionAcceptor acceptor, OtherEras askers, ColdStart coldStart) {
    this.parts = parts;
    this.acceptor = acceptor;
    this.askers = askers;
    this.coldStart = coldStart;
    parts.held().onChange(this::review);
    parts
        .calls()
        .serveAtLeader(
            SilenceRequest.class,
            SilenceReply.class,
            SilenceRequest::getTo,
            request -> coldStart.checked().then(_ -> answer(request)));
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
    for (Seat seat : leaving.stream().filter(this::isInQuestion).toList()) {
      if (hasOutwaited(seat.getRemovedVersion())) {
        seats.add(seat.getId());
      } else {
        ask(configuration, seat);
      }
    }
  }

  private boolean isInQuestion(Seat seat) {
    return !seats.contains(seat.getId())
        && !seat.getParting()
        && seat.getClusterId() != parts.clusterId();
  }

  /** Whether all standing for the versions before this one must be over. */
  private boolean hasOutwaited(long version) {
    return parts.held().heldForNanos(version) >= outwaitNanos();
  }

  private void ask(Configuration configuration, Seat retired) {
    List<Seat> grantors = Seats.joinedIn(configuration, retired.getRemovedVersion() - 1);
    // Standing for any but its last version came from other clusters.
    boolean silenceSuffices = hasOutwaited(retired.getRemovedVersion() - 1);
    Round.majority(grantors, grantor -> requireSilence(grantor, retired))
        .whenDone(
            _ -> {
              if (silenceSuffices) {
                parts.count("standing_found_lapsed");
                seats.add(retired.getId());
              }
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
              if (reply.getOutwaited()) {
                seats.add(retired.getId());
              }
              if (!reply.getSilent()) {
                throw Round.objection(grantor, "may have given it standing");
              }
              return reply;
            });
  }

  private Async<SilenceReply> answer(SilenceRequest request) {
    return acceptor
        .reach(request.getVersion())
        .map(
            _ ->
                SilenceReply.newBuilder()
                    .setSilent(isSilent(request))
                    .setOutwaited(hasOutwaited(request.getVersion()))
                    .build());
  }

  /** An earlier leader may have given standing, and so may the hosts that a rebuild has lost. */
  private boolean isSilent(SilenceRequest request) {
    Configuration configuration = acceptor.configuration();
    return configuration.getVersion() >= request.getVersion()
        && parts.controller().leading()
        && parts.nowNanos() - coldStart.leadingSinceNanos() >= outwaitNanos()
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
