package io.tenure.client;

import com.google.protobuf.ByteString;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Contents;
import io.tenure.protocol.wire.Empty;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.IfOwned;
import io.tenure.protocol.wire.Inbox;
import io.tenure.protocol.wire.Part;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Tenancy;
import io.tenure.protocol.wire.Transaction;
import io.tenure.protocol.wire.Write;
import io.tenure.protocol.wire.Written;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One grant of one object. Its calls run one at a time, in the order made. Any thread may use the
 * getters; the rest belongs to the client's thread.
 */
public final class Holding {
  static final long SAVE_NANOS = 2_000_000_000L;
  private static final int MAX_QUEUED_CALLS = 1024;
  private static final long TIME_TO_ATTEND_NANOS = 1_000_000_000L;

  private final Slot slot;
  private final Session session;
  private final Grant grant;
  private final Hold proof;
  private final ArrayDeque<Runnable> queued = new ArrayDeque<>(1);
  private volatile Contents contents;
  private volatile boolean lettingGo;
  private volatile @Nullable Loss loss;
  private @Nullable Consumer<IfOwned> onWanted;
  private boolean tellsOfTakeToo;
  private @Nullable Consumer<Loss> onLost;

  /** A write that ended unknown. Only a successful repeat settles it, so that comes first. */
  private @Nullable Request unsettled;

  /** Such a write that another call has settled. The application may still repeat it. */
  private @Nullable Settled settled;

  private @Nullable Runnable onMail;

  /** How many letters the inbox had when this was last told. */
  private int letters;

  /** There may be a letter that no listener has heard of. */
  private boolean mailWaits;

  /** An atomic write made the present version, so a delete must name it. */
  private boolean savedTogether;

  /** The application has made no call since it was told that a write's outcome is unknown. */
  private boolean unattended;

  private BooleanSupplier inUse = () -> false;

  private boolean wanted;
  private long wantedAt;
  private boolean taken;

  /** The application was just told that the object is wanted, and may be about to save. */
  private boolean inTimeToSave;

  private boolean busy;
  private boolean advancing;
  private boolean ceased;
  private boolean slotLeft;

  Holding(Slot slot, Grant grant) {
    this.slot = slot;
    this.session = slot.session();
    this.grant = grant;
    proof = slot.proof(grant.getEpoch());
    contents = contents(grant.getVersion(), grant.getState(), grant.getDueAtMs());
    noteLetters(grant.getLetters());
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

  /** The version, state and due time as of the last acknowledged write. */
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
    listen(claim -> listener.run(), false);
  }

  /** The same, with the kind of claim; and once more if a take follows a wait. */
  public void onWantedBy(Consumer<IfOwned> listener) {
    // A wait that is no longer heard of has ended. If not, its next notice is news again.
    wanted &= taken || !slot.queued().isEmpty() || session.context().now() - wantedAt < SAVE_NANOS;
    listen(listener, true);
  }

