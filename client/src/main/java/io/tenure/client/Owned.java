package io.tenure.client;

import com.google.protobuf.ByteString;
import io.tenure.protocol.wire.Contents;
import io.tenure.protocol.wire.Empty;
import io.tenure.protocol.wire.IfOwned;
import io.tenure.protocol.wire.Inbox;
import io.tenure.protocol.wire.Letter;
import io.tenure.protocol.wire.Written;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An object that this client was granted. Any thread may use it; its calls run in order. */
public final class Owned implements AutoCloseable {
  private final Bridge bridge;
  private final Holding holding;

  Owned(Bridge bridge, Holding holding) {
    this.bridge = bridge;
    this.holding = holding;
  }

  public String className() {
    return holding.className();
  }

  public String id() {
    return holding.id();
  }

  /** Larger, as an unsigned number, for every later grant: a fencing token for other systems. */
  public long epoch() {
    return holding.epoch();
  }

  /** Whether this activation created the object. */
  public boolean created() {
    return holding.grant().getCreated();
  }

  /** Whether the object came from another cluster for this activation. */
  public boolean roamed() {
    return holding.grant().getRoamed();
  }

  /**
   * Whether an owner or an earlier claimant was in the way, so that the wait included their hold.
   */
  public boolean contended() {
    return holding.grant().getContended();
  }

  /** Whether the last owner did not release it: its session ended, or the object was taken. */
  public boolean takenOver() {
    return holding.grant().getTakenOver();
  }

  /** 0 for a new object, and one more for each acknowledged write. */
  public long version() {
    return holding.contents().getVersion();
  }

  /** A copy of the state as granted or last saved. It makes no call. */
  public byte[] state() {
    return holding.contents().getState().toByteArray();
  }

  /** When the object falls due, as granted or last saved. */
  public Optional<Instant> dueAt() {
    return Optional.of(holding.contents().getDueAtMs())
        .filter(ms -> ms != 0)
        .map(Instant::ofEpochMilli);
  }

  /** Turns false, for good, before anyone else can be granted the object. It makes no call. */
  public boolean isOwned() {
    return holding.isOwned();
  }

  /** Sets what runs, once and on a thread that may block, when someone waits for the object. */
  public Owned onWanted(Runnable listener) {
    bridge.tryRun(() -> holding.onWanted(() -> bridge.tellWanted(listener)));
    return this;
  }

  /**
   * In place of {@link #onWanted}: tells whether the claim is a {@code WAIT}, which may be ignored,
   * or a {@code TAKE}. It runs once more if a take follows a wait. A cluster's retirement is a
   * take.
   */
  public Owned onWantedBy(Consumer<IfOwned> listener) {
    bridge.tryRun(
        () -> holding.onWantedBy(claim -> bridge.tellWanted(() -> listener.accept(claim))));
    return this;
  }

  void inUseWhile(BooleanSupplier sign) {
    bridge.tryRun(() -> holding.inUseWhile(sign));
  }

  /** Sets what runs, once and on a thread that may block, if ownership ends unasked. */
  public Owned onLost(Consumer<Loss> listener) {
    bridge.tryRun(() -> holding.onLost(loss -> bridge.tellUnhurried(() -> listener.accept(loss))));
    return this;
  }

  /**
   * Saves a new state, and returns once every replica has synced it.
   *
   * @throws TenureException with {@code UNKNOWN} if it may have been saved. The object is still
   *     owned, and the next write or read settles this one first
   */
  public Written write(byte[] state) {
    return bridge.await(() -> writeAsync(state));
  }

  public CompletableFuture<Written> writeAsync(byte[] state) {
    ByteString copy = ByteString.copyFrom(state);
    return bridge.call((Callback<Written> done) -> holding.write(copy, done), written -> written);
  }

  /**
   * Saves a last state and lets the object go, in one call and one commit. Ownership ends even if
   * this fails; to be able to try again, {@link #write} and then {@link #release}.
   *
   * @throws TenureException with {@code UNKNOWN} if it may have been saved
   */
  public Written writeAndRelease(byte[] state) {
    return bridge.await(() -> writeAndReleaseAsync(state));
  }

  public CompletableFuture<Written> writeAndReleaseAsync(byte[] state) {
    ByteString copy = ByteString.copyFrom(state);
    return bridge.part(
        (Callback<Written> done) -> holding.writeAndRelease(copy, done), written -> written);
  }

  /** Begins a write that has letters or a due time, or is part of {@link Tenure#writeAll}. */
  public Save saving(byte[] state) {
    return new Save(bridge, holding, state);
  }

  /**
   * Sets what runs, on a thread that may block, whenever the inbox may have a new letter; at once,
   * if it was granted with some. Runs may overlap.
   */
  public Owned onMail(Runnable listener) {
    bridge.tryRun(() -> holding.onMail(() -> bridge.tellUnhurried(listener)));
    return this;
  }

  /** The letters that no saved write has consumed, in no order. */
  public List<Letter> inbox() {
    return bridge.await(this::inboxAsync);
  }

  public CompletableFuture<List<Letter>> inboxAsync() {
    return bridge.call(holding::inbox, Inbox::getLettersList);
  }

  /** The state as the cluster has it, which also proves that the grant still stands. */
  public byte[] read() {
    return bridge.await(this::readAsync);
  }

  public CompletableFuture<byte[]> readAsync() {
    return bridge.call(holding::read, (Contents contents) -> contents.getState().toByteArray());
  }

  /** Lets the object go, after the calls before it. It may be released or lost already. */
  public void release() {
    bridge.await(this::releaseAsync);
  }

  public CompletableFuture<@Nullable Void> releaseAsync() {
    return bridge.<Empty, @Nullable Void>part(holding::release, done -> null);
  }

  /** Deletes the object, unless it has letters. Ownership ends even if this fails. */
  public void delete() {
    bridge.await(this::deleteAsync);
  }

  public CompletableFuture<@Nullable Void> deleteAsync() {
    return bridge.<Empty, @Nullable Void>part(holding::delete, done -> null);
  }

  /** The same, and destroys the letters in its inbox or on their way there. */
  public void deleteWithLetters() {
    bridge.await(this::deleteWithLettersAsync);
  }

  public CompletableFuture<@Nullable Void> deleteWithLettersAsync() {
    return bridge.<Empty, @Nullable Void>part(done -> holding.delete(true, done), done -> null);
  }

  /** Releases the object, and never fails. In a future's stage it does not wait for that. */
  @Override
  public void close() {
    try {
      bridge.awaitIfAble(releaseAsync());
    } catch (TenureException unreachable) {
      // Every acknowledged write is safe, and the client goes on releasing in the background.
    }
  }

  <T> T await(Supplier<CompletableFuture<T>> call) {
    return bridge.await(call);
  }

  void requireMayBlock() {
    bridge.requireMayBlock();
  }

  /** On a thread that may block. */
  void tell(Runnable listener) {
    bridge.tellUnhurried(listener);
  }

  /** The same, for a listener that has only 2 s. */
  void tellWanted(Runnable listener) {
    bridge.tellWanted(listener);
  }

  /** Off the client's thread, and behind none of the application's own work. */
  void runStep(Runnable step) {
    bridge.runStep(step);
  }

  @Override
  public String toString() {
    return className() + "/" + id() + " at epoch " + Long.toUnsignedString(epoch());
  }
}
