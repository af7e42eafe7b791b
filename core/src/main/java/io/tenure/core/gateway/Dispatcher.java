package io.tenure.core.gateway;

import io.tenure.core.port.Release;
import io.tenure.core.record.ClosableSessions;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.ServedShards;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ForwardedCall;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Empty;
import io.tenure.protocol.wire.Lease;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;

/**
 * Sorts clients' calls: one about an object becomes an {@link ObjectCall}; the rest are for
 * control.
 */
final class Dispatcher implements Gateway {
  /** Released clients hold some calls back until a lease states this. */
  private static final int API_LEVEL = 2;

  private final ConfigView configView;
  private final ClosableSessions sessions;
  private final RouteWatchers routes;
  private final ObjectCalls objectCalls;
  private final Origins origins;
  private final Router router;

  Dispatcher(
      Messenger messenger,
      ConfigView configView,
      ServedShards servedShards,
      ClosableSessions sessions,
      RouteWatchers routes,
      ObjectCalls objectCalls,
      Intake intake) {
    this.configView = configView;
    this.sessions = sessions;
    this.routes = routes;
    this.objectCalls = objectCalls;
    origins = new Origins(configView::group);
    router = new Router(configView, servedShards, origins, intake);
    messenger.serve(
        ForwardedCall.class,
        Messenger.Scope.CLUSTER,
        (from, call) -> handle(new Router.Forwarded(call.getPrincipal()), call.getRequest()));
  }

  static void refuse(ConfigView configView, long id, Refusal refusal, Reply reply) {
    configView
        .control()
        .confirm(
            refusal,
            sure ->
                reply.respond(Response.newBuilder().setId(id).setFailure(sure.failure()).build()));
  }

  @Override
  public void handle(Caller caller, Request request, Reply reply) {
    switch (request.getCallCase()) {
      case OPEN_SESSION, RENEW, CLOSE_SESSION, ROUTES, CALL_NOT_SET -> {
        long id = request.getId();
        Async.attempt(() -> forControl(caller, request))
            .whenDone(
                answer -> reply.respond(answer.setId(id).build()),
                refusal -> refuse(configView, id, refusal, reply));
      }
      default -> new ObjectCall(router, objectCalls, caller, request, reply).admit();
    }
  }

  private Async<Response.Builder> forControl(Caller caller, Request request) {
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
        yield sessions.close(session, principal).map(_ -> done());
      }
      case ROUTES -> Async.of(Response.newBuilder().setRoutes(routes.ask(caller, request)));
      default -> Async.of(done().setOrigin(origins.own()));
    };
  }

  private static Response.Builder done() {
    return Response.newBuilder().setDone(Empty.getDefaultInstance());
  }

  private Response.Builder leased(Lease lease) {
    // The client sends it back, and over HTTP a host of 0.3.1 refuses a key that it does not know.
    long position = configView.view().clusterRuns(Release.V0_4) ? configView.view().position() : 0;
    return Response.newBuilder()
        .setLease(
            lease.toBuilder()
                .setApiLevel(
                    configView.groupRuns(Release.V0_4) ? Requests.TRANSFERS_LEVEL : API_LEVEL)
                .setPosition(position)
                .setMintPrefix(configView.mintPrefix(lease.getSession())));
  }
}