  private void listen(Consumer<IfOwned> listener, boolean again) {
    onWanted = listener;
    tellsOfTakeToo = again;
    if (wanted && isOwned()) {
      announce(listener);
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

  /** Runs whenever the inbox may have a new letter; at once, if it already may. */
  public void onMail(Runnable listener) {
    onMail = listener;
    if (mailWaits) {
      mail();
    }
  }

  /** If the outcome is {@code UNKNOWN}, the next write or read repeats this one first. */
  public void write(ByteString state, Callback<Written> callback) {
    enqueueWrite(state, callback::failed, () -> save(release -> request(state, release), callback));
  }

  /** The same, with letters or a due time. In the draft's write only the state is set. */
  public void write(Part draft, Callback<Written> callback) {
    enqueueWrite(
        draft.getWrite().getState(),
        callback::failed,
        () -> save(release -> request(draft, release), callback));
  }

  /** Saves and lets go, in one commit. Ownership ends even if the write fails. */
  public void writeAndRelease(ByteString state, Callback<Written> callback) {
    enqueueWrite(
        state,
        releasingOnFailure(callback),
        () -> saveLast(release -> request(state, release), callback));
  }

  public void writeAndRelease(Part draft, Callback<Written> callback) {
    enqueueWrite(
        draft.getWrite().getState(),
        releasingOnFailure(callback),
        () -> saveLast(release -> request(draft, release), callback));
  }

  /** The letters that no saved write has consumed. */
  public void inbox(Callback<Inbox> callback) {
    enqueue(
        callback::failed,
        () -> use(() -> Request.newBuilder().setInbox(proof), callback.from(Response::getInbox)));
  }

  /** Asks the cluster, which also proves that the grant still stands. */
  public void read(Callback<Contents> callback) {
    enqueue(
        callback::failed,
        () -> use(() -> Request.newBuilder().setRead(proof), callback.from(Response::getContents)));
  }

  /**
   * Follows the calls before it, and then succeeds if the object is already let go or lost. After a
   * failure the client goes on trying.
   */
  public void release(Callback<Empty> callback) {
    lettingGo = true;
    queued.add(() -> startRelease(callback));
    advance();
  }

  /** For a grant whose release nobody waits for. */
  void releaseUnwatched() {
    release(Callback.of(done -> {}, keepsTrying -> {}));
  }

  /** Ends ownership even if it fails. */
  public void delete(Callback<Empty> callback) {
    delete(false, callback);
  }

  /** With {@code discard}, letters in the inbox go too. */
  public void delete(boolean discard, Callback<Empty> callback) {
    Consumer<Failure> refused = releasingOnFailure(callback);
    Runnable send =
        () -> {
          Hold.Builder hold = proof.toBuilder().setDiscard(discard);
          if (savedTogether) {
            hold.setVersion(contents.getVersion());
          }
          new Parting(Request.newBuilder().setDelete(hold), callback.from(Response::getDone))
              .start();
        };
    // An unknown write leaves in doubt the version that must be named.
    enqueue(
        refused,
        () -> {
          if (savedTogether) {
            afterSettling(refused, send);
          } else {
            send.run();
          }
        });
  }

  Slot slot() {
    return slot;
  }

  /** Takes a turn for a call on several objects, which lasts until {@link #callEnded}. */
  void join(Consumer<Failure> refused, Runnable ready) {
    enqueue(refused, () -> afterSettling(refused, ready));
  }

  /** The draft as this object's next write. */
  Part.Builder next(Part draft) {
    return draft.toBuilder().setWrite(nextWrite(draft.getWrite().getState()));
  }

  void savedTogether(Part part) {
    adopt(part.getWrite(), part);
    settled = null;
    savedTogether = true;
    letters = 0;
  }

  void mail() {
    Runnable listener = onMail;
    mailWaits = listener == null;
    if (listener != null && isOwned()) {
      listener.run();
    }
  }

  /** A notice can be lost, so a count that has risen tells of mail too. */
  private void noteLetters(int count) {
    boolean more = count > letters;
    letters = count;
    if (more) {
      mail();
    }
  }

  boolean needsStanding() {
    return session.needsStanding(className(), grant);
  }

  /**
   * An application may take an unknown write for the end of its hold, and never release. So the
   * object is kept from others only while there is a sign that the application still uses it.
   */
  void giveWayIfUnattended() {
    if (unattended && !inTimeToSave && !inUse.getAsBoolean()) {
      lose(Loss.WRITE_UNKNOWN);
    }
  }

  /** For a sign of that other than a call. */
  void inUseWhile(BooleanSupplier sign) {
    inUse = sign;
  }

  /** The cluster repeats its notice while a claimant waits. One on this client asks only once. */
  private void giveWayToOwnClaimant() {
    if (!slot.queued().isEmpty()) {
      giveWayIfUnattended();
    }
  }

  void wanted(boolean takes) {
    boolean news = !wanted || (takes && !taken && tellsOfTakeToo);
    wanted = true;
    wantedAt = session.context().now();
    taken |= takes;
    if (news && onWanted != null && isOwned()) {
      announce(onWanted);
    }
    giveWayIfUnattended();
  }

  private void announce(Consumer<IfOwned> listener) {
    inTimeToSave = true;
    session
        .context()
        .ports()
        .after(
            SAVE_NANOS,
            () -> {
              inTimeToSave = false;
              giveWayIfUnattended();
            });
    listener.accept(taken ? IfOwned.TAKE : IfOwned.WAIT);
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
          now + Math.min(0, session.goodUntil(needsStanding()) - session.context().leaseNow()),
          loss);
    }
  }

  boolean stillGood() {
    if (!session.covers(needsStanding())) {
      lose(session.valid() ? Loss.STANDING_ENDED : session.whyEnded());
    }
    return loss == null;
  }

