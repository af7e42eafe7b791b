package io.tenure.client;

import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;

/**
 * Asks who owns an object, for a claimant that cannot stay behind another's wait. It is a copy of
 * that activation which does not wait, so any grant that it gets is that one's own.
 */
final class Inquiry extends Call {
  private final Slot slot;
  private final Activation underWay;
  private final Claimant asker;

  Inquiry(Slot slot, Activation underWay, Claimant asker) {
    super(slot.session(), slot.name(), asker.deadline());
    this.slot = slot;
    this.underWay = underWay;
    this.asker = asker;
  }

  @Override
  Request.Builder request() {
    return Request.newBuilder().setActivate(underWay.plain().setReplaceOwn(true));
  }

  @Override
  boolean needed() {
    return super.needed() && slot.isBehind(asker, underWay);
  }

  /** With no owner the wait ends too, and the asker has its turn. */
  @Override
  void finish(Response verdict) {
    if (verdict.hasFailure() && !Failures.is(verdict, ErrorCode.UNKNOWN)) {
      underWay.noteInquirySettled();
    }
    if (lastFailure().getCode() == ErrorCode.OWNED) {
      slot.turnAway(asker, lastFailure());
    }
  }
}
