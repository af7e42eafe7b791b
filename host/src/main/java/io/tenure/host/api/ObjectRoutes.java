package io.tenure.host.api;

import static io.tenure.host.api.GameCalls.unsigned;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.core.gateway.Gateway;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.host.http.Bulky;
import io.tenure.host.http.Call;
import io.tenure.host.http.Role;
import io.tenure.host.http.Router;
import io.tenure.host.http.Shown;
import io.tenure.host.json.Count;
import io.tenure.protocol.Tag;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.IfOwned;
import io.tenure.protocol.wire.Mint;
import io.tenure.protocol.wire.Part;
import io.tenure.protocol.wire.Prefetch;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Transaction;
import io.tenure.protocol.wire.Write;
import io.tenure.protocol.wire.Written;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A game server's calls about objects. */
@SuppressWarnings("ArrayRecordComponent") // The records are only carried, never compared.
public final class ObjectRoutes {
  static final String OBJECT = "/v1/objects/{class}/{id}/";

  enum Choice {
    @JsonProperty("fail")
    FAIL,
    @JsonProperty("wait")
    WAIT,
    @JsonProperty("take")
    TAKE
  }

  record Claim(
      String session,
      @Count String request,
      boolean create,
      @Nullable Choice ifOwned,
      @Nullable Integer waitMs,
      boolean acceptLoss,
      boolean replaceOwn,
      boolean withdraw,
      @Nullable String position) {
    Claim {
      if (waitMs != null && waitMs < 0) {
        throw new IllegalArgumentException("waitMs must not be negative");
      }
    }
  }

  record NewObject(
      String session,
      @Count String request,
      byte @Nullable [] state,
      @Nullable Long dueAt,
      @Nullable String position) {}

  record Reservation(String session, @Count String request) {}

  record Announcement(String session, boolean create) {}

  record Proof(String session, String epoch) {}

  record Save(
      String session,
      String epoch,
      @Count String version,
      byte[] state,
      boolean release,
      @Nullable List<TransferRoutes.Sending> send,
      @Nullable List<String> consume,
      @Nullable Long dueAt) {}

  record Removal(
      String session,
      String epoch,
      @Count @Nullable String version,
      boolean discard,
      boolean erase) {}

  record Erasure(
      String session, @Count String request, @Nullable String position, @Nullable String tag) {}

  record Tombstone(String epoch, long erasedAt) {}

  record Granted(
      @Nullable String id,
      String epoch,
      long version,
      byte[] state,
      boolean created,
      boolean needsStanding,
      @Nullable Integer letters,
      @Nullable Long dueAt)
      implements Bulky {
    @Override
    public int bytes() {
      return state.length;
    }
  }

  record Saved(
      long version,
      boolean relaxed,
      @Nullable Integer letters,
      @Nullable List<TransferRoutes.Received> inbox) {}

  record State(long version, byte[] state) implements Shown {
    @Override
    public int bytes() {
      return state.length;
    }
  }

  public void addTo(Router router, Gateway gateway) {
    var calls = new GameCalls(gateway);
    router
        .post(
            OBJECT + "activate",
            Role.GAME_SERVER,
            Claim.class,
            (call, body) ->
                calls
                    .send(call, activate(call.path("class"), call.path("id"), body))
                    .map(ObjectRoutes::granted))
        .describe("activate", Granted.class, "Becomes the owner of an object");
    router
        .post(
            "/v1/objects/{class}",
            Role.GAME_SERVER,
            NewObject.class,
            (call, body) ->
                calls
                    .send(
                        call,
                        dated(Request.newBuilder().setMint(mint(call, body)), body.position()))
                    .map(ObjectRoutes::granted))
        .describe("mint", Granted.class, "Creates and owns an object under a minted id");
    router
        .post(
            "/v1/objects/{class}/reserve",
            Role.GAME_SERVER,
            Reservation.class,
            (call, body) ->
                calls
                    .send(
                        call,
                        Request.newBuilder()
                            .setReserve(
                                mint(
                                    call,
                                    new NewObject(
                                        body.session(), body.request(), null, null, null))))
                    .map(_ -> Done.DONE))
        .describe("reserve", Done.class, "Keeps a request number for a later mint");
    router
        .post(
            OBJECT + "prefetch",
            Role.GAME_SERVER,
            Announcement.class,
            (call, body) ->
                calls
                    .send(call, prefetch(call.path("class"), call.path("id"), body))
                    .map(_ -> Done.DONE))
        .describe("prefetch", Done.class, "Brings an object here for a later activation");
    router
        .post(
            OBJECT + "write",
            Role.GAME_SERVER,
            Save.class,
            (call, body) ->
                calls
                    .send(call, write(call, body))
                    .map(Response::getWritten)
                    .map(ObjectRoutes::saved))
        .describe("write", Saved.class, "Saves a new state");
    router
        .post(
            OBJECT + "read",
            Role.GAME_SERVER,
            Proof.class,
            (call, body) ->
                calls
                    .send(call, Request.newBuilder().setRead(hold(call, body)))
                    .map(Response::getContents)
                    .map(read -> new State(read.getVersion(), read.getState().toByteArray())))
        .describe("read", State.class, "Reads the state as its owner");
    router
        .post(
            OBJECT + "release",
            Role.GAME_SERVER,
            Proof.class,
            (call, body) ->
                calls
                    .send(call, Request.newBuilder().setRelease(hold(call, body)))
                    .map(_ -> Done.DONE))
        .describe("release", Done.class, "Lets an object go");
    router
        .post(
            OBJECT + "delete",
            Role.GAME_SERVER,
            Removal.class,
            (call, body) -> calls.send(call, delete(call, body)).map(_ -> Done.DONE))
        .describe("deleteObject", Done.class, "Deletes an owned object");
    router
        .post(
            OBJECT + "erase",
            Role.GAME_SERVER,
            Erasure.class,
            (call, body) ->
                calls
                    .send(call, erase(call, body))
                    .map(Response::getErased)
                    .map(
                        erased ->
                            new Tombstone(
                                Long.toUnsignedString(erased.getEpoch()), erased.getErasedAtMs())))
        .describe(
            "erase",
            Tombstone.class,
            "Takes and deletes an object, so that no restore brings it back");
  }

