package io.tenure.core.config;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.core.config.change.Parting;
import io.tenure.core.config.change.Seats;
import io.tenure.core.port.Address;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.HostLeaseReply;
import io.tenure.core.wire.HostLeaseRequest;
import io.tenure.core.wire.LeaseTerms;
import io.tenure.core.wire.Seat;
import io.tenure.core.work.Timings;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * This host's lease from its controller, and the standing that came with it. Neither is dropped
 * when the configuration changes, which is why a change interrupts no cluster that stays.
 *
 * <p>A lease counts from when its request left, and so does the time to the next request. Any
 * answer is taken, however late.
 */
final class HostLease {
  private static final Logger LOG = LoggerFactory.getLogger(HostLease.class);
  private static final long FIRST_RETRY_NANOS = MILLISECONDS.toNanos(100);

  private final Parts parts;
  private final VersionAcceptor acceptor;
  private final GatheredLeases gathered;
  private final long leaseNanos;
  private final long periodNanos;
  private final LeaseDelay delay = new LeaseDelay();
  private final SeatLeases standing = new SeatLeases();
  private final OwnersLeases owners = new OwnersLeases();

  private final Set<Integer> partedSeats = new HashSet<>();
  private final PastStanding pastStanding;
  private final DiskConfirmation disks;
  private Scheduler.@Nullable Timer next;
  private @Nullable Seat seat;
  private long seatedFor;

  private boolean wasActive;

  /** Whether the last answer gave all that was asked, and nothing has changed since. */
  private boolean wentWell;

  private long askedNanos;
  private long answeredNanos;
  private long retryNanos;
  private long endNanos;
  private Runnable listener = () -> {};

  HostLease(Parts parts, VersionAcceptor acceptor, Rollbacks rollbacks, GatheredLeases gathered) {
    this.gathered = gathered;
    this.parts = parts;
    this.acceptor = acceptor;
    disks = new DiskConfirmation(parts);
    pastStanding =
        new PastStanding(
            parts, rollbacks, owners, partedSeats::contains, disks, () -> listener.run());
    leaseNanos = parts.settings().hostLease().toNanos();
    periodNanos = leaseNanos / Timings.RENEWALS_PER_LEASE;
    endNanos = parts.nowNanos();
    parts.held().onChange(this::start);
    parts.controller().onLeadership(() -> parts.scheduler().soon(this::renewAtOnce));
  }

  /** Also the answer to a new configuration, which the leader should hear of at once. */
  void start() {
    findSeat();
    requireSameTerms();
    renewAtOnce();
  }

  private void renewAtOnce() {
    wentWell = false;
    retryNanos = FIRST_RETRY_NANOS;
    renew();
  }

  @Nullable Seat seat() {
    if (seatedFor != parts.clusterId()) {
      findSeat();
    }
    return seat;
  }

  boolean active() {
    return deadlines().active(seat(), parts.nowNanos());
  }

  boolean isHeld() {
    return endNanos - parts.nowNanos() > 0;
  }

  DiskConfirmation disks() {
    return disks;
  }

  boolean vouchesForDisks() {
    return disks.doubt() == null;
  }

  long standingLeftNanos(int seat) {
    return standing.leftNanos(seat, parts.nowNanos());
  }

  long owningLeftNanos(int seat) {
    return owners.leftNanos(seat, parts.nowNanos());
  }

  OwnersLeases owners() {
    return owners;
  }

  boolean hasParted(int seat) {
    return partedSeats.contains(seat);
  }

  /** Until the time after which an heir waits no longer, whatever it has heard. */
  long longestPartingNanos(int seat) {
    Configuration held = parts.held().get();
    if (seat == 0 || seat > held.getSeatsCount()) {
      return 0;
    }
    Duration extra = Parting.extraTime(Seats.byId(held, seat), parts.settings());
    return owners.standing().leftNanos(seat, extra.toNanos(), parts.nowNanos());
  }

  long savingLeftNanos() {
    if (!vouchesForDisks()) {
      return 0;
    }
    long limitNanos = parts.settings().isolationLimit().toNanos();
    return owners.standing().leftNanos(owners.standing().latest(), limitNanos, parts.nowNanos());
  }

  /** Told when the {@link #deadlines} may have moved. */
  void onRenewal(Runnable listener) {
    this.listener = listener;
  }

  LeaseDeadlines deadlines() {
    long now = parts.nowNanos();
    // A host that is cut from its controller may be declared lost, and its shards given up. It does
    // not see sessions end, so it stops by itself once those that it knew to be live could all
    // have.
    long sessionsLeft = endNanos + parts.settings().sessionTtl().toNanos() - now;
    return new LeaseDeadlines(
        endNanos,
        standing.latest(),
        now + standingLeftNanos(standing.latest()),
        now + Math.min(savingLeftNanos(), sessionsLeft),
        disks.doubt(),
        Set.copyOf(partedSeats));
  }

