package io.tenure.core.gateway;

import io.tenure.core.port.Release;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.DueTimes;
import io.tenure.core.record.Refusals;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.Ids;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.AskDue;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.IfOwned;
import io.tenure.protocol.wire.Mint;
import io.tenure.protocol.wire.Prefetch;
import io.tenure.protocol.wire.Request;

/**
 * The object and session that a call is about, once the call has been found to be within limits.
 */
record Target(String className, String id, long session) {
  Target {
    Refusals.checkId(id);
  }

  static Target of(Request request, ConfigView configView) {
    // Before the call is passed on, as an older primary would see a plain claim or an empty state.
    if (Requests.needsLevelOf05(request) && !configView.groupRuns(Release.V0_5)) {
      throw Refusals.unavailable(Requests.NOT_YET_0_5);
    }
    if (request.getActivate().getSeenEpoch() != 0 && !configView.groupRuns(Release.V0_5_1)) {
      throw Refusals.unavailable("an erasure with a tag needs release 0.5.1 on every host");
    }
    return switch (request.getCallCase()) {
      case ACTIVATE -> {
        Activate call = request.getActivate();
        if (call.getIfOwned() == IfOwned.UNRECOGNIZED) {
          throw new Refusal(ErrorCode.INVALID, "ifOwned is one of fail, wait and take");
        }
        yield new Target(call.getClassName(), call.getId(), call.getSession());
      }
      case PREFETCH -> {
        Prefetch call = request.getPrefetch();
        yield new Target(call.getClassName(), call.getId(), call.getSession());
      }
      case MINT, RESERVE -> {
        Mint call = request.hasMint() ? request.getMint() : request.getReserve();
        Refusals.checkState(call.getState().size());
        DueTimes.require(configView, call.getDueAtMs());
        if (request.getReserve().hasState() || request.getReserve().getDueAtMs() != 0) {
          throw new Refusal(
              ErrorCode.INVALID, "a reservation has no state or due time; the mint brings those");
        }
        String id = Ids.mint(configView.mintPrefix(call.getSession()), call.getRequest());
        yield new Target(call.getClassName(), id, call.getSession());
      }
      case WRITE -> {
        Refusals.checkState(request.getWrite().getState().size());
        yield of(request.getWrite().getHold());
      }
      case TRANSACT -> {
        if (request.getTransact().getPartsCount() == 0) {
          throw new Refusal(ErrorCode.INVALID, "an atomic write names at least one object");
        }
        yield of(request.getTransact().getParts(0).getWrite().getHold());
      }
      case DUE -> {
        AskDue call = request.getDue();
        yield new Target(call.getClassName(), Requests.DUE_DESK, call.getSession());
      }
      case INBOX -> of(request.getInbox());
      case READ -> of(request.getRead());
      case RELEASE -> of(request.getRelease());
      case DELETE -> of(request.getDelete());
      default -> throw new Refusal(ErrorCode.INVALID, "the request names no call that is known");
    };
  }

  static boolean isClaim(Request request) {
    return switch (request.getCallCase()) {
      case ACTIVATE, MINT, PREFETCH, RESERVE -> true;
      default -> false;
    };
  }

  /** Whether a closed class takes the call only as a repeat. */
  static boolean isBarredByClosing(Request request) {
    return isClaim(request)
        && !request.getActivate().getWithdraw()
        && !request.getActivate().getErase();
  }

  /** How long the call may wait for an owner. */
  static int waitMs(Activate call) {
    if (call.getIfOwned() == IfOwned.FAIL) {
      return 0;
    }
    return call.getWaitMs() <= 0 ? Limits.WAIT_MS : Math.min(call.getWaitMs(), Limits.WAIT_MS);
  }

  private static Target of(Hold hold) {
    return new Target(hold.getClassName(), hold.getId(), hold.getSession());
  }
}
