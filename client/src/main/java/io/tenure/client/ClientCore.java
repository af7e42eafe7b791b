package io.tenure.client;

import com.google.protobuf.ByteString;
import io.tenure.client.port.ClientPorts;
import io.tenure.protocol.Ids;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Repeats;
import io.tenure.protocol.Requests;
import io.tenure.protocol.Tag;
import io.tenure.protocol.wire.Contents;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.Mint;
import io.tenure.protocol.wire.ObjectRef;
import io.tenure.protocol.wire.Post;
import io.tenure.protocol.wire.Posted;
import io.tenure.protocol.wire.Prefetch;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Updated;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The client's logic, with no thread, socket or clock of its own. Call it only on the thread of its
 * ports. {@code Tenure} wraps it for any thread.
 */
public final class ClientCore {
  /** Activations under way at once. */
  public static final int MAX_OPEN_CLAIMS = 100_000;

  private static final long TIDYING_POLL_NANOS = 20_000_000L;

  private final Context context;
  private final SessionKeeper keeper;
  private final Updating updating;
  private int openClaims;
  private int openMints;
  private boolean closing;

  /** Starts to open a session, and keeps one open until {@link #close}. */
  public ClientCore(ClientPorts ports, Options options) {
    var router = new Router(ports, options, this::notice);
    context =
        new Context(
            ports,
            options.withObserver(GuardedObserver.of(options.observer(), ports)),
            router,
            new RetryBudget(ports));
    keeper = new SessionKeeper(context);
    updating = new Updating(context, keeper);
    keeper.open();
  }

  /** Gives the session's id once there is one. Other calls need not wait for this. */
  public void awaitSession(Callback<Long> callback) {
    keeper.withSession(
        context.deadline(), Callback.of(session -> callback.done(session.id()), callback::failed));
  }

  public boolean hasSession() {
    Session session = keeper.current();
    return session != null && session.valid();
  }

  /** Returns what ends the claim's wait for an owner. The callback is told in any case. */
  public Runnable activate(String className, String id, Claim claim, Callback<Holding> callback) {
    if (Ids.isUnicode(id)) {
      return claim(className, id, null, claim, callback);
    }
    callback.failed(Failures.of(ErrorCode.INVALID, Ids.NOT_UNICODE));
    return () -> {};
  }

  /**
   * Activates all of the objects or none, and gives them in that order. Returns what cancels it.
   */
  public Runnable activateTogether(
      List<ObjectName> names, Claim claim, Callback<List<Holding>> callback) {
    return JointClaim.start(this, context, names, claim, callback);
  }

  /** Creates and activates an object under an id that Tenure chooses. Returns what withdraws it. */
  public Runnable mint(String className, Callback<Holding> callback) {
    return mint(Mint.newBuilder().setClassName(className).build(), callback);
  }

  /** The same, with a state that is saved as version 1. */
  public Runnable mint(String className, ByteString state, Callback<Holding> callback) {
    return mint(Mint.newBuilder().setClassName(className).setState(state).build(), callback);
  }

  /** The same, for a draft that lacks only its session and request number. */
  public Runnable mint(Mint draft, Callback<Holding> callback) {
    if (draft.getState().size() > Limits.STATE_BYTES) {
      callback.failed(Failures.tooLarge(draft.getState()));
      return () -> {};
    }
    return claim(draft.getClassName(), null, draft, Claim.FAIL, callback);
  }

  /** Activates an object that is due, if one is in time. Returns what cancels it. */
  public Runnable claimDue(String className, Duration wait, Callback<Optional<Holding>> callback) {
    var claim = new DueClaim(this, context, keeper, className, wait.toNanos(), callback);
    claim.ask();
    return claim::cancel;
  }

  /** For the grant of a mint that was given up. Nobody else knows its id, to delete it by. */
  void deleteUnclaimed(Holding minted) {
    new Orphan(context, keeper, minted.slot().name(), minted.grant().getVersion()).delete(minted);
  }

  /**
   * Has an object brought to this cluster, for an activation that will follow. Gives false if the
   * cluster cannot do that just now, and fails only if the request itself is wrong.
   */
  public void prefetch(String className, String id, boolean create, Callback<Boolean> callback) {
    Session session = keeper.current();
    if (!Ids.isUnicode(id)) {
      callback.failed(Failures.of(ErrorCode.INVALID, Ids.NOT_UNICODE));
    } else if (session == null) {
      callback.done(false);
    } else {
      var call = Prefetch.newBuilder().setClassName(className).setId(id).setCreate(create);
      new Hint(
              session,
              new ObjectName(className, id),
              Request.newBuilder().setPrefetch(call.setSession(session.id())),
              verdict -> {
                if (Failures.is(verdict, ErrorCode.INVALID)
                    || Failures.is(verdict, ErrorCode.TOO_LARGE)) {
                  callback.failed(verdict.getFailure());
                } else {
                  callback.done(!verdict.hasFailure());
                }
              })
          .start();
    }
  }

