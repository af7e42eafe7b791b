package io.tenure.host.monitor;

import io.tenure.core.gateway.Caller;
import io.tenure.core.gateway.Gateway;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;

/**
 * Counts and times game servers' calls. One that is passed on to another host does not go through
 * that host's meter, so each is counted once, where it came in.
 */
record MeteredGateway(Gateway gateway, Scheduler clock, Tally tally) implements Gateway {
  @Override
  public Async<Response> handle(Caller caller, Request request) {
    Request.CallCase call = request.getCallCase();
    long beganNanos = clock.nowNanos();
    Async<Response> response = gateway.handle(caller, request);
    response.always(() -> tally.add(call, response.now(), clock.nowNanos() - beganNanos));
    return response;
  }
}
