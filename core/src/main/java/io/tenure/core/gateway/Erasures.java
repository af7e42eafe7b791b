package io.tenure.core.gateway;

import io.tenure.core.directory.Directory;
import io.tenure.core.ownership.OwnerCalls;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.EraFence;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.ServedShard;
import io.tenure.core.record.Stamps;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.transfer.Transfers;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.Erased;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;

/**
 * Deletes objects so that no restore brings them back. The tombstone's mark says so, but may be
 * lost with its cluster. So an erasure succeeds only once the directory has the mark too.
 */
record Erasures(
    ConfigView configView, OwnerCalls ownerCalls, Transfers transfers, Directory directory) {
  /** Finishes a claim that erases. It has been granted the object, or has left a tombstone. */
  Async<Erased> finish(ServedShard served, Activate claim, long epoch) {
    Hold hold =
        Hold.newBuilder()
            .setClassName(claim.getClassName())
            .setId(claim.getId())
            .setSession(claim.getSession())
            .setEpoch(epoch)
            .setDiscard(true)
            .setErase(true)
            .build();
    return Async.attempt(() -> erase(served, hold)).recover(Erasures::unknown);
  }

  Async<Erased> erase(ServedShard served, Hold hold) {
    var fence = EraFence.begin(configView);
    return Async.attempt(() -> ownerCalls.delete(served, hold))
        .recover(
            refusal ->
                refusal.equals(Refusals.WRAPPED)
                    ? transfers.delete(served, hold)
                    : Async.refused(refusal))
        .map(tombstone -> Stamps.of(tombstone).getErasedMs())
        .then(
            erasedMs ->
                Async.attempt(
                        () ->
                            directory.secureErasure(served.table(), hold.getId(), fence, erasedMs))
                    .recover(Erasures::unknown)
                    .map(
                        _ ->
                            Erased.newBuilder()
                                .setEpoch(hold.getEpoch())
                                .setErasedAtMs(erasedMs)
                                .build()));
  }

  private static <T> Async<T> unknown(Refusal why) {
    return Async.refused(
        why.code() == ErrorCode.UNKNOWN
            ? why
            : new Refusal(
                ErrorCode.UNKNOWN, "the erasure is unfinished, so repeat it: " + why.reason()));
  }
}
