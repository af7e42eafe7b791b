package io.tenure.core.move;

import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.protocol.Limits;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.IfOwned;
import io.tenure.protocol.wire.Prefetch;
import java.util.HashSet;
import java.util.Set;

/**
 * Brings objects to this cluster ahead of their claimants. Each prefetch is a {@link Search} that
 * nobody waits for, and that leaves the object without an owner. It ends when the object is here,
 * so it moves it at most once.
 */
public final class Prefetches {
  private static final int MAX_UNDER_WAY = 4_096;

  private final Activations parts;
  private final Set<Name> underWay = new HashSet<>();

  private record Name(int table, String id) {}

  public Prefetches(Activations parts) {
    this.parts = parts;
    parts.rpc().serve(ClusterRequest.KindCase.BRING, this::bring);
  }

  /** Returns at once, or refuses. */
  public void start(ServedShard served, Prefetch call) {
    int seat = parts.grants().admit(call.getSession());
    if (underWay.size() >= MAX_UNDER_WAY) {
      throw new Refusal(ErrorCode.OVERLOADED, "this host has too many prefetches under way", 1_000);
    }
    var name = new Name(served.table(), call.getId());
    if (!underWay.add(name)) {
      return;
    }
    Activate claim =
        Activate.newBuilder()
            .setId(call.getId())
            .setCreate(call.getCreate())
            .setIfOwned(IfOwned.WAIT)
            .setWaitMs(Limits.WAIT_MS)
            .build();
    Async<?> search = Async.attempt(() -> parts.pursue(served, claim, seat));
    search.whenDone(
        here -> parts.ports().probe().count("prefetch_done"),
        refusal -> parts.ports().probe().count("prefetch_given_up"));
    search.always(() -> underWay.remove(name));
  }

  /** For an import, which waits for it, and so not for any owner or claimant. */
  private Async<ClusterAnswer> bring(ServedShard served, ClusterRequest request) {
    if (request.getSubject() != parts.configView().ownSeat() || !parts.configView().active()) {
      throw Refusals.superseded();
    }
    Activate claim =
        Activate.newBuilder()
            .setId(request.getId())
            .setCreate(true)
            .setIfOwned(IfOwned.FAIL)
            .build();
    return parts.pursue(served, claim, request.getSubject()).map(_ -> ClusterRpc.DONE);
  }
}
