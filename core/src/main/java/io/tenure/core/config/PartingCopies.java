package io.tenure.core.config;

import io.tenure.core.config.change.Parting;
import io.tenure.core.config.change.Seats;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.HostLeaseReply;
import io.tenure.core.wire.PartingReply;
import io.tenure.core.wire.PartingRequest;
import io.tenure.core.wire.Seat;
import java.util.List;

/**
 * Lets a {@link Parting} outlast a restart of every host of the retired cluster. The leaders of the
 * clusters that stayed keep asking what is left of it, and tell it back.
 *
 * <p>As in {@link PastStanding}, a copy is counted from when the question left. So it ends no later
 * than the lease itself, which is all that an heir relies on.
 */
final class PartingCopies {
  private final Parts parts;
  private final HostLease hostLease;
  private final OwnersLeases kept = new OwnersLeases();

  PartingCopies(Parts parts, HostLease hostLease) {
    this.parts = parts;
    this.hostLease = hostLease;
  }

  /** On the leader of another cluster than the seat's. */
  void keep(Seat seat) {
    long sent = parts.nowNanos();
    ask(seat, seat).whenDone(copy -> kept.adopt(copy, sent), askedAgainAtTheNextTick -> {});
  }

  /** On the seat's own leader. As many clusters must answer as for a renewal. */
  Async<Done> recall(Configuration configuration, Seat seat) {
    List<Seat> stayed = Seats.joinedIn(configuration, seat.getRemovedVersion());
    long sent = parts.nowNanos();
    return Async.first(
            PartingLeases.half(stayed), stayed.stream().map(each -> ask(each, seat)).toList())
        .map(
            enough -> {
              enough.forEach(copy -> hostLease.owners().adopt(copy, sent));
              return Done.DONE;
            });
  }

  /** Adds what this host knows to be left for the seat's owners, if anything is. */
  void tell(int seat, PartingReply.Builder reply) {
    long now = parts.nowNanos();
    if (hostLease.owningLeftNanos(seat) > 0) {
      reply.setKnown(hostLease.owners().passOn(seat, hostLease.owningLeftNanos(seat), now));
    } else if (kept.parting().leftNanos(seat, now) > 0
        && Parting.goesOn(parts.held().get(), seat)) {
      reply.setKnown(kept.passOn(seat, kept.parting().leftNanos(seat, now), now));
    }
  }

  private Async<HostLeaseReply.Parting> ask(Seat asked, Seat about) {
    var request = PartingRequest.newBuilder().setTo(asked.getClusterId()).setSeat(about.getId());
    return parts
        .calls()
        .renew(asked.getClusterId(), request.build(), PartingReply.class)
        .require(PartingReply::hasKnown, () -> Round.objection(asked, "knows of no lease"))
        .map(PartingReply::getKnown);
  }
}
