package io.tenure.core.config;

import io.tenure.core.controller.Roster;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.wire.PastStandingReply;
import io.tenure.core.wire.PastStandingRequest;
import java.util.List;

/**
 * Tells a process that has had no standing since it started when its cluster's last one ends, or
 * ended. Owners may save until the isolation limit after that, which no disk can say, as no clock
 * counts across a restart.
 *
 * <p>The age is counted back from when the question left, so a slow answer only shortens the time.
 */
final class PastStanding {
  private static final int ASKED_AT_ONCE = 3;

  private final Parts parts;
  private final Roster roster;
  private final SeatLeases standing;
  private long asked;

  PastStanding(Parts parts, Roster roster, SeatLeases standing) {
    this.parts = parts;
    this.roster = roster;
    this.standing = standing;
    parts
        .messenger()
        .serve(PastStandingRequest.class, Messenger.Scope.CLUSTER, (_, _) -> Async.of(answer()));
  }

  /** Asks the next few hosts, unless this one knows already. */
  void learn() {
    if (standing.latest().seat() != 0
        || !everJoined()
        || !parts.controller().clusterRuns(Release.V0_3_1)) {
      return;
    }
    List<Roster.Host> others =
        roster.hosts().stream()
            .filter(host -> host.up() && !host.peer().equals(parts.ports().self()))
            .toList();
    for (int i = 0; i < Math.min(ASKED_AT_ONCE, others.size()); i++) {
      long sent = parts.nowNanos();
      parts
          .messenger()
          .call(
              others.get(Math.floorMod(asked++, others.size())).peer().address(),
              PastStandingRequest.getDefaultInstance(),
              PastStandingReply.class,
              parts.renewalNanos())
          .whenDone(
              reply -> {
                if (reply.getSeat() != 0) {
                  standing.extend(reply.getSeat(), sent - reply.getOverForNanos());
                }
              },
              askedAgainAtTheNextRenewal -> {});
    }
  }

  private boolean everJoined() {
    return parts.held().get().getSeatsList().stream()
        .anyMatch(seat -> seat.getClusterId() == parts.clusterId());
  }

  private PastStandingReply answer() {
    SeatLease latest = standing.latest();
    return PastStandingReply.newBuilder()
        .setSeat(latest.seat())
        .setOverForNanos(latest.overForNanos(parts.nowNanos()))
        .build();
  }
}