  /** Others would outwait this host by the wrong lease, so it must not go on as a member. */
  private void requireSameTerms() {
    LeaseTerms own = LeaseSettings.of(parts.settings());
    LeaseTerms groups = parts.held().get().getLeases();
    if (seat != null && !own.equals(groups)) {
      throw new Refusal(ErrorCode.INVALID, LeaseSettings.mismatch("this host", own, groups));
    }
  }

  private void findSeat() {
    seatedFor = parts.clusterId();
    seat = Seats.of(parts.held().get(), seatedFor);
  }

  private void renew() {
    long sent = parts.nowNanos();
    // While answers keep coming, the requests that are still open are only on their way.
    wentWell &=
        answeredNanos - askedNanos >= 0
            || sent - answeredNanos < parts.messenger().allowanceNanos() / 2;
    askedNanos = sent;
    // Asking a slow leader again would only slow it more.
    long waitNanos = Math.min(retryNanos + parts.controller().graceNanos(), periodNanos / 2);
    schedule(Math.min(waitNanos + delay.allowanceNanos(), gapNanos()));
    retryNanos = Math.min(retryNanos * 3 / 2, periodNanos / 2);
    logChange();
    Address leader = parts.controller().leader();
    if (leader == null) {
      return;
    }
    if (parts.controller().leading() && !vouchesForDisks()) {
      // Its own lease waits for a verdict, which voters of 0.4.1 can help only this way.
      pastStanding.learn();
    }
    HostLeaseRequest request = request();
    Async<HostLeaseReply> answer = wentWell ? gathered.ask(request) : null;
    if (answer == null) {
      answer = parts.messenger().call(leader, request, HostLeaseReply.class, leaseNanos);
    }
    answer.whenDone(reply -> answered(reply, sent, request.getVersion()), retriedAnyway -> {});
  }

  HostLeaseRequest request() {
    return HostLeaseRequest.newBuilder()
        .setVersion(parts.held().version())
        .setOutlookRevision(parts.contacts().outlookRevision())
        .build();
  }

  private void answered(HostLeaseReply reply, long sentNanos, long version) {
    answeredNanos = parts.nowNanos();
    delay.add(answeredNanos - sentNanos);
    parts.messenger().allowDelay(delay.allowanceNanos());
    if (reply.hasOutlook()) {
      parts.contacts().adopt(reply.getOutlook());
    }
    if (reply.getNeedsVersion() != 0) {
      wentWell = false;
      acceptor.catchUp(reply.getNeedsVersion());
      return;
    }
    if (reply.getStandingLeftNanos() > 0) {
      long end = sentNanos + reply.getStandingLeftNanos();
      standing.extend(reply.getSeat(), end);
      owners.standing().extend(reply.getSeat(), end);
    }
    reply.getPartingsList().forEach(given -> owners.adopt(given, sentNanos));
    partedSeats.addAll(reply.getPartedSeatsList());
    if (sentNanos + leaseNanos - endNanos > 0) {
      endNanos = sentNanos + leaseNanos;
    }
    disks.leaderAnswered(reply, sentNanos);
    listener.run();
    pastStanding.learn();
    logChange();
    wentWell =
        version == parts.held().version()
            && (active() || (seat() == null && !disks.clusterWaits()));
    if (wentWell) {
      retryNanos = FIRST_RETRY_NANOS * 2;
      // The leader's word on when to ask is out of date once another request has left. It is
      // bounded, since a leader may have been started with a longer lease.
      long sooner =
          sentNanos == askedNanos ? Math.min(reply.getSoonerNanos(), periodNanos * 3 / 4) : 0;
      schedule(Math.max(0, askedNanos + gapNanos() - sooner - answeredNanos));
    }
  }

  /** Between requests: shorter than usual if an answer leaves too little of its lease for two. */
  private long gapNanos() {
    return delay.allowanceNanos() == 0
        ? periodNanos
        : Math.clamp((leaseNanos - delay.longestNanos()) / 2, periodNanos / 2, periodNanos);
  }

  private void schedule(long delayNanos) {
    if (next != null) {
      next.cancel();
    }
    next = parts.scheduler().after(delayNanos, this::renew);
  }

  private void logChange() {
    if (wasActive == active()) {
      return;
    }
    wasActive = !wasActive;
    if (wasActive) {
      LOG.info("active in configuration {}", parts.held().version());
    } else {
      parts.count("host_inactive");
      // Being retired was asked for, so it is no warning.
      LOG.atLevel(seat() == null ? Level.INFO : Level.WARN)
          .log("no longer active: {}", whyInactive());
    }
  }

  String whyInactive() {
    return deadlines().whyInactive(seat(), parts.nowNanos());
  }
}