  /** For a parting call that is refused before it starts, which must end ownership all the same. */
  private Consumer<Failure> releasingOnFailure(Callback<?> callback) {
    return failure -> {
      if (!lettingGo) {
        releaseUnwatched();
      }
      callback.failed(failure);
    };
  }

  private void enqueueWrite(ByteString state, Consumer<Failure> refused, Runnable call) {
    if (state.size() > Limits.STATE_BYTES) {
      refused.accept(Failures.tooLarge(state));
    } else {
      enqueue(refused, call);
    }
  }

  private void save(NextWrite write, Callback<Written> callback) {
    Callback<Response> told = callback.from(Response::getWritten);
    Settled earlier = settled;
    if (earlier != null && write.repeats(earlier.write())) {
      settled = null;
      callback.done(earlier.result());
      callEnded();
    } else if (unsettled != null && write.repeats(unsettled)) {
      new Use(unsettled.toBuilder(), told).startAgain();
    } else {
      use(() -> write.request(false), told);
    }
  }

  private void saveLast(NextWrite write, Callback<Written> callback) {
    if (unsettled == null && (settled == null || !write.repeats(settled.write()))) {
      new Parting(write.request(true), callback.from(Response::getWritten)).start();
    } else {
      save(
          write,
          Callback.of(
              written -> releaseNext(() -> callback.done(written)),
              failure -> releaseNext(() -> callback.failed(failure))));
    }
  }

  private Request.Builder request(ByteString state, boolean release) {
    return Request.newBuilder().setWrite(nextWrite(state).setRelease(release));
  }

  private Request.Builder request(Part draft, boolean release) {
    if (Requests.isOnlyAState(draft)) {
      return request(draft.getWrite().getState(), release);
    }
    Part.Builder part = next(draft);
    part.getWriteBuilder().setRelease(release);
    return Request.newBuilder().setTransact(Transaction.newBuilder().addParts(part));
  }

  private void noteSaved(Request.Builder request, Written written) {
    Part part = request.hasWrite() ? Part.getDefaultInstance() : request.getTransact().getParts(0);
    adopt(request.hasWrite() ? request.getWrite() : part.getWrite(), part);
    unsettled = null;
    supersedeSettled(request);
    unattended = false;
    savedTogether = false;
    if (written.hasInbox()) {
      letters = 0;
    }
    noteLetters(written.getLetters());
  }

  /** A plain save of the same state, as by an autosave, does not make a send's repeat a new one. */
  private void supersedeSettled(Request.Builder save) {
    if (settled != null
        && !(settled.write().hasTransact()
            && save.hasWrite()
            && save.getWrite()
                .getState()
                .equals(settled.write().getTransact().getParts(0).getWrite().getState()))) {
      settled = null;
    }
  }

  /** Releases ahead of any calls that wait. If that fails, the client goes on trying. */
  private void releaseNext(Runnable then) {
    lettingGo = true;
    queued.addFirst(() -> startRelease(Callback.of(done -> then.run(), failure -> then.run())));
  }

  private void startRelease(Callback<Empty> callback) {
    if (stillGood() && !ceased) {
      new Parting(Request.newBuilder().setRelease(proof), callback.from(Response::getDone)).start();
    } else {
      busy = false;
      callback.done(Empty.getDefaultInstance());
    }
  }

  private Write.Builder nextWrite(ByteString state) {
    return Write.newBuilder().setHold(proof).setVersion(contents.getVersion() + 1).setState(state);
  }

  /** Makes a write or read, after settling an earlier write if need be. */
  private void use(Supplier<Request.Builder> request, Callback<Response> callback) {
    if (unsettled == null) {
      new Use(request.get(), callback).start();
    } else {
      afterSettling(callback::failed, () -> use(request, callback));
    }
  }

  private void afterSettling(Consumer<Failure> refused, Runnable next) {
    if (unsettled == null) {
      next.run();
    } else {
      new Settling(unsettled, Callback.of(answer -> next.run(), refused)).startAgain();
    }
  }

