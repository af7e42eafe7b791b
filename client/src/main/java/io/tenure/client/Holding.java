package io.tenure.client;

import com.google.protobuf.ByteString;
import io.tenure.protocol.Limits;
import io.tenure.protocol.wire.Contents;
import io.tenure.protocol.wire.Empty;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Tenancy;
import io.tenure.protocol.wire.Write;
import io.tenure.protocol.wire.Written;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One grant of one object. Its calls run one at a time, in the order made. Any thread may use the
 * getters; the rest belongs to the client's thread.
 */
public final class Holding {
  private static final int MAX_QUEUED_CALLS = 1024;

  private final Slot slot;
  private final Session session;
  private final Grant grant;
  private final Hold proof;
  private final ArrayDeque<Runnable> queued = new ArrayDeque<>(1);
  private volatile Contents contents;
  private volatile boolean lettingGo;
  private volatile @Nullable Loss loss;
  private @Nullable Runnable onWanted;
  private @Nullable Consumer<Loss> onLost;
  private boolean wanted;
  private boolean busy;
  private boolean advancing;
  private boolean ceased;
  private boolean slotLeft;

  Holding(Slot slot, Grant grant) {
    this.slot = slot;
    this.session = slot.session();
    this.grant = grant;
    proof = slot.proof(grant.getEpoch());
    contents = contents(grant.getVersion(), grant.getState());
  }

  public String className() {
    return proof.getClassName();
  }

  public String id() {
    return proof.getId();
  }

  public long epoch() {
    return grant.getEpoch();
  }

  /** The grant as it arrived, with the flags that say how it came about. */
  public Grant grant() {
    return grant;
  }

  /** The version and state as of the last acknowledged write. */
  public Contents contents() {
    return contents;
  }

  /** Reads the clock, so it is right even straight after a pause. */
  public boolean isOwned() {
    // The lease is read first: a renewal records its revocations before it extends the lease.
    return session.covers(needsStanding()) && loss == null && !lettingGo;
  }

  /** Runs once when someone waits for the object; at once, if someone already does. */
  public void onWanted(Runnable listener) {
    onWanted = listener;
    if (wanted && isOwned()) {
      listener.run();
    }
  }

  /** Runs once if ownership ends other than by release or delete; at once, if it has. */
  public void onLost(Consumer<Loss> listener) {
    onLost = listener;
    Loss known = loss;
    if (known != null) {
      listener.accept(known);
    }
  }

  /** If the outcome is {@code UNKNOWN} the object is lost: the next grant's state settles it. */
  public void write(ByteString state, Callback<Written> callback) {
    if (state.size() > Limits.STATE_BYTES) {
      callback.failed(
          Failures.of(
              ErrorCode.TOO_LARGE, "a state has at most 4 MiB, not " + state.size() + " B"));
      return;
    }
    enqueue(
        callback,
        () -> {
          long version = contents.getVersion() + 1;
          var write = Write.newBuilder().setHold(proof).setVersion(version).setState(state);
          new Use(
                  Request.newBuilder().setWrite(write),
                  callback,
                  answer -> {
                    contents = contents(version, state);
                    callback.done(answer.getWritten());
                  })
              .start();
        });
  }

  /** Asks the cluster, which also proves that the grant still stands. */
  public void read(Callback<Contents> callback) {
    enqueue(
        callback,
        () ->
            new Use(
                    Request.newBuilder().setRead(proof),
                    callback,
                    answer -> callback.done(answer.getContents()))
                .start());
  }

  /** Succeeds if the object is already lost. After a failure the client goes on trying. */
  public void release(Callback<Empty> callback) {
    if (lettingGo || loss != null) {
      callback.done(Empty.getDefaultInstance());
      return;
    }
    lettingGo = true;
    queued.add(
        () -> {
          if (stillGood()) {
            new Parting(false, callback).start();
          } else {
            busy = false;
            callback.done(Empty.getDefaultInstance());
          }
        });
    advance();
  }

  /** Ends ownership even if it fails. */
  public void delete(Callback<Empty> callback) {
    enqueue(callback, () -> new Parting(true, callback).start());
  }

  boolean needsStanding() {
    return session.needsStanding(className(), grant);
  }

