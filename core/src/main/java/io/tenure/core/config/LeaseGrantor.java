package io.tenure.core.config;

import io.tenure.core.Settings;
import io.tenure.core.controller.Roster;
import io.tenure.core.gossip.Envoy;
import io.tenure.core.port.Peer;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.HostLeaseReplies;
import io.tenure.core.wire.HostLeaseReply;
import io.tenure.core.wire.HostLeaseRequest;
import io.tenure.core.wire.HostLeaseRequests;
import io.tenure.core.work.Timings;
import io.tenure.protocol.wire.ErrorCode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The leader's side of host leases. It renews only a host that has the cluster's version, and so
 * knows which hosts may be active with an earlier one. It goes by the leases it gave, not by the
 * roster, since a process that the roster has replaced may still be running.
 */
final class LeaseGrantor {
  /** More would hold up the leader's own calls while it answers them. */
  private static final int HOSTS_ASKING_TOGETHER = 32;

  private record Given(long version, long atNanos) {}

  private final Parts parts;
  private final VersionAcceptor acceptor;
  private final SeatLeases standing;
  private final PartingLeases partings;
  private final LapsedStanding lapsed;
  private final Envoy envoy;
  private final ColdStart coldStart;
  private final Map<Peer, Given> given = new LinkedHashMap<>();

  LeaseGrantor(
      Parts parts,
      VersionAcceptor acceptor,
      SeatLeases standing,
      PartingLeases partings,
      LapsedStanding lapsed,
      Envoy envoy,
      ColdStart coldStart) {
    this.coldStart = coldStart;
    this.parts = parts;
    this.acceptor = acceptor;
    this.standing = standing;
    this.partings = partings;
    this.lapsed = lapsed;
    this.envoy = envoy;
    parts
        .messenger()
        .serve(
            HostLeaseRequest.class,
            Messenger.Scope.CLUSTER,
            (from, request) -> confirm().map(confirmed -> renew(from, request, from)));
  }

  /** Whether leases from an earlier leader, of which this one knows nothing, may still run. */
  boolean isNew() {
    return parts.nowNanos() - coldStart.leadingSinceNanos() < outwaitNanos() || !coldStart.isOpen();
  }

  /** The hosts with a lease from this leader that have not shown it the version. */
  List<String> lagging(long version) {
    forgetExpired();
    return given.entrySet().stream()
        .filter(lease -> lease.getValue().version() < version)
        .map(lease -> lease.getKey().name())
        .sorted()
        .toList();
  }

  /** Whether the host's present process has a lease from this leader, and the version. */
  boolean upToDate(Peer host, long version) {
    Given lease = given.get(host);
    return lease != null && lease.version() >= version;
  }

  void forgetExpired() {
    long oldest = parts.nowNanos() - outwaitNanos();
    given.values().removeIf(lease -> lease.atNanos() - oldest < 0);
  }

  Async<HostLeaseReplies> renewAll(Peer relay, HostLeaseRequests batch) {
    return confirm()
        .map(
            _ -> {
              var all = HostLeaseReplies.newBuilder();
              for (HostLeaseRequests.One asked : batch.getRequestsList()) {
                Roster.Host host = parts.roster().host(asked.getName());
                var answer = all.addRepliesBuilder();
                // One that is down is sent no log, so it must reach the leader itself.
                if (host != null
                    && host.up()
                    && host.peer().incarnation() == asked.getIncarnation()) {
                  answer.setReply(renew(host.peer(), asked.getRequest(), relay));
                }
              }
              return all.build();
            });
  }

  private Async<?> confirm() {
    if (!parts.controller().leading()) {
      throw new Refusal(ErrorCode.UNAVAILABLE, parts.ports().self() + " is not the leader");
    }
    if (parts.ports().release().refuses(parts.controller().leastRelease())) {
      throw new Refusal(ErrorCode.UNAVAILABLE, "the cluster has yet to finish its upgrade");
    }
    return coldStart.settled().then(_ -> parts.controller().confirmLeadership());
  }

  private HostLeaseReply renew(Peer from, HostLeaseRequest request, Peer bearer) {
    Roster.Host host = parts.roster().host(from.name());
    if (host == null || host.peer().incarnation() != from.incarnation()) {
      throw new Refusal(ErrorCode.UNAVAILABLE, from + " is not on the roster");
    }
    var reply = HostLeaseReply.newBuilder().setDoubt(coldStart.doubt());
    if (request.getOutlookRevision() != envoy.outlookRevision()) {
      reply.setOutlook(envoy.outlookFor(from.name()));
    }
    long version = acceptor.configuration().getVersion();
    if (request.getVersion() < version) {
      parts.count("host_lease_needs_version");
      return reply.setNeedsVersion(version).build();
    }
    long now = parts.nowNanos();
    given.merge(
        host.peer(),
        new Given(request.getVersion(), now),
        (old, next) -> new Given(Math.max(old.version(), next.version()), now));
    return reply
        .addAllPartings(partings.won())
        .addAllPartedSeats(partings.parted())
        .addAllPartedSeats(lapsed.seats())
        .setSeat(standing.latest())
        .setStandingLeftNanos(coldStart.isOpen() ? standing.leftNanos(standing.latest(), now) : 0)
        .setSoonerNanos(soonerNanos(bearer, now))
        .build();
  }

  /**
   * Each renewal needs a round of Raft, but those that come together share one. So a host that is
   * past its slot is drawn back to it. None is ever told to ask later, which would shorten its
   * slack.
   */
  private long soonerNanos(Peer host, long now) {
    long period = parts.settings().hostLease().toNanos() / Timings.RENEWALS_PER_LEASE;
    int slots = Math.ceilDiv(given.size(), HOSTS_ASKING_TOGETHER);
    long slot = Math.floorMod(host.name().hashCode(), slots) * (period / slots);
    long late = Math.floorMod(now - coldStart.leadingSinceNanos() - slot, period);
    // Otherwise it is a little early, and asking again at once would double its rate.
    return late < period * 3 / 4 ? late : 0;
  }

  private long outwaitNanos() {
    return Settings.outwaitNanos(
        acceptor.configuration().hasLeases()
            ? LeaseSettings.hostLease(acceptor.configuration())
            : parts.settings().hostLease());
  }
}
