package io.tenure.core.move;

import io.tenure.core.ownership.Announcements;
import io.tenure.core.ownership.Grants;
import io.tenure.core.ownership.Owners;
import io.tenure.core.ownership.Waiters;
import io.tenure.core.record.Access;
import io.tenure.core.record.EraFence;
import io.tenure.core.record.Heads;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Head;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.IfOwned;
import org.jspecify.annotations.Nullable;

/** A claim at this cluster's own seat. That is all there is to most activations. */
record Home(
    SeatRecords records,
    Waiters waiters,
    Grants grants,
    Owners owners,
    Arrivals arrivals,
    Announcements announcements) {

  /**
   * What the seat had: the object, now granted, or only this record.
   *
   * @param waited whether the claim stood in line for an owner
   */
  record Visit(Grant.@Nullable Builder grant, Head head, boolean waited) {}

  /**
   * Grants the object if it is here, once it is free.
   *
   * @param firstHome whether a name with no record is known to belong here
   * @param transfer the object, if it has just been fetched
   */
  Async<Visit> visit(
      ServedShard served,
      int seat,
      Activate claim,
      EraFence fence,
      boolean firstHome,
      @Nullable Transfer transfer) {
    boolean prefetch = Announcements.isPrefetch(claim);
    // Only a claim that brings what it has learned elsewhere can be out of date.
    EraFence ifLearned = prefetch || firstHome || transfer != null ? fence : null;
    return waiters.claim(
        served,
        seat,
        claim,
        () -> ending(served, claim),
        (ifOwned, waited) ->
            records.enter(
                served,
                seat,
                claim.getId(),
                Access.Current.of(ifOwned, ifLearned),
                record -> {
                  boolean mayGrant = transfer != null || !isElsewhere(record.head(), firstHome);
                  // Before a search too, or a lost host would take the object with it.
                  records.countersign(record, mayGrant ? ErrorCode.UNKNOWN : ErrorCode.UNAVAILABLE);
                  if (prefetch) {
                    return leaveFree(record, fence, firstHome, transfer);
                  }
                  grants.admit(claim.getSession());
                  return outcome(
                      record, grant(record, claim, ifOwned, firstHome, transfer), waited);
                }));
  }

  /** Whether it was withdrawn, or its session has ended. Any other refusal may pass. */
  private @Nullable Refusal ending(ServedShard served, Activate claim) {
    try {
      if (!Announcements.isPrefetch(claim)) {
        grants.requireOpen(served, claim);
        grants.admit(claim.getSession());
      }
      return null;
    } catch (Refusal refusal) {
      return refusal.code() == ErrorCode.UNAVAILABLE ? null : refusal;
    }
  }

  private static Async<Visit> outcome(
      SeatRecord record, @Nullable Async<Grant.Builder> grant, boolean waited) {
    return grant == null
        ? Async.of(new Visit(null, record.head(), waited))
        : grant.map(granted -> new Visit(granted.setContended(waited), record.head(), waited));
  }

  /** Null if the object is elsewhere. */
  private @Nullable Async<Grant.Builder> grant(
      SeatRecord record,
      Activate claim,
      IfOwned ifOwned,
      boolean firstHome,
      @Nullable Transfer transfer) {
    Head head = record.head();
    if (transfer != null && transfer.isNewerThan(head)) {
      return install(record, claim, transfer);
    }
    if (isElsewhere(head, firstHome)) {
      return null;
    }
    if (Grants.isStrayOf(head, claim) && !waiters.isTurnOf(record.served(), record.seat(), claim)) {
      // Replacing it would pass those who wait, so it is only released.
      return record
          .changeAtHome(Heads.released(head))
          .then(released -> grantHere(record, claim, ifOwned));
    }
    return grantHere(record, claim, ifOwned);
  }

  private Async<Grant.Builder> grantHere(SeatRecord record, Activate claim, IfOwned ifOwned) {
    Head head = record.head();
    if (waiters.hasClaimant(record.served(), record.seat(), record.id())
        && owners.of(record) == null) {
      grants.requireOpen(record.served(), claim);
      waiters.requireTurn(record.served(), record.seat(), claim);
    }
    return head.getKind() == Head.Kind.HELD
        ? grants.grant(record, claim, ifOwned)
        : grants.create(record, head, claim);
  }

  private Async<Grant.Builder> install(SeatRecord record, Activate claim, Transfer transfer) {
    Async<Grant.Builder> grant;
    if (transfer.head().getKind() == Head.Kind.HELD) {
      record.isStillCarried();
      grant = grants.install(record, transfer.head(), transfer.state(), claim);
    } else {
      grant = grants.create(record, transfer.head(), claim);
    }
    grant.whenDone(granted -> arrivals.announce(record, transfer.from()), refused -> {});
    return grant;
  }

  /** A prefetch brings the object here, and its grant is empty. */
  private Async<Visit> leaveFree(
      SeatRecord record, EraFence fence, boolean firstHome, @Nullable Transfer transfer) {
    Async<Done> installed =
        transfer == null ? Async.DONE : arrivals.install(record, transfer, fence);
    return installed.map(
        done -> {
          if (isElsewhere(record.head(), firstHome)) {
            return new Visit(null, record.head(), false);
          }
          // Its claimant may have come while the prefetch was under way, and have fetched it.
          if (record.head().getGrant() == 0 || !arrivals.isExpected(record.served(), record.id())) {
            announcements.note(record, fence);
          }
          return new Visit(Grant.newBuilder(), record.head(), false);
        });
  }

  private static boolean isElsewhere(Head head, boolean firstHome) {
    return switch (head.getKind()) {
      case HELD, DELETED -> false;
      case NONE -> !firstHome;
      default -> true;
    };
  }
}