  void wanted() {
    if (!wanted) {
      wanted = true;
      if (onWanted != null && isOwned()) {
        onWanted.run();
      }
    }
  }

  void lose(Loss why) {
    if (ceased) {
      return;
    }
    loss = why;
    cease();
    if (onLost != null) {
      onLost.accept(why);
    }
    advance();
  }

  private void cease() {
    ceased = true;
    Observer observer = session.context().options().observer();
    if (!observer.equals(Observer.NONE)) {
      long now = session.context().now();
      observer.ceased(
          Tenancy.newBuilder()
              .setClassName(className())
              .setId(id())
              .setEpoch(epoch())
              .setSession(session.id())
              .build(),
          now + Math.min(0, session.goodUntil(needsStanding()) - now),
          loss);
    }
  }

  private boolean stillGood() {
    if (!session.covers(needsStanding())) {
      lose(session.valid() ? Loss.STANDING_ENDED : Loss.SESSION_ENDED);
    }
    return loss == null;
  }

  private void enqueue(Callback<?> callback, Runnable call) {
    if (queued.size() >= MAX_QUEUED_CALLS) {
      callback.failed(Failures.of(ErrorCode.OVERLOADED, "too many calls wait on " + slot.name()));
      return;
    }
    queued.add(
        () -> {
          if (stillGood() && !ceased) {
            call.run();
            return;
          }
          busy = false;
          Loss known = loss;
          callback.failed(
              known != null
                  ? known.failure(slot.name())
                  : Failures.of(ErrorCode.STALE_EPOCH, slot.name() + " was released or deleted"));
        });
    advance();
  }

  /** Starts the next call. A lost grant is released once no call is left that it could outrun. */
  private void advance() {
    if (advancing) {
      return;
    }
    advancing = true;
    while (!busy && !queued.isEmpty()) {
      busy = true;
      queued.remove().run();
    }
    advancing = false;
    if (!busy && loss != null && !slotLeft) {
      slotLeft = true;
      slot.release(epoch());
    }
  }

  private static Contents contents(long version, ByteString state) {
    return Contents.newBuilder().setVersion(version).setState(state).build();
  }

  /** A write or read. */
  private final class Use extends Call {
    private final Request.Builder request;
    private final Callback<?> callback;
    private final Consumer<Response> onAnswer;

    Use(Request.Builder request, Callback<?> callback, Consumer<Response> onAnswer) {
      super(session, slot.name(), session.context().deadline());
      this.request = request;
      this.callback = callback;
      this.onAnswer = onAnswer;
    }

    @Override
    Request.Builder request() {
      return request;
    }

    @Override
    boolean needed() {
      return stillGood();
    }

    @Override
    void finish(Response verdict) {
      if (verdict.hasFailure()) {
        Failure failure = verdict.getFailure();
        if (Failures.endsGrant(lastFailure())) {
          lose(Loss.TAKEN);
        } else if (failure.getCode() == ErrorCode.UNKNOWN
            || failure.getCode() == ErrorCode.WRONG_VERSION) {
          lose(Loss.WRITE_UNKNOWN);
        }
        callback.failed(failure);
      } else {
        onAnswer.accept(verdict);
      }
      busy = false;
      advance();
    }
  }

  /** A release or delete. */
  private final class Parting extends Call {
    private final boolean delete;
    private final Callback<Empty> callback;

    Parting(boolean delete, Callback<Empty> callback) {
      super(session, slot.name(), session.context().deadline());
      this.delete = delete;
      this.callback = callback;
      lettingGo = true;
      cease();
    }

    @Override
    Request.Builder request() {
      return delete
          ? Request.newBuilder().setDelete(proof)
          : Request.newBuilder().setRelease(proof);
    }

    @Override
    void finish(Response verdict) {
      boolean freed = !verdict.hasFailure() || Failures.endsGrant(lastFailure());
      if (freed) {
        slot.vacate();
      } else {
        slot.release(epoch());
      }
      if (!verdict.hasFailure() || (freed && !delete)) {
        callback.done(Empty.getDefaultInstance());
      } else {
        callback.failed(verdict.getFailure());
      }
      busy = false;
      advance();
    }
  }
}
