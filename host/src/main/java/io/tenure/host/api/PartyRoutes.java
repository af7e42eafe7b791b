package io.tenure.host.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.tenure.core.gateway.Gateway;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.work.Memory;
import io.tenure.core.work.Permit;
import io.tenure.host.http.Bulky;
import io.tenure.host.http.Call;
import io.tenure.host.http.Problem;
import io.tenure.host.http.Role;
import io.tenure.host.http.Router;
import io.tenure.host.json.Count;
import io.tenure.host.net.Unread;
import io.tenure.protocol.Limits;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Activates or prefetches many objects side by side. A connection's requests are carried out one at
 * a time, so on HTTP that needs a call of its own.
 */
public final class PartyRoutes {
  private static final int MOST_STATE_BYTES = 24 << 20;

  private final Memory memory;

  record Member(
      @JsonProperty("class") String className, String id, @Count @Nullable String request) {}

  record Claims(
      String session,
      List<Member> objects,
      boolean create,
      ObjectRoutes.@Nullable Choice ifOwned,
      @Nullable Integer waitMs,
      boolean acceptLoss,
      boolean replaceOwn,
      @Nullable String position) {
    ObjectRoutes.Claim of(Member member) {
      if (member.request() == null || (waitMs != null && waitMs < 0)) {
        throw new Refusal(
            ErrorCode.INVALID, "each object needs a request, and waitMs must not be negative");
      }
      return new ObjectRoutes.Claim(
          session,
          member.request(),
          create,
          ifOwned,
          waitMs,
          acceptLoss,
          replaceOwn,
          false,
          position);
    }
  }

  record Announcements(String session, List<Member> objects, boolean create) {}

  /** A prefetch that was taken has neither. */
  record Result(ObjectRoutes.@Nullable Granted grant, @Nullable Problem failure) {}

  record Results(List<Result> results) implements Bulky {
    @Override
    public int bytes() {
      return results.stream()
          .mapToInt(each -> each.grant() == null ? 0 : each.grant().bytes())
          .sum();
    }
  }

  public PartyRoutes(Memory memory) {
    this.memory = memory;
  }

  public void addTo(Router router, Gateway gateway) {
    var calls = new GameCalls(gateway);
    router
        .post(
            "/v1/activate",
            Role.GAME_SERVER,
            Claims.class,
            (call, body) ->
                sendAll(
                    calls,
                    call,
                    body.objects(),
                    each -> ObjectRoutes.activate(each.className(), each.id(), body.of(each))))
        .describe(
            "activateAll", Results.class, "Activates up to 100 objects, with a result for each");
    router
        .post(
            "/v1/prefetch",
            Role.GAME_SERVER,
            Announcements.class,
            (call, body) ->
                sendAll(
                    calls,
                    call,
                    body.objects(),
                    each ->
                        ObjectRoutes.prefetch(
                            each.className(),
                            each.id(),
                            new ObjectRoutes.Announcement(body.session(), body.create()))))
        .describe("prefetchAll", Results.class, "Prefetches up to 100 objects");
  }

  /** Every request is built before any is sent, so that a malformed one claims nothing. */
  private Async<Results> sendAll(
      GameCalls calls, Call call, List<Member> members, Function<Member, Request.Builder> request) {
    if (members.size() > Limits.JOINT_OBJECTS) {
      throw new Refusal(
          ErrorCode.TOO_LARGE, "a party is at most " + Limits.JOINT_OBJECTS + " objects");
    }
    List<Request.Builder> requests =
        TransferRoutes.listed("objects", members).stream().map(request).toList();
    var bytes = new AtomicInteger();
    Permit permit = memory.permit(Memory.Use.GATHERING);
    Async<List<Result>> all =
        Async.all(
            requests.stream()
                .map(
                    each ->
                        calls
                            .send(call, each)
                            .map(response -> result(response, bytes, permit))
                            .recover(
                                refusal ->
                                    Async.of(new Result(null, Problem.of(refusal.failure())))))
                .toList());
    all.always(permit::close);
    return all.map(Results::new);
  }

  private static Result result(Response response, AtomicInteger bytes, Permit permit) {
    if (bytes.addAndGet(response.getGrant().getState().size()) > MOST_STATE_BYTES) {
      throw new Refusal(
          ErrorCode.UNKNOWN, "the answer has no room for this state; repeat its activation alone");
    }
    try {
      permit.take(response.getGrant().getState().size());
    } catch (Refusal full) {
      throw Unread.dropped(false, full.reason());
    }
    return new Result(response.hasGrant() ? ObjectRoutes.granted(response) : null, null);
  }
}
