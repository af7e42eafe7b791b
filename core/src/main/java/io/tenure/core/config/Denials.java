package io.tenure.core.config;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.port.Address;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.rpc.SharedRuns;
import io.tenure.core.wire.HostLeaseReply;
import io.tenure.protocol.wire.ErrorCode;
import java.util.function.Consumer;

/**
 * Checks answers such as "not joined" and "no such class", which no client repeats. A host that is
 * blank, restarted or cut off would give them out of ignorance. The lease in hand proves nothing,
 * since it may be seconds old, so the leader is asked for one after the question came. A joined
 * cluster may be behind as a whole, so there the other clusters are asked too.
 */
final class Denials {
  private static final long ASK_NANOS = SECONDS.toNanos(1);

  private final Parts parts;
  private final HostLease lease;
  private final GroupSurveyor surveyor;

  /** The later of this host's version and the one that its controller has after the question. */
  private final SharedRuns<Long> latest;

  Denials(Parts parts, HostLease lease, GroupSurveyor surveyor) {
    this.surveyor = surveyor;
    this.parts = parts;
    this.lease = lease;
    latest = new SharedRuns<>(parts.scheduler(), () -> 0, () -> ask().then(this::confirmWithGroup));
  }

  void confirm(Refusal refusal, Consumer<Refusal> send) {
    if (refusal.restsOn().isEmpty()) {
      send.accept(refusal);
      return;
    }
    latest
        .join()
        .whenDone(
            version -> send.accept(stands(refusal, version) ? refusal : unsure(refusal)),
            silence -> send.accept(unsure(refusal)));
  }

  /** A joined cluster without standing may have missed a version as a whole. */
  private boolean stands(Refusal refusal, long latest) {
    return refusal.restsOn().orElseThrow() == latest && (lease.seat() == null || lease.active());
  }

  private Refusal unsure(Refusal refusal) {
    parts.count("denial_unconfirmed");
    return new Refusal(
        ErrorCode.UNAVAILABLE,
        "%s cannot tell whether configuration %d is the latest; try again, or at another host"
            .formatted(parts.ports().self(), refusal.restsOn().orElseThrow()),
        200);
  }

  private Async<Long> confirmWithGroup(long version) {
    if (lease.seat() == null) {
      return Async.of(version);
    }
    return surveyor
        .holdsLatest()
        .require(
            sure -> sure, () -> new Refusal(ErrorCode.UNAVAILABLE, "there may be a later version"))
        .map(_ -> Math.max(version, parts.held().version()));
  }

  private Async<Long> ask() {
    Address leader = parts.controller().leader();
    if (leader == null) {
      return Async.refused(new Refusal(ErrorCode.UNAVAILABLE, "there is no leader"));
    }
    return parts
        .messenger()
        .call(leader, lease.request(), HostLeaseReply.class, ASK_NANOS)
        .map(reply -> Math.max(reply.getNeedsVersion(), parts.held().version()));
  }
}
