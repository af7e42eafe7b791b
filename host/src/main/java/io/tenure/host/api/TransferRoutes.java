package io.tenure.host.api;

import static io.tenure.host.api.GameCalls.unsigned;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.core.gateway.Gateway;
import io.tenure.core.rpc.Refusal;
import io.tenure.host.http.Call;
import io.tenure.host.http.Role;
import io.tenure.host.http.Router;
import io.tenure.host.http.Shown;
import io.tenure.host.json.Count;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.AskDue;
import io.tenure.protocol.wire.DueList;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Inbox;
import io.tenure.protocol.wire.ObjectRef;
import io.tenure.protocol.wire.Outgoing;
import io.tenure.protocol.wire.Part;
import io.tenure.protocol.wire.Post;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Transaction;
import io.tenure.protocol.wire.Update;
import io.tenure.protocol.wire.Write;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Atomic writes, inboxes, posts, looks, updates and due objects. Letters are sent with {@link
 * ObjectRoutes}' write.
 */
@SuppressWarnings("ArrayRecordComponent") // The records are only carried, never compared.
public final class TransferRoutes {
  record Sending(
      @JsonProperty("class") String className,
      String id,
      byte[] body,
      @Nullable String returnAfterMs) {
    Outgoing toWire() {
      return Outgoing.newBuilder()
          .setTo(Requests.name(className, id))
          .setBody(UnsafeByteOperations.unsafeWrap(body))
          .setReturnAfterMs(returnAfterMs == null ? 0 : unsigned("returnAfterMs", returnAfterMs))
          .build();
    }
  }

  record Name(@JsonProperty("class") String className, String id) {}

  record Received(String letter, @Nullable Name from, byte[] body, @Nullable ErrorCode returned) {}

  record Letters(List<Received> inbox) implements Shown {
    @Override
    public int bytes() {
      return inbox.stream().mapToInt(letter -> letter.body().length).sum();
    }
  }

  record OneWrite(
      @JsonProperty("class") String className,
      String id,
      String epoch,
      @Count String version,
      byte[] state,
      @Nullable List<String> consume,
      @Nullable Long dueAt) {}

  record Writes(String session, List<OneWrite> writes) {}

  record AllSaved(List<Long> versions) {}

  record Seen(
      long version,
      byte[] state,
      long changedAt,
      String writer,
      @Nullable String tag,
      @Nullable Long dueAt)
      implements Shown {
    @Override
    public int bytes() {
      return state.length;
    }
  }

  record Posting(String key, String issuedAt, byte[] body) {}

  record Change(
      String tag,
      String key,
      byte[] state,
      @Nullable String caller,
      @Nullable String writer,
      @Nullable Long dueAt) {}

  record Changed(long version, String tag) {}

  record Delivered(boolean repeat) {}

  record Asking(String session, @Nullable Integer most, @Nullable Integer waitMs) {
    Asking {
      if ((most != null && most < 0) || (waitMs != null && waitMs < 0)) {
        throw new IllegalArgumentException("most and waitMs must not be negative");
      }
    }
  }

  record Offer(String id, long dueAt) {}

  record Offers(List<Offer> due) {}

  public void addTo(Router router, Gateway gateway) {
    var calls = new GameCalls(gateway);
    router
        .post(
            "/v1/write",
            Role.GAME_SERVER,
            Writes.class,
            (call, body) ->
                calls
                    .send(call, Request.newBuilder().setTransact(transaction(body)))
                    .map(
                        _ ->
                            new AllSaved(
                                body.writes().stream()
                                    .map(each -> unsigned("version", each.version()))
                                    .toList())))
        .describe("writeAtomically", AllSaved.class, "Saves several owned objects: all or none");
    router
        .post(
            ObjectRoutes.OBJECT + "inbox",
            Role.GAME_SERVER,
            ObjectRoutes.Proof.class,
            (call, body) ->
                calls
                    .send(call, Request.newBuilder().setInbox(ObjectRoutes.hold(call, body)))
                    .map(response -> new Letters(received(response.getInbox()))))
        .describe("inbox", Letters.class, "Reads an owned object's letters");
    router
        .post(
            ObjectRoutes.OBJECT + "letters",
            Role.GAME_SERVER,
            Posting.class,
            (call, body) ->
                calls
                    .send(call, Request.newBuilder().setPost(post(call, body)))
                    .map(response -> new Delivered(response.getPosted().getRepeat())))
        .describe(
            "postLetter",
            Delivered.class,
            "Delivers a letter from no object, once for its key",
            Call.GROUP);
    router
        .get(
            ObjectRoutes.OBJECT + "look",
            Role.GAME_SERVER,
            call ->
                calls
                    .send(call, Request.newBuilder().setLook(nameIn(call)))
                    .map(Response::getContents)
                    .map(
                        seen ->
                            new Seen(
                                seen.getVersion(),
                                seen.getState().toByteArray(),
                                seen.getChangedAtMs(),
                                seen.getWriter(),
                                seen.getTag().isEmpty() ? null : seen.getTag(),
                                seen.getDueAtMs() == 0 ? null : seen.getDueAtMs())))
        .describe(
            "look", Seen.class, "Gives the last saved state without owning the object", Call.GROUP);
    router
        .post(
            ObjectRoutes.OBJECT + "update",
            Role.GAME_SERVER,
            Change.class,
            (call, body) ->
                calls
                    .send(call, Request.newBuilder().setUpdate(update(call, body)))
                    .map(Response::getUpdated)
                    .map(made -> new Changed(made.getVersion(), made.getTag())))
        .describe(
            "update",
            Changed.class,
            "Saves an object with no owner, if it is as a look saw",
            Call.GROUP);
    router
        .post(
            "/v1/due/{class}",
            Role.GAME_SERVER,
            Asking.class,
            (call, body) ->
                calls
                    .send(call, Request.newBuilder().setDue(asking(call, body)))
                    .map(response -> offers(response.getDue())))
        .describe("due", Offers.class, "Names objects that are due and have no owner");
  }

