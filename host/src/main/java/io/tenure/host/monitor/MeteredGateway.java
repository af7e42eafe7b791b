package io.tenure.host.monitor;

import io.tenure.core.gateway.Caller;
import io.tenure.core.gateway.Gateway;
import io.tenure.core.gateway.Reply;
import io.tenure.core.port.Scheduler;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import java.util.function.LongConsumer;

/**
 * Counts and times game servers' calls. One that is passed on to another host does not go through
 * that host's meter, so each is counted once, where it came in.
 *
 * @param localWaits told how long each grant took that needed no other cluster
 */
record MeteredGateway(Gateway gateway, Scheduler clock, Tally tally, LongConsumer localWaits)
    implements Gateway {
  @Override
  public void handle(Caller caller, Request request, Reply reply) {
    gateway.handle(
        caller,
        request,
        new Metered(this, request.getCallCase(), classOf(request), clock.nowNanos(), reply));
  }

  /** Of the calls that are timed. An atomic write goes by its first part. */
  private static String classOf(Request request) {
    return switch (request.getCallCase()) {
      case WRITE -> request.getWrite().getHold().getClassName();
      case ACTIVATE -> request.getActivate().getClassName();
      case MINT -> request.getMint().getClassName();
      case TRANSACT ->
          request.getTransact().getPartsCount() == 0
              ? ""
              : request.getTransact().getParts(0).getWrite().getHold().getClassName();
      default -> "";
    };
  }

  private record Metered(
      MeteredGateway meter, Request.CallCase call, String className, long beganNanos, Reply reply)
      implements Reply {
    @Override
    public void respond(Response response) {
      meter.tally.add(call, className, response, waitedNanos());
      reply.respond(response);
    }

    @Override
    public void granted(long id, Grant grant) {
      Wait wait = Wait.of(call, grant);
      long waitedNanos = waitedNanos();
      meter.tally.addSuccess(call, className, wait, waitedNanos);
      if (wait == Wait.LOCAL) {
        meter.localWaits.accept(waitedNanos);
      }
      reply.granted(id, grant);
    }

    @Override
    public void written(long id, long version, boolean relaxed) {
      meter.tally.addSuccess(call, className, Wait.WRITE, waitedNanos());
      reply.written(id, version, relaxed);
    }

    @Override
    public void done(long id) {
      meter.tally.addSuccess(call, className, null, 0);
      reply.done(id);
    }

    private long waitedNanos() {
      return meter.clock.nowNanos() - beganNanos;
    }
  }
}