  private void enqueue(Consumer<Failure> refused, Runnable call) {
    unattended = false;
    if (queued.size() >= MAX_QUEUED_CALLS) {
      refused.accept(Failures.of(ErrorCode.OVERLOADED, "too many calls wait on " + slot.name()));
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
          refused.accept(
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

  void callEnded() {
    busy = false;
    advance();
  }

  private void adopt(Write saved, Part with) {
    long dueAtMs = with.hasDueAtMs() ? with.getDueAtMs() : contents.getDueAtMs();
    contents = contents(saved.getVersion(), saved.getState(), dueAtMs);
  }

  private static Contents contents(long version, ByteString state, long dueAtMs) {
    return Contents.newBuilder().setVersion(version).setState(state).setDueAtMs(dueAtMs).build();
  }

  /** A write that gets its version when its turn comes. */
  private interface NextWrite {
    Request.Builder request(boolean release);

    /** Whether it has the same state and letters, whatever version is next by now. */
    default boolean repeats(Request earlier) {
      return unnumbered(request(false)).equals(unnumbered(earlier.toBuilder()));
    }

    private static Request unnumbered(Request.Builder save) {
      Write.Builder write =
          save.hasWrite()
              ? save.getWriteBuilder()
              : save.getTransactBuilder().getPartsBuilder(0).getWriteBuilder();
      write.clearVersion();
      return save.build();
    }
  }

  private record Settled(Request write, Written result) {}

  /** A write or read. */
  private class Use extends Call {
    final Callback<Response> callback;
    private final Request.Builder request;

    Use(Request.Builder request, Callback<Response> callback) {
      super(session, slot.name(), session.context().deadline());
      this.request = request;
      this.callback = callback;
    }

    @Override
    Request.Builder request() {
      return request;
    }

    @Override
    ByteString base() {
      return contents.getState();
    }

    @Override
    boolean needed() {
      return stillGood();
    }

    @Override
    final void finish(Response verdict) {
      if (!verdict.hasFailure()) {
        if (verdict.hasWritten()) {
          noteSaved(request, verdict.getWritten());
        } else if (verdict.hasInbox()) {
          letters = verdict.getInbox().getLettersCount();
        }
        succeeded(verdict);
        return;
      }
      boolean unknown = Failures.is(verdict, ErrorCode.UNKNOWN);
      if (Failures.endsGrant(lastFailure())) {
        lose(Loss.TAKEN);
      } else if (unknown && mayYetSucceed()) {
        Request.Builder call = Request.newBuilder();
        supersedeSettled(request);
        unsettled =
            (request.hasWrite()
                    ? call.setWrite(request.getWrite())
                    : call.setTransact(request.getTransact()))
                .build();
      } else if (unknown || Failures.is(verdict, ErrorCode.WRONG_VERSION)) {
        lose(Loss.WRITE_UNKNOWN);
      }
      failed(verdict.getFailure());
      callEnded();
    }

    void succeeded(Response answer) {
      callback.done(answer);
      callEnded();
    }

    void failed(Failure failure) {
      unattended = failure.getCode() == ErrorCode.UNKNOWN;
      if (unattended && wanted) {
        session.context().ports().after(TIME_TO_ATTEND_NANOS, Holding.this::giveWayToOwnClaimant);
      }
      callback.failed(failure);
    }
  }

  /** The repeat of an unsettled write, which goes before the call that the application made. */
  private final class Settling extends Use {
    private final Request write;

    Settling(Request write, Callback<Response> next) {
      super(write.toBuilder(), next);
      this.write = write;
    }

    @Override
    void succeeded(Response answer) {
      if (settled == null) {
        settled = new Settled(write, answer.getWritten());
      }
      callback.done(answer);
    }

    @Override
    void failed(Failure failure) {
      callback.failed(Failures.behindUnknownWrite(lastFailure()));
    }
  }

  /** A release, a delete, or a write that also releases. */
  private final class Parting extends Call {
    private final Request.Builder request;
    private final Callback<Response> callback;

    Parting(Request.Builder request, Callback<Response> callback) {
      super(session, slot.name(), session.context().deadline());
      this.request = request;
      this.callback = callback;
      lettingGo = true;
      cease();
    }

    @Override
    Request.Builder request() {
      return request;
    }

    @Override
    ByteString base() {
      return contents.getState();
    }

    @Override
    void finish(Response verdict) {
      boolean freed = !verdict.hasFailure() || Failures.endsGrant(lastFailure());
      if (freed) {
        slot.vacate();
      } else {
        slot.release(epoch());
      }
      if (verdict.hasWritten()) {
        noteSaved(request, verdict.getWritten());
      }
      // A grant that has ended is all that a release asks for. It proves no write or delete.
      if (!verdict.hasFailure() || (freed && request.hasRelease())) {
        callback.done(verdict);
      } else {
        callback.failed(verdict.getFailure());
      }
      callEnded();
    }
  }
}
