package io.tenure.host.tls;

import io.tenure.core.gateway.Caller;
import io.tenure.core.gateway.Gateway;
import io.tenure.core.gateway.Reply;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.tls.Identity;
import io.tenure.protocol.tls.Rights;
import io.tenure.protocol.tls.Rights.Use;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Part;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;

/** Holds the calls of a limited certificate to its rights, on whichever protocol they came. */
public record LimitedGateway(Gateway gateway) implements Gateway {
  @Override
  public void handle(Caller caller, Request request, Reply reply) {
    Rights rights = Identity.limitsOf(caller.principal());
    if (rights == null || (!erases(request) && allows(rights, request))) {
      gateway.handle(caller, request, reply);
      return;
    }
    var refusal =
        new Refusal(
            ErrorCode.FORBIDDEN,
            erases(request)
                ? "a limited certificate may not erase; delete without `erase`, or use a game server's or an operator's"
                : "this certificate may only "
                    + rights
                    + "; make another with `tenure certs limited`");
    reply.respond(
        Response.newBuilder().setId(request.getId()).setFailure(refusal.failure()).build());
  }

  private static boolean erases(Request request) {
    return request.getDelete().getErase() || request.getActivate().getErase();
  }

  /** The clients open a session whatever they are for. With no default, no new call slips by. */
  private static boolean allows(Rights rights, Request request) {
    return switch (request.getCallCase()) {
      case OPEN_SESSION, RENEW, CLOSE_SESSION, ROUTES, CALL_NOT_SET -> true;
      case LOOK -> rights.allow(Use.LOOK, request.getLook().getClassName());
      case POST -> rights.allow(Use.POST, request.getPost().getTo().getClassName());
      case UPDATE -> rights.allow(Use.UPDATE, request.getUpdate().getOf().getClassName());
      case ACTIVATE -> rights.allow(Use.OWN, request.getActivate().getClassName());
      case PREFETCH -> rights.allow(Use.OWN, request.getPrefetch().getClassName());
      case DUE -> rights.allow(Use.OWN, request.getDue().getClassName());
      case MINT -> rights.allow(Use.OWN, request.getMint().getClassName());
      case RESERVE -> rights.allow(Use.OWN, request.getReserve().getClassName());
      case WRITE -> rights.allow(Use.OWN, request.getWrite().getHold().getClassName());
      case READ -> rights.allow(Use.OWN, request.getRead().getClassName());
      case INBOX -> rights.allow(Use.OWN, request.getInbox().getClassName());
      case RELEASE -> rights.allow(Use.OWN, request.getRelease().getClassName());
      case DELETE -> rights.allow(Use.OWN, request.getDelete().getClassName());
      case TRANSACT ->
          request.getTransact().getPartsList().stream().allMatch(part -> allows(rights, part));
    };
  }

  private static boolean allows(Rights rights, Part part) {
    return rights.allow(Use.OWN, part.getWrite().getHold().getClassName())
        && part.getSendList().stream()
            .allMatch(letter -> rights.allow(Use.OWN, letter.getTo().getClassName()));
  }
}