  private static AskDue.Builder asking(Call call, Asking body) {
    return AskDue.newBuilder()
        .setClassName(call.path("class"))
        .setSession(unsigned("session", body.session()))
        .setMost(Objects.requireNonNullElse(body.most(), 0))
        .setWaitMs(Objects.requireNonNullElse(body.waitMs(), 0));
  }

  private static Offers offers(DueList list) {
    return new Offers(
        list.getDueList().stream().map(due -> new Offer(due.getId(), due.getDueAtMs())).toList());
  }

  static Part.Builder part(
      Write.Builder write,
      @Nullable List<Sending> send,
      @Nullable List<String> consume,
      @Nullable Long dueAt) {
    Part.Builder part = Part.newBuilder().setWrite(write);
    listed("send", send).forEach(letter -> part.addSend(letter.toWire()));
    listed("consume", consume).forEach(id -> part.addConsume(unsigned("a letter to consume", id)));
    return dueAt == null ? part : part.setDueAtMs(dueAt);
  }

  static List<Received> received(Inbox inbox) {
    return inbox.getLettersList().stream()
        .map(
            letter ->
                new Received(
                    Long.toUnsignedString(letter.getId()),
                    letter.hasFrom()
                        ? new Name(letter.getFrom().getClassName(), letter.getFrom().getId())
                        : null,
                    letter.getBody().toByteArray(),
                    letter.hasReturned() ? letter.getReturned() : null))
        .toList();
  }

  static <T> List<T> listed(String name, @Nullable List<T> list) {
    if (list != null && list.stream().anyMatch(Objects::isNull)) {
      throw new Refusal(ErrorCode.INVALID, name + " may not contain null");
    }
    return list == null ? List.of() : list;
  }

  private static Transaction.Builder transaction(Writes body) {
    var transaction = Transaction.newBuilder();
    for (OneWrite each : listed("writes", body.writes())) {
      var hold =
          Hold.newBuilder()
              .setClassName(each.className())
              .setId(each.id())
              .setSession(unsigned("session", body.session()))
              .setEpoch(unsigned("epoch", each.epoch()));
      var write =
          Write.newBuilder()
              .setHold(hold)
              .setVersion(unsigned("version", each.version()))
              .setState(UnsafeByteOperations.unsafeWrap(each.state()));
      transaction.addParts(part(write, null, each.consume(), each.dueAt()));
    }
    return transaction;
  }

  private static Post.Builder post(Call call, Posting body) {
    return Post.newBuilder()
        .setTo(nameIn(call))
        .setKey(body.key())
        .setIssuedAtMs(unsigned("issuedAt", body.issuedAt()))
        .setBody(UnsafeByteOperations.unsafeWrap(body.body()));
  }

  private static Update.Builder update(Call call, Change body) {
    var update = Update.newBuilder();
    return (body.dueAt() == null ? update : update.setDueAtMs(body.dueAt()))
        .setOf(nameIn(call))
        .setTag(body.tag())
        .setKey(body.key())
        .setState(UnsafeByteOperations.unsafeWrap(body.state()))
        .setCaller(Objects.requireNonNullElse(body.caller(), ""))
        .setWriter(Objects.requireNonNullElse(body.writer(), ""));
  }

  private static ObjectRef nameIn(Call call) {
    return Requests.name(call.path("class"), call.path("id"));
  }
}
