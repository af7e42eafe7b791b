package io.tenure.core.gateway;

import io.tenure.core.directory.Directory;
import io.tenure.core.move.Survey;
import io.tenure.core.ownership.OwnerCalls;
import io.tenure.core.port.Scheduler;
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
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Deletes objects so that no restore brings them back. The tombstone's mark says so, but may be
 * lost with its cluster. So an erasure succeeds only once the directory has the mark too.
 */
record Erasures(
    Scheduler scheduler,
    ConfigView configView,
    OwnerCalls ownerCalls,
    Transfers transfers,
    Directory directory,
    Survey survey) {
  /**
   * Makes a claim that erases. A minted id that is gone has no record to mark, but its state may be
   * set aside somewhere, or in a snapshot. So the directory is told, unless the id may yet be
   * minted: the mark would count against that object.
   */
  <T> Async<T> claim(ServedShard served, String id, Supplier<Async<T>> claim) {
    var fence = EraFence.begin(configView);
    // The second claim meets an object that was minted just after the first.
    Supplier<Async<T>> markIfStillGone =
        () -> ifNotFound(claim, gone -> mark(served, id, fence).then(_ -> Async.refused(gone)));
    return ifNotFound(
        claim,
        absent ->
            Async.attempt(() -> survey.isSpent(served.table(), id))
                .recover(Erasures::unknown)
                .then(spent -> spent ? markIfStillGone.get() : Async.refused(absent)));
  }

  private static <T> Async<T> ifNotFound(
      Supplier<Async<T>> claim, Function<Refusal, Async<T>> instead) {
    return Async.attempt(claim)
        .recover(
            why -> why.code() == ErrorCode.NOT_FOUND ? instead.apply(why) : Async.refused(why));
  }

  private Async<?> mark(ServedShard served, String id, EraFence fence) {
    return Async.attempt(
            () -> directory.secureErasure(served.table(), id, fence, scheduler.wallMillis()))
        .recover(Erasures::unknown);
  }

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
