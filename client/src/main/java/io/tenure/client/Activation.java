package io.tenure.client;

import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.Mint;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A claimant's call under one request number. Notices may overtake its grant, so it keeps them. */
final class Activation extends Call {
  private final Slot slot;
  private final Session session;
  private final Claimant claimant;
  private final long number;
  private final int queuedMs;
  private final Set<Claimant> askers = new HashSet<>();

  /** Those that queued before this was sent, so that its answer is from within their calls too. */
  private final List<Claimant> behind;

  private long wantedEpoch;
  private long takenEpoch;
  private long revokedEpoch;

  /** Inquiries of which an attempt may yet reach a host, and be granted there. */
  private int unsettledInquiries;

  private boolean revoked;
  private boolean yielding;

  Activation(Slot slot, Claimant claimant, long number) {
    super(slot.session(), slot.name(), claimant.deadline());
    this.slot = slot;
    this.session = slot.session();
    this.claimant = claimant;
    this.number = number;
    queuedMs = claimant.queuedMs();
    behind = slot.queued();
  }

  Claimant claimant() {
    return claimant;
  }

  /** Makes way for a taker. The claimant is put back in the slot's queue. */
  void yieldToTaker() {
    yielding = true;
    abandon("the claim made way for a take");
  }

  /** Finds out, once, whether an owner is in the way of one that queues behind this wait. */
  void inquireFor(Claimant asker) {
    if (claimant.waits() && askers.add(asker)) {
      // Its timeout may have gone by in the queue. It is left the time for one attempt.
      long timeoutNanos = session.context().options().timeout().toNanos();
      asker.waitedUntil(
          session.context().now() - Math.max(0, timeoutNanos - ATTEMPT_TIMEOUT_NANOS));
      unsettledInquiries++;
      new Inquiry(slot, this, asker).startUnobserved();
    }
  }

  void noteInquirySettled() {
    unsettledInquiries--;
  }

  void noteWanted(long epoch, boolean takes) {
    takenEpoch = Math.max(takenEpoch, takes ? epoch : 0);
    wantedEpoch = Math.max(wantedEpoch, epoch);
  }

  void noteRevoked(long epoch) {
    revokedEpoch = Math.max(revokedEpoch, epoch);
  }

  @Override
  Request.Builder request() {
    Mint mint = claimant.mint();
    if (mint != null) {
      return Request.newBuilder()
          .setMint(mint.toBuilder().setSession(session.id()).setRequest(number));
    }
    Claim claim = claimant.claim();
    return Request.newBuilder()
        .setActivate(
            plain()
                // The slot lets one claimant at a time get this far.
                .setReplaceOwn(true)
                .setCreate(claim.create())
                .setIfOwned(claim.ifOwned())
                .setWaitMs(claimant.waitLeftMs())
                .setQueuedMs(queuedMs)
                .setAcceptLoss(claim.acceptLoss()));
  }

  @Override
  boolean needed() {
    return !revoked && session.valid();
  }

  @Override
  long deadline() {
    return claimant.deadline();
  }

  /** Only a wait for an owner keeps a live host from answering for so long. */
  @Override
  void attemptFailed(long sentAt, long heardAt) {
    long timeoutNanos = session.context().options().timeout().toNanos();
    if (heardAt - sentAt >= Math.min(ATTEMPT_TIMEOUT_NANOS, timeoutNanos)) {
      claimant.waitedUntil(heardAt);
    }
  }

  @Override
  Response vet(Response answer) {
    Grant grant = answer.getGrant();
    if (grant.getEpoch() <= revokedEpoch) {
      revoked = true;
      return Failures.response(ErrorCode.UNKNOWN, "the grant was revoked before it arrived");
    }
    if (!session.covers(session.needsStanding(slot.name().className(), grant))) {
      session.keeper().renewNow();
      return Failures.response(ErrorCode.UNKNOWN, "the grant arrived with no lease to cover it");
    }
    return answer;
  }

  @Override
  void finish(Response verdict) {
    boolean metOwner = verdict.hasGrant() || Failures.is(verdict, ErrorCode.OWNED);
    slot.waitedUntil(metOwner ? session.context().now() : claimant.timedFrom());
    if (yielding) {
      claimant.noteWithdrawing();
      withdraw();
      return;
    }
    if (verdict.hasGrant()) {
      Grant grant = slot.withUntoldCreation(verdict.getGrant());
      var holding =
          new Holding(
              slot, claimant.wasQueued() ? grant.toBuilder().setContended(true).build() : grant);
      slot.hold(holding, wantedEpoch == grant.getEpoch(), takenEpoch == grant.getEpoch());
      claimant.granted(holding);
      return;
    }
    boolean unknown = Failures.is(verdict, ErrorCode.UNKNOWN);
    if (lastFailure().getNeedsNewSession()) {
      session.keeper().supersede(session);
    }
    if (unknown && withdrawalSettles(lastFailure()) && revokedEpoch == 0 && session.valid()) {
      claimant.failOnceWithdrawn(lastFailure());
      withdraw();
      return;
    }
    if (unknown) {
      claimant.noteUnknown();
    }
    if (!session.valid()) {
      claimant.sessionEnded(slot.name(), unknown);
      return;
    }
    share(verdict.getFailure());
    if (unknown || unsettledInquiries > 0) {
      withdraw();
    } else if (wantedEpoch != 0) {
      slot.release(wantedEpoch);
    } else {
      slot.vacate();
    }
    if (needsNewNumber(unknown) && claimant.renumber()) {
      claimant.submit();
    } else {
      claimant.failed(verdict.getFailure());
    }
  }

  /** The caller acts on these: it goes to another cluster, waits, or passes the object over. */
  private static boolean withdrawalSettles(Failure refusal) {
    ErrorCode code = refusal.getCode();
    return code == ErrorCode.NOT_JOINED || code == ErrorCode.OWNED || code == ErrorCode.STRANDED;
  }

  /**
   * A mint is refused if later ones overtook it and are already deleted. And no repeat can succeed,
   * to settle an unknown attempt, if the object is gone: the claim waits for the withdrawal and
   * asks afresh.
   */
  private boolean needsNewNumber(boolean unknown) {
    Failure last = lastFailure();
    if (!unknown && last.getNeedsNewSession()) {
      return true;
    }
    return claimant.mints() ? last.getCode() == ErrorCode.INVALID : unknown && Failures.gone(last);
  }

  /** One round trip each would take most of a long queue past its time. */
  private void share(Failure refusal) {
    for (Claimant other : behind) {
      boolean wouldGetIt =
          switch (refusal.getCode()) {
            case OWNED -> other.outOfPatience();
            case NOT_FOUND -> !other.claim().create();
            case LOST -> !other.claim().acceptLoss();
            case STRANDED -> true;
            default -> false;
          };
      if (wouldGetIt) {
        slot.turnAway(other, refusal);
      }
    }
  }

  private void withdraw() {
    slot.leave(new Tidying.Undo(slot, plain().setWithdraw(true), claimant));
  }

  Activate.Builder plain() {
    return Activate.newBuilder()
        .setClassName(slot.name().className())
        .setId(slot.name().id())
        .setSession(session.id())
        .setRequest(number);
  }
}
