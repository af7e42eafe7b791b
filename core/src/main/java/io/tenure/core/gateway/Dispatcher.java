package io.tenure.core.gateway;

import io.tenure.core.port.Scheduler;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.ServedShards;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ForwardedCall;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import java.util.function.Supplier;

/**
 * Sorts clients' calls: one about an object becomes an {@link ObjectCall}; the rest are for
 * control.
 */
final class Dispatcher implements Gateway {
  private final ConfigView configView;
  private final SessionGateway sessions;
  private final RouteWatchers routes;
  private final ObjectCalls objectCalls;

  private final Router router;

  Dispatcher(
      Scheduler scheduler,
      Messenger messenger,
      ConfigView configView,
      ServedShards servedShards,
      RouteWatchers routes,
      ObjectCalls objectCalls,
      Intake intake) {
    this.configView = configView;
    sessions = new SessionGateway(configView);
    this.routes = routes;
    this.objectCalls = objectCalls;
    var origins = new Origins(configView::group);
    router =
        new Router(
            configView, servedShards, origins, new Forwarders(scheduler, configView), intake);
    messenger.serve(
        ForwardedCall.class,
        Messenger.Scope.CLUSTER,
        (from, call) -> handle(new Router.Forwarded(from, call.getPrincipal()), call.getRequest()));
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
      case OPEN_SESSION, RENEW, CLOSE_SESSION, CALL_NOT_SET ->
          sessions.handle(caller, request, reply);
      case ROUTES ->
          answer(
              configView,
              request,
              reply,
              () -> Async.of(Response.newBuilder().setRoutes(routes.ask(caller, request))));
      default -> new ObjectCall(router, objectCalls, caller, request, reply).admit();
    }
  }

  static void answer(
      ConfigView configView, Request request, Reply reply, Supplier<Async<Response.Builder>> step) {
    long id = request.getId();
    Async.attempt(step)
        .whenDone(
            answer -> reply.respond(answer.setId(id).build()),
            refusal -> refuse(configView, id, refusal, reply));
  }
}
