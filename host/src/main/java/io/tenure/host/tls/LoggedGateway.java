package io.tenure.host.tls;

import static java.util.stream.Collectors.joining;

import io.tenure.core.gateway.Caller;
import io.tenure.core.gateway.Gateway;
import io.tenure.core.gateway.Reply;
import io.tenure.core.rpc.Refusal;
import io.tenure.host.log.HostLog;
import io.tenure.protocol.tls.Identity;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.ObjectRef;
import io.tenure.protocol.wire.Part;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs each change that an operator asks of an object, on whichever protocol it came. */
public record LoggedGateway(Gateway gateway) implements Gateway {
  private static final Logger LOG = LoggerFactory.getLogger(LoggedGateway.class);

  @Override
  public void handle(Caller caller, Request request, Reply reply) {
    String change = Identity.isOperator(caller.principal()) ? change(request) : null;
    if (change != null) {
      Refusal bar = HostLog.barToOperators();
      if (bar != null) {
        reply.respond(
            Response.newBuilder().setId(request.getId()).setFailure(bar.failure()).build());
        return;
      }
      LOG.info("operator {} asks to {}", caller.principal(), change);
    }
    gateway.handle(caller, request, reply);
  }

  /** Null if the call changes no object. With no default, no new call slips by. */
  private static @Nullable String change(Request request) {
    return switch (request.getCallCase()) {
      case OPEN_SESSION, RENEW, CLOSE_SESSION, ROUTES, CALL_NOT_SET -> null;
      case LOOK, READ, INBOX, RELEASE, RESERVE, DUE -> null;
      case ACTIVATE -> claim(request.getActivate());
      case PREFETCH ->
          "prefetch " + name(request.getPrefetch().getClassName(), request.getPrefetch().getId());
      case MINT -> "mint in " + name(request.getMint().getClassName(), "");
      case WRITE -> "write " + name(request.getWrite().getHold());
      case DELETE ->
          (request.getDelete().getErase() ? "erase " : "delete ") + name(request.getDelete());
      case POST -> "post to " + name(request.getPost().getTo());
      case UPDATE -> "update " + name(request.getUpdate().getOf());
      case TRANSACT ->
          request.getTransact().getPartsList().stream()
              .map(LoggedGateway::write)
              .collect(joining(", and "));
    };
  }

  private static String claim(Activate claim) {
    return (claim.getWithdraw() ? "withdraw from " : claim.getErase() ? "erase " : "activate ")
        + name(claim.getClassName(), claim.getId())
        + (claim.getAcceptLoss() ? ", accepting any loss" : "");
  }

  private static String write(Part part) {
    return "write "
        + name(part.getWrite().getHold())
        + part.getSendList().stream()
            .map(letter -> ", sending to " + name(letter.getTo()))
            .collect(joining());
  }

  private static String name(Hold hold) {
    return name(hold.getClassName(), hold.getId());
  }

  private static String name(ObjectRef object) {
    return name(object.getClassName(), object.getId());
  }

  /** Nothing has checked it yet, so it may be huge, or hold a line break. */
  private static String name(String className, String id) {
    return "%.64s/%.256s"
        .formatted(className, id)
        .replaceAll("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]", "?");
  }
}
