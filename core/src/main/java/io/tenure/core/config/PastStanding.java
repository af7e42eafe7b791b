package io.tenure.core.config;

import io.tenure.core.config.change.Parting;
import io.tenure.core.config.change.Seats;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.wire.PastStandingReply;
import io.tenure.core.wire.PastStandingRequest;
import io.tenure.core.wire.Seat;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * Tells a process that has had no standing since it started when its cluster's last one ends, or
 * ended. Owners may save until the isolation limit after that, which no disk can say, as no clock
 * counts across a restart.
 *
 * <p>It learns what is left of a {@link Parting} in the same way. A leader renews only one that it
 * knows to be running, so one that had restarted would otherwise let it end.
 *
 * <p>The age is counted back from when the question left, so a slow answer only shortens the time.
 */
final class PastStanding {
  private static final int ASKED_AT_ONCE = 3;

  private final Parts parts;
  private final Rollbacks rollbacks;
  private final SeatLeases standing;
  private final SeatLeases parting;
  private final IntPredicate hasParted;
  private final Runnable learned;
  private final DiskConfirmation disks;
  private long asked;

  PastStanding(
      Parts parts,
      Rollbacks rollbacks,
      OwnersLeases owners,
      IntPredicate hasParted,
      DiskConfirmation disks,
      Runnable learned) {
    this.disks = disks;
    this.learned = learned;
    this.parts = parts;
    this.rollbacks = rollbacks;
    standing = owners.standing();
    parting = owners.parting();
    this.hasParted = hasParted;
    parts
        .messenger()
        .serve(
            PastStandingRequest.class,
            Messenger.Scope.CLUSTER,
            (_, request) -> Async.of(answer(request)));
  }

  /** Asks the next few hosts for whatever this one may have missed. */
  void learn() {
    if ((standing.latest() == 0 || !disks.cameWithLastLease())
        && Seats.everJoined(parts.held().get(), parts.clusterId())) {
      // Any host can say when the standing ended, but only a voter that it still counts.
      ask(
          PastStandingRequest.getDefaultInstance(),
          name -> standing.latest() == 0 || parts.roster().voters().contains(name));
    }
    for (Seat seat : Parting.unfinished(parts.held().get())) {
      if (seat.getClusterId() == parts.clusterId() && mayHaveMissedParting(seat.getId())) {
        ask(PastStandingRequest.newBuilder().setSeat(seat.getId()).build(), _ -> true);
      }
    }
  }

  private boolean mayHaveMissedParting(int seat) {
    return parting.leftNanos(seat, parts.nowNanos()) == 0 && !hasParted.test(seat);
  }

  private void ask(PastStandingRequest request, Predicate<String> mayKnow) {
    List<Roster.Host> others =
        parts.roster().hosts().stream()
            .filter(host -> host.up() && !host.peer().equals(parts.ports().self()))
            .filter(host -> mayKnow.test(host.peer().name()))
            .toList();
    for (int i = 0; i < Math.min(ASKED_AT_ONCE, others.size()); i++) {
      long sent = parts.nowNanos();
      parts
          .messenger()
          .call(
              others.get(Math.floorMod(asked++, others.size())).peer().address(),
              request,
              PastStandingReply.class,
              parts.renewalNanos())
          .whenDone(reply -> adopt(reply, sent), askedAgainAtTheNextRenewal -> {});
    }
  }

  private void adopt(PastStandingReply reply, long sentNanos) {
    // A host that ran on may have seen a later log than the voters have.
    if (reply.getSeat() != 0 && !rollbacks.isBehind(reply.getEra(), reply.getPosition())) {
      standing.extend(reply.getSeat(), sentNanos - reply.getOverForNanos());
      parting.extend(reply.getSeat(), sentNanos + reply.getPartingLeftNanos());
      if (!reply.getUnsure()) {
        disks.confirm(sentNanos);
      }
      learned.run();
    }
  }

  private PastStandingReply answer(PastStandingRequest request) {
    int seat = request.getSeat() == 0 ? standing.latest() : request.getSeat();
    long now = parts.nowNanos();
    boolean vouches =
        !parts.controller().clusterRuns(Release.V0_5)
            && parts.controller().electorate().hearsLeader()
            && disks.doubt() == null;
    return PastStandingReply.newBuilder()
        .setSeat(standing.seats().contains(seat) ? seat : 0)
        .setUnsure(!vouches)
        .setEra(parts.controller().era())
        .setPosition(rollbacks.position())
        .setOverForNanos(standing.overForNanos(seat, now))
        .setPartingLeftNanos(parting.leftNanos(seat, now))
        .build();
  }
}
