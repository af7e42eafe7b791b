package io.tenure.core.config;

import io.tenure.core.Settings;
import io.tenure.core.config.change.Parting;
import io.tenure.core.config.change.Seats;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.HostLeaseReply;
import io.tenure.core.wire.PartingReply;
import io.tenure.core.wire.PartingRequest;
import io.tenure.core.wire.Seat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The leaders' side of a {@link Parting}. The retired cluster has its owners' standing renewed by
 * half of the clusters that stayed, and never once it has run out. So if more than half have given
 * none for a whole lease, it is over for good, and nobody need wait for the rest of the minute.
 */
final class PartingLeases {
  private final Parts parts;
  private final VersionAcceptor acceptor;
  private final HostLease hostLease;
  private final ColdStart coldStart;
  private final PartingCopies copies;
  private final SeatLeases won = new SeatLeases();
  private final Map<Integer, Long> grantedAtNanos = new HashMap<>();
  private final Set<Integer> parted = new TreeSet<>();

  PartingLeases(Parts parts, VersionAcceptor acceptor, HostLease hostLease, ColdStart coldStart) {
    this.parts = parts;
    this.acceptor = acceptor;
    this.hostLease = hostLease;
    this.coldStart = coldStart;
    copies = new PartingCopies(parts, hostLease);
    parts.controller().onLeadership(this::tickSoon);
    parts.held().onChange(this::tickSoon);
    parts
        .calls()
        .serveAtLeader(
            PartingRequest.class,
            PartingReply.class,
            PartingRequest::getTo,
            request -> coldStart.checked().then(_ -> answer(request)));
  }

  /** What this host has won as the leader of a retired cluster, and has not run out. */
  List<HostLeaseReply.Parting> won() {
    long now = parts.nowNanos();
    return won.seats().stream()
        .filter(seat -> won.leftNanos(seat, now) > 0)
        .map(seat -> hostLease.owners().passOn(seat, won.leftNanos(seat, now), now))
        .toList();
  }

  /** The seats that have records to hand over, and whose parting this leader knows to be over. */
  Set<Integer> parted() {
    return parted;
  }

  /** On the leader, at each renewal of standing. */
  void tick() {
    Configuration configuration = parts.held().get();
    List<Seat> seats = Parting.unfinished(configuration);
    parted.retainAll(seats.stream().map(Seat::getId).collect(Collectors.toSet()));
    for (Seat seat : seats) {
      if (seat.getClusterId() == parts.clusterId()) {
        renew(configuration, seat);
      }
      if (!parted.contains(seat.getId())) {
        copy(configuration, seat);
        findOutIfOver(configuration, seat);
      }
    }
  }

  private void tickSoon() {
    if (parts.controller().leading() && !Parting.unfinished(parts.held().get()).isEmpty()) {
      parts.scheduler().soon(this::tick);
    }
  }

  private void copy(Configuration configuration, Seat seat) {
    if (seat.getClusterId() != parts.clusterId()) {
      copies.keep(seat);
    } else if (hostLease.owningLeftNanos(seat.getId()) == 0) {
      coldStart
          .checked()
          .then(_ -> copies.recall(configuration, seat))
          .whenDone(_ -> renew(configuration, seat), askedAgainAtTheNextTick -> {});
    }
  }

  private void renew(Configuration configuration, Seat seat) {
    int id = seat.getId();
    long leftNanos = Math.min(standing().toNanos(), hostLease.longestPartingNanos(id));
    if (leftNanos == 0 || hostLease.owningLeftNanos(id) == 0 || acceptor.abstains()) {
      return;
    }
    long end = parts.nowNanos() + leftNanos;
    var request = PartingRequest.newBuilder().setRenew(true);
    List<Async<PartingReply>> grants = ask(configuration, seat, request, PartingReply::getGranted);
    Async.first(half(grants), grants)
        .whenDone(
            enough -> {
              if (hostLease.owningLeftNanos(id) > 0) {
                won.extend(id, end);
              }
            },
            askedAgainAtTheNextTick -> {});
  }

  private void findOutIfOver(Configuration configuration, Seat seat) {
    long outwaitNanos = Settings.outwaitNanos(standing());
    long pastStanding = parts.held().heldForNanos(seat.getRemovedVersion()) - outwaitNanos;
    if (pastStanding >= Settings.outwaitNanos(Parting.extraTime(seat, parts.settings()))) {
      parted.add(seat.getId());
    } else if (pastStanding >= 0) {
      askIfQuiet(configuration, seat, true);
    }
  }

  /**
   * @param onTick whether to ask again once an answer would do, if that is before the next tick
   */
  private void askIfQuiet(Configuration configuration, Seat seat, boolean onTick) {
    long sent = parts.nowNanos();
    // Each answers at its own time, and all must have been quiet for a lease before this one.
    Predicate<PartingReply> quiet =
        reply -> {
          long enough = Settings.outwaitNanos(standing().plusNanos(parts.nowNanos() - sent));
          long lacking = enough - reply.getQuietNanos();
          if (onTick && lacking > 0 && lacking < parts.renewalNanos()) {
            parts.scheduler().after(lacking, () -> askIfQuiet(configuration, seat, false));
          }
          return lacking <= 0;
        };
    List<Async<PartingReply>> answers =
        ask(configuration, seat, PartingRequest.newBuilder(), quiet);
    Async.first(answers.size() - half(answers) + 1, answers)
        .whenDone(
            enough -> {
              parts.count("parting_ended_early");
              parted.add(seat.getId());
            },
            askedAgainAtTheNextTick -> {});
  }

  private List<Async<PartingReply>> ask(
      Configuration configuration,
      Seat seat,
      PartingRequest.Builder request,
      Predicate<PartingReply> counts) {
    request.setSeat(seat.getId());
    var answers = new ArrayList<Async<PartingReply>>();
    for (Seat stayed : Seats.joinedIn(configuration, seat.getRemovedVersion())) {
      long to = stayed.getClusterId();
      Async<PartingReply> reply =
          parts.calls().renew(to, request.setTo(to).build(), PartingReply.class);
      answers.add(reply.require(counts, () -> Round.objection(stayed, "does not agree")));
    }
    return answers;
  }

  /** An earlier leader may have granted until this one was elected. */
  private Async<PartingReply> answer(PartingRequest request) {
    long now = parts.nowNanos();
    int seat = request.getSeat();
    boolean granted = request.getRenew() && Parting.goesOn(parts.held().get(), seat);
    if (granted) {
      grantedAtNanos.put(seat, now);
    }
    long since = coldStart.leadingSinceNanos();
    long quietNanos = Math.min(now - since, now - grantedAtNanos.getOrDefault(seat, since));
    var reply = PartingReply.newBuilder().setGranted(granted).setQuietNanos(quietNanos);
    copies.tell(seat, reply);
    return Async.of(reply.build());
  }

  private Duration standing() {
    return LeaseSettings.standing(parts.held().get());
  }

  static int half(List<?> clusters) {
    return (clusters.size() + 1) / 2;
  }
}
