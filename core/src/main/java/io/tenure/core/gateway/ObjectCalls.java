package io.tenure.core.gateway;

import io.tenure.core.config.change.Closing;
import io.tenure.core.move.Activations;
import io.tenure.core.move.Prefetches;
import io.tenure.core.ownership.Claimant;
import io.tenure.core.ownership.EndedActivations;
import io.tenure.core.ownership.Grants;
import io.tenure.core.ownership.Mints;
import io.tenure.core.ownership.OwnerCalls;
import io.tenure.core.ownership.Owners;
import io.tenure.core.ownership.QuickCalls;
import io.tenure.core.record.ClosableSessions;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.session.Sessions;
import io.tenure.core.transfer.Transfers;
import io.tenure.core.wire.ObjectClass;
import io.tenure.protocol.Ids;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Mint;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import org.jspecify.annotations.Nullable;

/** A call about an object, at the host that serves it: checks the session and starts the work. */
record ObjectCalls(
    ConfigView configView,
    ClosableSessions sessions,
    OlderSessions olderSessions,
    Owners owners,
    Grants grants,
    EndedActivations endedActivations,
    Mints mints,
    Activations activations,
    Prefetches prefetches,
    OwnerCalls ownerCalls,
    QuickCalls quickCalls,
    Erasures erasures,
    Transfers transfers) {

  /** Gives the caller's session. */
  Sessions.Session authorize(Caller caller, Target target) {
    Sessions.Session session = sessions.live(target.session());
    if (session == null) {
      throw Refusals.sessionExpired();
    }
    if (!session.belongsTo(caller.principal())) {
      throw new Refusal(ErrorCode.FORBIDDEN, "the session was opened by someone else");
    }
    if (caller.connected()) {
      owners.reachable(session.id(), caller);
    }
    return session;
  }

  /** The result is of a kind that {@link ObjectCall} can answer with. */
  Async<?> perform(Request request, Target target, ServedShard served, Sessions.Session session) {
    if (request.getActivate().getWithdraw()
        && olderSessions.isRetiredWithItsGrants(target.session(), served.table())) {
      return grants.withdrawAtRetiredSeat(served, request.getActivate());
    }
    if (Target.isClaim(request) && olderSessions.includes(target.session())) {
      return olderSessions.refuseClaim(target.session());
    }
    // The host that passed it on may have told its caller of a closing that this one has yet to
    // hear.
    if (request.getClosedInVersion() > configView.version()) {
      throw Refusals.superseded();
    }
    if (Target.isBarredByClosing(request) && configView.objectClass(served.table()).getClosed()) {
      return onlyRepeat(request, target, served);
    }
    if (request.hasSuccessor() && Requests.letsGo(request)) {
      activations
          .waiters()
          .keepPlaceForSuccessor(
              served,
              request.getSuccessor().toBuilder()
                  .setId(target.id())
                  .setSession(target.session())
                  .build());
    }
    Async<?> quick = quickly(request, served, session);
    return quick != null ? quick : inFull(request, target, served);
  }

  /** It neither searches nor waits, so it troubles no owner. */
  private Async<?> onlyRepeat(Request request, Target target, ServedShard served) {
    Refusal closed =
        Closing.refusal(configView.objectClass(served.table())).restingOn(configView.version());
    return switch (request.getCallCase()) {
      case ACTIVATE -> grants.repeatOr(closed, served, request.getActivate());
      case MINT ->
          mints
              .repeatOr(closed, served, target.id(), request.getMint())
              .map(grant -> grant.setId(target.id()));
      default -> Async.refused(closed);
    };
  }

  private @Nullable Async<?> quickly(
      Request request, ServedShard served, Sessions.Session session) {
    return switch (request.getCallCase()) {
      case ACTIVATE -> {
        Async<?> grant = quickCalls.activate(served, request.getActivate(), request.getPosition());
        if (grant != null) {
          activations.earn();
        }
        yield grant;
      }
      case WRITE -> quickCalls.write(served, request.getWrite(), session);
      case RELEASE -> quickCalls.release(served, request.getRelease());
      default -> null;
    };
  }

  private Async<?> inFull(Request request, Target target, ServedShard served) {
    return switch (request.getCallCase()) {
      case ACTIVATE, MINT ->
          request.getActivate().getErase() && !request.getActivate().getWithdraw()
              ? erase(served, request, target)
              : claim(served, request, target);
      case RESERVE -> mints.reserve(served, target.id(), request.getReserve());
      case PREFETCH -> {
        prefetches.start(served, request.getPrefetch());
        yield Async.DONE;
      }
      case WRITE -> ownerCalls.write(served, request.getWrite());
      case READ -> ownerCalls.read(served, request.getRead());
      case RELEASE -> ownerCalls.release(served, request.getRelease());
      case DELETE -> delete(served, request.getDelete()).map(_ -> Done.DONE);
      case TRANSACT, INBOX, DUE -> transfers.perform(served, request);
      default -> throw new IllegalStateException("not about an object: " + request.getCallCase());
    };
  }

  Async<Grant.Builder> unwrap(
      ServedShard served, Request request, Target target, Grant.Builder grant) {
    var object =
        Hold.newBuilder()
            .setClassName(target.className())
            .setId(target.id())
            .setSession(target.session());
    return Async.attempt(() -> transfers.unwrap(served, object, request.getActivate(), grant));
  }

  private Async<?> delete(ServedShard served, Hold hold) {
    return hold.getErase() ? erasures.erase(served, hold) : ownerCalls.delete(served, hold);
  }

  private Async<Response.Builder> erase(ServedShard served, Request request, Target target) {
    Activate call = request.getActivate().toBuilder().setCreate(true).setAcceptLoss(true).build();
    if (call.getSeenEpoch() != 0
        && call.getSeenScope() != transfers.scopeOf(served.table(), call.getId())) {
      throw new Refusal(
          ErrorCode.STALE_EPOCH,
          "the tag is another object's, or from before a loss or restore; look again");
    }
    // A late copy would destroy the name's next object, so none is served on the off chance.
    long position = Math.max(request.getPosition(), Ids.positionOf(call.getSession()));
    Request dated = request.toBuilder().setActivate(call).setPosition(position).build();
    return erasures
        .claim(served, call.getId(), () -> claim(served, dated, target))
        .then(grant -> erasures.finish(served, call, grant.getEpoch()))
        .map(Response.newBuilder()::setErased);
  }

  private Async<Grant.Builder> claim(ServedShard served, Request request, Target target) {
    Activate call = request.getActivate();
    if (call.getWithdraw()) {
      Async<?> stored =
          request.getPosition() == 0
              ? endedActivations.storeWithdrawal(served, call.getId(), Claimant.of(call))
              : Async.DONE;
      return Refusals.harmless(stored).then(_ -> grants.withdraw(served, call));
    }
    long number = request.hasMint() ? request.getMint().getRequest() : call.getRequest();
    return endedActivations.ifRecent(
        served,
        target.id(),
        new Claimant(target.session(), number),
        request.getPosition(),
        () -> request.hasMint() ? mint(served, request.getMint(), target) : activate(served, call));
  }

  private Async<Grant.Builder> activate(ServedShard served, Activate call) {
    grants.requireOpen(served, call);
    int waitMs = Target.waitMs(call);
    return activations.activate(
        served, waitMs == call.getWaitMs() ? call : call.toBuilder().setWaitMs(waitMs).build());
  }

  private Async<Grant.Builder> mint(ServedShard served, Mint call, Target target) {
    return mints.mint(served, target.id(), call).map(grant -> grant.setId(target.id()));
  }

  /**
   * The class is looked at again, as it may have been protected while the claim waited. This host
   * may also have yet to hear of a protection that the session counts on.
   */
  boolean needsStanding(int table, Sessions.Session session) {
    ObjectClass now = configView.objectClass(table);
    return now.getSurvivesCluster() || session.alwaysNeedsStanding(now);
  }
}
