package io.tenure.host.monitor;

import io.tenure.core.gateway.Caller;
import io.tenure.core.gateway.Gateway;
import io.tenure.core.gateway.Reply;
import io.tenure.core.port.Scheduler;
import io.tenure.protocol.wire.Request;

/**
 * Counts and times game servers' calls. One that is passed on to another host does not go through
 * that host's meter, so each is counted once, where it came in.
 */
record MeteredGateway(Gateway gateway, Scheduler clock, Tally tally) implements Gateway {
  @Override
  public void handle(Caller caller, Request request, Reply reply) {
    Request.CallCase call = request.getCallCase();
    long beganNanos = clock.nowNanos();
    gateway.handle(
        caller,
        request,
        response -> {
          tally.add(call, response, clock.nowNanos() - beganNanos);
          reply.respond(response);
        });
  }
}
