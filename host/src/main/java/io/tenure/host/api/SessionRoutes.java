package io.tenure.host.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.tenure.core.gateway.Gateway;
import io.tenure.core.gateway.HttpLease;
import io.tenure.core.gateway.Origins;
import io.tenure.core.rpc.Done;
import io.tenure.host.http.Call;
import io.tenure.host.http.Role;
import io.tenure.host.http.Router;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.Lease;
import io.tenure.protocol.wire.OpenSession;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.SessionRef;
import io.tenure.protocol.wire.Tenancy;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Opening, renewing and closing a game server's session. */
public final class SessionRoutes {
  record Open(@Nullable String label, @Nullable String group) {
    Open {
      if (group != null) {
        Ids.checkGroupTag(group);
      }
    }
  }

  record Opened(
      String session,
      int ttlMs,
      int standingMs,
      List<String> standingClasses,
      String mintPrefix,
      int apiLevel,
      @Nullable String position) {}

  record Renewed(
      int ttlMs,
      int standingMs,
      List<String> standingClasses,
      String mintPrefix,
      int apiLevel,
      @Nullable String position,
      List<Notice> wanted,
      List<Notice> revoked,
      List<Notice> doubted,
      @Nullable List<Notice> mail) {}

  record Notice(
      @JsonProperty("class") String className, String id, String epoch, @Nullable Boolean waits) {}

  public void addTo(Router router, Gateway gateway, Origins origins) {
    var calls = new GameCalls(gateway);
    router
        .post(
            "/v1/sessions",
            Role.GAME_SERVER,
            Open.class,
            (call, body) -> {
              if (body.group() != null) {
                origins.requireGroup(body.group());
              } else {
                GameCalls.requireNamedGroup(call);
              }
              var open =
                  OpenSession.newBuilder().setLabel(Objects.requireNonNullElse(body.label(), ""));
              return calls
                  .send(call, Request.newBuilder().setOpenSession(open))
                  .map(response -> opened(response.getLease()));
            })
        .describe("openSession", Opened.class, "Opens a game server's session");
    router
        .post(
            "/v1/sessions/{session}/renew",
            Role.GAME_SERVER,
            call ->
                calls
                    .send(call, Request.newBuilder().setRenew(session(call)))
                    .map(response -> renewed(response.getLease())))
        .describe("renewSession", Renewed.class, "Renews a session's lease, and gives its notices");
    router
        .delete(
            "/v1/sessions/{session}",
            Role.GAME_SERVER,
            call ->
                calls
                    .send(call, Request.newBuilder().setCloseSession(session(call)))
                    .map(_ -> Done.DONE))
        .describe("closeSession", Done.class, "Closes a session, which frees its objects");
  }

  private static SessionRef.Builder session(Call call) {
    return SessionRef.newBuilder().setSession(GameCalls.unsigned("session", call.path("session")));
  }

  private static Opened opened(Lease lease) {
    return new Opened(
        Long.toUnsignedString(lease.getSession()),
        HttpLease.ttlMs(lease),
        lease.getStandingMs(),
        lease.getStandingClassesList(),
        lease.getMintPrefix(),
        lease.getApiLevel(),
        position(lease));
  }

  private static Renewed renewed(Lease lease) {
    return new Renewed(
        HttpLease.ttlMs(lease),
        lease.getStandingMs(),
        lease.getStandingClassesList(),
        lease.getMintPrefix(),
        lease.getApiLevel(),
        position(lease),
        notices(lease.getWantedList()),
        notices(lease.getRevokedList()),
        notices(lease.getDoubtedList()),
        lease.getMailCount() == 0 ? null : notices(lease.getMailList()));
  }

  private static @Nullable String position(Lease lease) {
    return lease.getPosition() == 0 ? null : Long.toString(lease.getPosition());
  }

  private static List<Notice> notices(List<Tenancy> tenancies) {
    return tenancies.stream()
        .map(
            t ->
                new Notice(
                    t.getClassName(),
                    t.getId(),
                    Long.toUnsignedString(t.getEpoch()),
                    t.getWaits() ? true : null))
        .toList();
  }
}
