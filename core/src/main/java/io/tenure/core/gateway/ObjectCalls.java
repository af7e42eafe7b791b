package io.tenure.core.gateway;

import io.tenure.core.move.Activations;
import io.tenure.core.move.Prefetches;
import io.tenure.core.ownership.Claimant;
import io.tenure.core.ownership.EndedActivations;
import io.tenure.core.ownership.Grants;
import io.tenure.core.ownership.Mints;
import io.tenure.core.ownership.OwnerCalls;
import io.tenure.core.ownership.Owners;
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
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.Empty;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Mint;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;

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
    Transfers transfers) {

  Async<Response.Builder> perform(
      Caller caller, Request request, Target target, ObjectClass objectClass, ServedShard served) {
    Sessions.Session session = sessions.live(target.session());
    if (session == null) {
      throw Refusals.sessionExpired();
    }
    if (!session.principal().equals(caller.principal())) {
      throw new Refusal(ErrorCode.FORBIDDEN, "the session was opened by someone else");
    }
    if (caller.connected()) {
      owners.reachable(session.id(), caller::tellWanted);
    }
    if (olderSessions.includes(session.id()) && isClaim(request)) {
      return olderSessions.refuseClaim(session.id());
    }
    return switch (request.getCallCase()) {
      case ACTIVATE, MINT ->
          granted(
              claim(served, request, target).then(grant -> unwrap(served, request, target, grant)),
              objectClass,
              session);
      case RESERVE ->
          mints.reserve(served, target.id(), request.getReserve()).map(ObjectCalls::done);
      case PREFETCH -> {
        prefetches.start(served, request.getPrefetch());
        yield Async.of(done(Done.DONE));
      }
      case WRITE ->
          ownerCalls
              .write(served, request.getWrite())
              .handle(
                  w -> Async.of(Response.newBuilder().setWritten(w)),
                  no -> ifWrapped(served, request, no));
      case READ ->
          ownerCalls
              .read(served, request.getRead())
              .handle(
                  c -> Async.of(Response.newBuilder().setContents(c)),
                  no -> ifWrapped(served, request, no));
      case RELEASE -> ownerCalls.release(served, request.getRelease()).map(ObjectCalls::done);
      case DELETE ->
          ownerCalls
              .delete(served, request.getDelete())
              .map(ObjectCalls::done)
              .recover(no -> ifWrapped(served, request, no));
      case TRANSACT, INBOX -> transfers.perform(served, request);
      default -> throw new IllegalStateException("not about an object: " + request.getCallCase());
    };
  }

  static Response.Builder done(Done unused) {
    return Response.newBuilder().setDone(Empty.getDefaultInstance());
  }

  private Async<Response.Builder> ifWrapped(ServedShard served, Request request, Refusal refusal) {
    return refusal.equals(Refusals.WRAPPED)
        ? transfers.perform(served, request)
        : Async.refused(refusal);
  }

  private Async<Grant.Builder> unwrap(
      ServedShard served, Request request, Target target, Grant.Builder grant) {
    if (!grant.getWrapped()) {
      return Async.of(grant);
    }
    var object =
        Hold.newBuilder()
            .setClassName(target.className())
            .setId(target.id())
            .setSession(target.session());
    return transfers.unwrap(served, object, request.getActivate(), grant);
  }

  private static boolean isClaim(Request request) {
    return request.hasActivate()
        || request.hasMint()
        || request.hasReserve()
        || request.hasPrefetch();
  }

  private Async<Grant.Builder> claim(ServedShard served, Request request, Target target) {
    Activate call = request.getActivate();
    if (call.getWithdraw()) {
      return grants.withdraw(served, call);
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
  private Async<Response.Builder> granted(
      Async<Grant.Builder> grant, ObjectClass claimed, Sessions.Session session) {
    return grant.map(
        made -> {
          ObjectClass now = configView.objectClass(claimed.getTable());
          boolean needsStanding = now.getSurvivesCluster() || session.alwaysNeedsStanding(now);
          return Response.newBuilder().setGrant(made.setNeedsStanding(needsStanding));
        });
  }
}