  private static Request.Builder dated(Request.Builder claim, @Nullable String position) {
    return position == null ? claim : claim.setPosition(unsigned("position", position));
  }

  static Request.Builder activate(String className, String id, Claim claim) {
    Choice choice = Objects.requireNonNullElse(claim.ifOwned(), Choice.FAIL);
    return dated(Request.newBuilder(), claim.position())
        .setActivate(
            Activate.newBuilder()
                .setClassName(className)
                .setId(id)
                .setSession(unsigned("session", claim.session()))
                .setRequest(unsigned("request", claim.request()))
                .setCreate(claim.create())
                .setIfOwned(IfOwned.valueOf(choice.name()))
                // On the wire zero means the longest wait, which is not what 0 here asks for.
                .setWaitMs(claim.waitMs() == null ? 0 : Math.max(1, claim.waitMs()))
                .setAcceptLoss(claim.acceptLoss())
                .setReplaceOwn(claim.replaceOwn())
                .setWithdraw(claim.withdraw()));
  }

  private static Mint.Builder mint(Call call, NewObject body) {
    var mint =
        Mint.newBuilder()
            .setClassName(call.path("class"))
            .setSession(unsigned("session", body.session()))
            .setRequest(unsigned("request", body.request()))
            .setDueAtMs(Objects.requireNonNullElse(body.dueAt(), 0L));
    return body.state() == null
        ? mint
        : mint.setState(UnsafeByteOperations.unsafeWrap(body.state()));
  }

  static Request.Builder prefetch(String className, String id, Announcement body) {
    return Request.newBuilder()
        .setPrefetch(
            Prefetch.newBuilder()
                .setClassName(className)
                .setId(id)
                .setSession(unsigned("session", body.session()))
                .setCreate(body.create()));
  }

  private static Request.Builder write(Call call, Save save) {
    var write =
        Write.newBuilder()
            .setHold(hold(call, new Proof(save.session(), save.epoch())))
            .setVersion(unsigned("version", save.version()))
            .setRelease(save.release())
            .setState(UnsafeByteOperations.unsafeWrap(save.state()));
    if (save.send() == null && save.consume() == null && save.dueAt() == null) {
      return Request.newBuilder().setWrite(write);
    }
    Part.Builder part = TransferRoutes.part(write, save.send(), save.consume(), save.dueAt());
    return Request.newBuilder().setTransact(Transaction.newBuilder().addParts(part));
  }

  private static Saved saved(Written written) {
    return new Saved(
        written.getVersion(),
        written.getRelaxed(),
        written.getLetters() == 0 ? null : written.getLetters(),
        written.hasInbox() ? TransferRoutes.received(written.getInbox()) : null);
  }

  private static Request.Builder delete(Call call, Removal body) {
    Hold.Builder hold =
        hold(call, new Proof(body.session(), body.epoch()))
            .setDiscard(body.discard())
            .setErase(body.erase());
    return Request.newBuilder()
        .setDelete(
            body.version() == null ? hold : hold.setVersion(unsigned("version", body.version())));
  }

  private static Request.Builder erase(Call call, Erasure body) {
    Tag seen = body.tag() == null ? new Tag(0, 0, 0) : tagIn(body.tag());
    return dated(Request.newBuilder(), body.position())
        .setActivate(
            Activate.newBuilder()
                .setClassName(call.path("class"))
                .setId(call.path("id"))
                .setSession(unsigned("session", body.session()))
                .setRequest(unsigned("request", body.request()))
                .setIfOwned(IfOwned.TAKE)
                .setSeenEpoch(seen.epoch())
                .setSeenScope(seen.scope())
                .setErase(true));
  }

  private static Tag tagIn(String tag) {
    return Tag.parse(tag)
        .orElseThrow(() -> new Refusal(ErrorCode.INVALID, "tag must be as a look gave it"));
  }

  static Hold.Builder hold(Call call, Proof proof) {
    return Hold.newBuilder()
        .setClassName(call.path("class"))
        .setId(call.path("id"))
        .setSession(unsigned("session", proof.session()))
        .setEpoch(unsigned("epoch", proof.epoch()));
  }

  static Granted granted(Response response) {
    Grant grant = response.getGrant();
    return new Granted(
        grant.getId().isEmpty() ? null : grant.getId(),
        Long.toUnsignedString(grant.getEpoch()),
        grant.getVersion(),
        grant.getState().toByteArray(),
        grant.getCreated(),
        grant.getNeedsStanding(),
        grant.getLetters() == 0 ? null : grant.getLetters(),
        grant.getDueAtMs() == 0 ? null : grant.getDueAtMs());
  }
}
