package io.tenure.core.config;

import io.tenure.core.controller.Batches;
import io.tenure.core.controller.Controller;
import io.tenure.core.controller.RelayGroups;
import io.tenure.core.port.Address;
import io.tenure.core.port.Peer;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.HostLeaseReplies;
import io.tenure.core.wire.HostLeaseReply;
import io.tenure.core.wire.HostLeaseRequest;
import io.tenure.core.wire.HostLeaseRequests;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * In a large cluster, takes a group's requests for host leases to the leader together, through its
 * relay. A lease counts from when its host asked, so the way that it takes cannot lengthen it. A
 * host that gets none asks the leader itself at its next try.
 */
final class GatheredLeases {

  /** The leader draws a group's hosts to one moment, so most of them ask within this. */
  private static final long REST_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The leader's side. */
  interface Grantor {
    Async<HostLeaseReplies> renewAll(Peer relay, HostLeaseRequests batch);
  }

  private final Parts parts;
  private final Batches<HostLeaseRequests.One, HostLeaseReplies.One> passing;

  GatheredLeases(Parts parts) {
    this.parts = parts;
    passing =
        new Batches<>(
            parts.scheduler(),
            () -> REST_NANOS,
            HostLeaseReplies.One.getDefaultInstance(),
            all ->
                call(
                    parts.controller().leader(),
                    HostLeaseRequests.newBuilder().addAllRequests(all).setPassedOn(true)));
  }

  void serve(Grantor grantor) {
    parts
        .messenger()
        .serve(
            HostLeaseRequests.class,
            Messenger.Scope.CLUSTER,
            (from, batch) -> batch.getPassedOn() ? grantor.renewAll(from, batch) : passOn(batch));
  }

  /** Null if no relay is worth asking. */
  @Nullable Async<HostLeaseReply> ask(HostLeaseRequest request) {
    Controller controller = parts.controller();
    if (!RelayGroups.areNeeded(controller) || controller.relays().isEmpty()) {
      return null;
    }
    Peer self = parts.ports().self();
    var batch = HostLeaseRequests.newBuilder();
    batch
        .addRequestsBuilder()
        .setName(self.name())
        .setIncarnation(self.incarnation())
        .setRequest(request);
    return call(controller.relays().getFirst(), batch)
        .map(
            replies -> {
              if (!replies.getFirst().hasReply()) {
                throw new Refusal(ErrorCode.UNAVAILABLE, "the relay got no lease for this host");
              }
              return replies.getFirst().getReply();
            });
  }

  private Async<HostLeaseReplies> passOn(HostLeaseRequests batch) {
    return Async.all(batch.getRequestsList().stream().map(passing::add).toList())
        .map(replies -> HostLeaseReplies.newBuilder().addAllReplies(replies).build());
  }

  private Async<List<HostLeaseReplies.One>> call(
      @Nullable Address to, HostLeaseRequests.Builder batch) {
    return to == null
        ? Async.of(List.of())
        : parts
            .messenger()
            .call(to, batch.build(), HostLeaseReplies.class, parts.settings().hostLease().toNanos())
            .map(HostLeaseReplies::getRepliesList);
  }
}