  /** Puts a letter in an object's inbox, once for each key. */
  public void post(
      String className,
      String id,
      String key,
      long issuedAtMs,
      ByteString body,
      Callback<Posted> callback) {
    if (!Ids.isUnicode(id) || !Ids.isUnicode(key)) {
      callback.failed(Failures.of(ErrorCode.INVALID, Ids.NOT_UNICODE));
      return;
    }
    ObjectRef to = Requests.name(className, id);
    var post = Post.newBuilder().setTo(to).setKey(key).setIssuedAtMs(issuedAtMs).setBody(body);
    Errand.run(
        keeper,
        context.deadline(),
        to,
        Request.newBuilder().setPost(post),
        Callback.of(
            answer -> callback.done(answer.getPosted()),
            failure -> callback.failed(Repeats.ofPost(failure))));
  }

  /** An object's last saved state, wherever it is and whoever owns it. */
  public void look(String className, String id, Callback<Contents> callback) {
    if (!Ids.isUnicode(id)) {
      callback.failed(Failures.of(ErrorCode.INVALID, Ids.NOT_UNICODE));
      return;
    }
    ObjectRef name = Requests.name(className, id);
    Errand.run(
        keeper,
        context.deadline(),
        name,
        Request.newBuilder().setLook(name),
        callback.from(Response::getContents));
  }

  /** Saves the next version of an object that has no owner, if it is as the tag says. */
  public void update(
      String className, String id, String tag, ByteString state, Callback<Updated> callback) {
    update(className, id, tag, state, OptionalLong.empty(), callback);
  }

  /** The same, and sets or clears its due time. */
  public void update(
      String className,
      String id,
      String tag,
      ByteString state,
      OptionalLong dueAtMs,
      Callback<Updated> callback) {
    if (!Ids.isUnicode(id)) {
      callback.failed(Failures.of(ErrorCode.INVALID, Ids.NOT_UNICODE));
    } else if (state.size() > Limits.STATE_BYTES) {
      callback.failed(Failures.tooLarge(state));
    } else if (tag.isEmpty()) {
      callback.failed(Failures.NO_TAG);
    } else if (Tag.parse(tag).isEmpty()) {
      callback.failed(Failures.of(ErrorCode.INVALID, Tag.MALFORMED));
    } else {
      updating.start(new ObjectName(className, id), tag, state, dueAtMs, callback);
    }
  }

  /** Ends the session and with it all ownership. Calls under way fail, as unknown if sent. */
  public void close(Runnable done) {
    keeper.close(
        () -> {
          context.router().close();
          done.run();
        });
  }

  /** Closes once every mint is told or undone, or the timeout has passed. No other may begin. */
  void tidyAndClose(Runnable done) {
    closing = true;
    closeWhenTidy(context.deadline(), done);
  }

  private void closeWhenTidy(long deadline, Runnable done) {
    boolean tidy = openMints == 0 && keeper.unwantedMints().isEmpty();
    if (!tidy && deadline - context.now() > 0) {
      context.ports().after(TIDYING_POLL_NANOS, () -> closeWhenTidy(deadline, done));
    } else {
      close(done);
    }
  }

  private Runnable claim(
      String className,
      @Nullable String id,
      @Nullable Mint mint,
      Claim claim,
      Callback<Holding> callback) {
    if (openClaims >= MAX_OPEN_CLAIMS) {
      callback.failed(
          Failures.of(ErrorCode.OVERLOADED, MAX_OPEN_CLAIMS + " activations are under way"));
      return () -> {};
    }
    if (closing && id == null) {
      callback.failed(Failures.CLOSED);
      return () -> {};
    }
    int mints = id == null ? 1 : 0;
    openClaims++;
    openMints += mints;
    var counted =
        new Callback<Holding>() {
          @Override
          public void done(Holding holding) {
            openClaims--;
            openMints -= mints;
            callback.done(holding);
          }

          @Override
          public void failed(Failure failure) {
            openClaims--;
            openMints -= mints;
            callback.failed(failure);
          }
        };
    var claimant = new Claimant(context, keeper, className, id, mint, claim, counted);
    claimant.submit();
    return claimant::cancel;
  }

  private void notice(Response notice) {
    if (notice.hasWanted()) {
      keeper.forEachSession(session -> session.wanted(notice.getWanted()));
    } else if (notice.hasMail()) {
      keeper.forEachSession(session -> session.mail(notice.getMail()));
    }
  }
}
