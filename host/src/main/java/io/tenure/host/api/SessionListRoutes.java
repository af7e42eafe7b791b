package io.tenure.host.api;

import io.tenure.core.Node;
import io.tenure.core.gateway.Origins;
import io.tenure.core.rpc.Async;
import io.tenure.core.session.Sessions.Session;
import io.tenure.host.http.Role;
import io.tenure.host.http.RouteSet;
import io.tenure.host.http.Router;
import java.util.List;

/** An operator's view of this cluster's sessions. */
public final class SessionListRoutes implements RouteSet {
  /** A live session. {@code principal} is from the certificate that opened it. */
  public record Listed(String session, String label, String principal) {
    static Listed of(Session live) {
      return new Listed(Long.toUnsignedString(live.id()), live.label(), live.principal());
    }
  }

  /** Oldest first. */
  public record Listing(List<Listed> sessions) {}

  /** False while the session's last lease may still run. */
  public record Ended(boolean ended) {}

  @Override
  public void addTo(Router router, Node node) {
    router
        .get(
            "/v1/sessions",
            Role.OPERATOR,
            _ -> Async.of(new Listing(node.sessions().all().stream().map(Listed::of).toList())))
        .describe("listSessions", Listing.class, "Lists the cluster's sessions");
    router
        .post(
            "/v1/sessions/{session}/end",
            Role.OPERATOR,
            call -> {
              long session = GameCalls.unsigned("session", call.path("session"));
              new Origins(node.group()::view).requireOwn(session);
              return node.sessions().dismiss(session).map(Ended::new);
            })
        .describe("endSession", Ended.class, "Ends a hung game server's session");
  }
}
