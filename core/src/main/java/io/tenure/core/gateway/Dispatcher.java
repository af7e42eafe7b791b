package io.tenure.core.gateway;

import io.tenure.core.port.Release;
import io.tenure.core.record.ClosableSessions;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.ServedShard;
import io.tenure.core.record.ServedShards;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ForwardedCall;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.work.Timings;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.Lease;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Tenancy;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sorts clients' calls: to the sessions, to a shard here, or on to the host that serves it. */
final class Dispatcher implements Gateway {
  /** Released clients hold some calls back until a lease states this. */
  private static final int API_LEVEL = 2;

  private final ConfigView configView;
  private final ServedShards servedShards;
  private final ClosableSessions sessions;
  private final RouteWatchers routes;
  private final ObjectCalls objectCalls;
  private final Intake intake;
  private final Origins origins;

  /** Where a call belongs. The served shard is null unless this host serves the shard. */
  private record Destination(
      Target target, ObjectClass objectClass, ShardId shard, @Nullable ServedShard served) {}

  /** A client behind another host hears that an object is wanted when it renews its session. */
  private record Forwarded(String principal) implements Caller {
    @Override
    public boolean tellWanted(Tenancy tenancy) {
      return false;
    }
  }

  Dispatcher(
      Messenger messenger,
      ConfigView configView,
      ServedShards servedShards,
      ClosableSessions sessions,
      RouteWatchers routes,
      ObjectCalls objectCalls,
      Intake intake) {
    origins = new Origins(configView::group);
    this.intake = intake;
    this.configView = configView;
    this.servedShards = servedShards;
    this.sessions = sessions;
    this.routes = routes;
    this.objectCalls = objectCalls;
    messenger.serve(
        ForwardedCall.class,
        Messenger.Scope.CLUSTER,
        (from, call) -> handle(new Forwarded(call.getPrincipal()), call.getRequest()));
  }

  @Override
  public Async<Response> handle(Caller caller, Request request) {
    var response = new Async<Response>();
    long id = request.getId();
    Async.attempt(() -> dispatch(caller, request))
        .whenDone(
            answer -> respond(response, id, answer), refusal -> refuse(response, id, refusal));
    return response;
  }

  private void refuse(Async<Response> response, long id, Refusal refusal) {
    configView
        .control()
        .confirm(
            refusal,
            sure -> respond(response, id, Response.newBuilder().setFailure(sure.failure())));
  }

  private void respond(Async<Response> response, long id, Response.Builder answer) {
    response.complete(answer.setId(id).build());
  }

  private Async<Response.Builder> dispatch(Caller caller, Request request) {
    String principal = caller.principal();
    return switch (request.getCallCase()) {
      case OPEN_SESSION ->
          sessions.open(request.getOpenSession().getLabel(), principal).map(this::leased);
      case RENEW -> {
        origins.requireOwn(request.getRenew().getSession());
        yield sessions.renew(request.getRenew().getSession(), principal).map(this::leased);
      }
      case CLOSE_SESSION -> {
        long session = request.getCloseSession().getSession();
        origins.requireOwn(session);
        yield sessions.close(session, principal).map(ObjectCalls::done);
      }
      case ROUTES ->
          Async.of(Response.newBuilder().setRoutes(routes.ask(caller, request.getWatchRoutes())));
      case CALL_NOT_SET -> Async.of(ObjectCalls.done(Done.DONE).setOrigin(origins.own()));
      case ACTIVATE, MINT, PREFETCH, RESERVE, WRITE, READ, RELEASE, DELETE ->
          intake.admit(request, () -> route(caller, request));
      case TRANSACT, INBOX -> ifUpgraded(request, () -> route(caller, request));
      case POST -> ifUpgraded(request, () -> objectCalls.transfers().post(request.getPost()));
      case LOOK -> ifUpgraded(request, () -> objectCalls.transfers().look(request.getLook()));
    };
  }

  private Async<Response.Builder> ifUpgraded(
      Request request, Supplier<Async<Response.Builder>> call) {
    Refusals.requireEnvelopes(configView);
    return intake.admit(request, call);
  }

  private Async<Response.Builder> route(Caller caller, Request request) {
    Destination to = locate(request);
    if (to.served() != null || request.getRoutesPosition() <= configView.view().position()) {
      return deliverWhenServed(caller, request, to);
    }
    // The caller has a later map, which may well say that this host is the primary.
    return intake.after(
        configView.control().catchUp(request.getRoutesPosition()).recover(_ -> Async.DONE),
        request,
        () -> deliverWhenServed(caller, request, locate(request)));
  }

  /** A call whose shard is between primaries waits for the next one, but only once. */
  private Async<Response.Builder> deliverWhenServed(
      Caller caller, Request request, Destination to) {
    Async<Done> failover = to.served() == null ? servedShards.failover(to.shard()) : null;
    if (failover == null) {
      return deliver(caller, request, to);
    }
    return intake.after(failover, request, () -> deliver(caller, request, locate(request)));
  }

  private Destination locate(Request request) {
    Target target = Target.of(request, configView);
    origins.requireOwn(target.session());
    if (request.hasActivate()
        || request.hasMint()
        || request.hasPrefetch()
        || request.hasReserve()) {
      configView.requireJoined();
    }
    ObjectClass objectClass = configView.objectClass(target.className());
    ShardId shard = servedShards.shardOf(objectClass.getTable(), Ids.hash(target.id()));
    return new Destination(target, objectClass, shard, servedShards.at(shard));
  }

  private Async<Response.Builder> deliver(Caller caller, Request request, Destination to) {
    ServedShard served = to.served();
    if (served == null) {
      return forward(to.shard(), caller, request);
    }
    intake.requireTime(request, served.primary().waitNanos());
    return Refusals.harmless(sessions.catchUp(to.target().session()))
        .then(
            caughtUp ->
                objectCalls.perform(caller, request, to.target(), to.objectClass(), served));
  }

  private Async<Response.Builder> forward(ShardId shard, Caller caller, Request request) {
    var call =
        ForwardedCall.newBuilder()
            .setRequest(request.toBuilder().setRoutesPosition(configView.view().position()))
            .setPrincipal(caller.principal());
    int timeoutMs = Timings.FORWARD_MS + Target.waitMs(request.getActivate());
    return servedShards
        .forward(shard, caller instanceof Forwarded, call.build(), Response.class, timeoutMs)
        .map(Response::toBuilder)
        .recover(refusal -> Async.of(Response.newBuilder().setFailure(refusal.failure())))
        .map(response -> response.setMisrouted(true));
  }

  private Response.Builder leased(Lease lease) {
    // The client sends it back, and over HTTP a host of 0.3.1 refuses a key that it does not know.
    long position = configView.view().clusterRuns(Release.V0_4) ? configView.view().position() : 0;
    return Response.newBuilder()
        .setLease(
            lease.toBuilder()
                .setApiLevel(API_LEVEL)
                .setPosition(position)
                .setMintPrefix(configView.mintPrefix(lease.getSession())));
  }
}
