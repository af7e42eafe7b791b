package io.tenure.core.config;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.gossip.Contacts;
import io.tenure.core.port.Address;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.HostLeaseReply;
import io.tenure.core.wire.HostLeaseRequest;
import io.tenure.protocol.wire.ErrorCode;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks answers such as "not joined" and "no such class", which no client repeats. A host that is
 * blank, restarted or cut off would give them out of ignorance. The lease in hand proves nothing,
 * since it may be seconds old, so the leader is asked for one after the question came. A joined
 * cluster may be behind as a whole, so there the other clusters are asked too.
 */
final class Denials {
  private static final long ASK_NANOS = SECONDS.toNanos(1);

  private final Parts parts;
  private final Contacts contacts;
  private final HostLease lease;
  private final GroupSurveyor surveyor;
  private boolean asking;

  /** Shared by the questions that came while the leader was being asked about earlier ones. */
  private @Nullable Async<Long> next;

  Denials(Parts parts, Contacts contacts, HostLease lease, GroupSurveyor surveyor) {
    this.surveyor = surveyor;
    this.parts = parts;
    this.contacts = contacts;
    this.lease = lease;
  }

  void confirm(Refusal refusal, Consumer<Refusal> send) {
    if (refusal.restsOn().isEmpty()) {
      send.accept(refusal);
      return;
    }
    latest()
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

  /** The later of this host's version and the one that its controller has after this call. */
  private Async<Long> latest() {
    Async<Long> shared = next == null ? new Async<>() : next;
    next = shared;
    askIfDue();
    return shared;
  }

  private void askIfDue() {
    Async<Long> waiting = next;
    if (asking || waiting == null) {
      return;
    }
    next = null;
    asking = true;
    ask().then(this::confirmWithGroup).forwardTo(waiting);
    waiting.always(
        () -> {
          asking = false;
          askIfDue();
        });
  }

  private Async<Long> confirmWithGroup(long version) {
    if (lease.seat() == null) {
      return Async.of(version);
    }
    return surveyor
        .holdsLatest()
        .map(
            latest -> {
              if (!latest) {
                throw new Refusal(ErrorCode.UNAVAILABLE, "there may be a later version");
              }
              return Math.max(version, parts.held().version());
            });
  }

  private Async<Long> ask() {
    Address leader = parts.controller().leader();
    if (leader == null) {
      return Async.refused(new Refusal(ErrorCode.UNAVAILABLE, "there is no leader"));
    }
    var request =
        HostLeaseRequest.newBuilder()
            .setVersion(parts.held().version())
            .setOutlookRevision(contacts.outlookRevision())
            .build();
    return parts
        .messenger()
        .call(leader, request, HostLeaseReply.class, ASK_NANOS)
        .map(reply -> Math.max(reply.getNeedsVersion(), parts.held().version()));
  }
}
