package io.tenure.client;

import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.IfOwned;
import io.tenure.protocol.wire.Letter;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The only copy of an object that this server owns. Play, saves, letters and trades all go through
 * it, from any thread, so each write builds on the one before. When the object is taken, as by a
 * second login, it is saved and handed over.
 *
 * <pre>{@code
 * try (Live<Bag> ann = tenure.open("inventory", "ann", Claim.TAKE.orCreate(), Bag.CODEC)) {
 *   ann.change(bag -> bag.with("gem"));
 *   ann.send("inventory", "bob", sword, bag -> bag.without("sword"));
 * }
 * }</pre>
 *
 * <p>{@code T} must be immutable. The functions that change it must be quick, must have no other
 * effect, and may throw to change nothing.
 */
public final class Live<T> implements AutoCloseable {
  private final Owned owned;
  private final Copy<T> copy;
  private final Turns turns;
  private final CompletableFuture<Loss> lost = new CompletableFuture<>();
  private final Set<Long> unreadable = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean collectionWaits = new AtomicBoolean();

  private Runnable stopPlay = () -> {};
  private Consumer<TenureException> onUnsaved = this::warn;
  private @Nullable TenureException unsaved;
  private volatile boolean yieldsToWaiters;
  private boolean handingOver;
  private @Nullable CompletableFuture<@Nullable Void> nextSave;
  private @Nullable CompletableFuture<@Nullable Void> closed;

  /** The inbox as the last write showed it, which spares a busy object a call. */
  private volatile List<Letter> shown = List.of();

  /** Turns a state into bytes and back. A new object's bytes are empty. */
  public interface Codec<T> {
    T decode(byte[] bytes);

    byte[] encode(T state);

    static <T> Codec<T> of(Function<byte[], T> decode, Function<T, byte[]> encode) {
      return new Codec<>() {
        @Override
        public T decode(byte[] bytes) {
          return decode.apply(bytes);
        }

        @Override
        public byte[] encode(T state) {
          return encode.apply(state);
        }
      };
    }
  }

  /** One object's part in {@link Tenure#together}. */
  public static final class Change<T> {
    private final Live<T> live;
    private final UnaryOperator<T> change;

    private Change(Live<T> live, UnaryOperator<T> change) {
      this.live = live;
      this.change = change;
    }

    private Copy<T>.Snapshot proposed() {
      return live.copy.proposing(change);
    }
  }

  Live(Owned owned, Codec<T> codec) {
    this.owned = owned;
    copy = new Copy<>(owned, codec);
    turns = new Turns(owned::runStep);
    owned.inUseWhile(copy::isInUse);
    owned.onLost(lost::complete).onWantedBy(this::wanted);
  }

  public String className() {
    return owned.className();
  }

  public String id() {
    return owned.id();
  }

  /** Turns false, for good, before another server can have the object. */
  public boolean isOwned() {
    return owned.isOwned();
  }

  /** The state just now, saved or not. */
  public T get() {
    return copy.get();
  }

  /**
   * Changes the state in memory, for the next save. It waits only for a send or a trade.
   *
   * @throws IllegalStateException once the object is closed or handed over, as no save would follow
   */
  public void change(UnaryOperator<T> change) {
    owned.requireMayBlock();
    copy.change(change);
  }

  /**
   * Saves every change so far. After a failure they are still in the copy, for the next save.
   *
   * @throws TenureException with {@code UNKNOWN} if any change since the last successful save may
   *     be saved. Once the object is no longer owned, only its next grant can settle that
   */
  public void save() {
    owned.await(this::saveAsync);
  }

  /** Saves that wait for an earlier one share one write. */
  public synchronized CompletableFuture<@Nullable Void> saveAsync() {
    if (nextSave == null) {
      nextSave =
          turns.take(
              () -> {
                synchronized (this) {
                  nextSave = null;
                }
                return copy.reported(saveChanges());
              });
    }
    return nextSave.copy();
  }

  /**
   * Makes the change and sends the letter, in one write. If that is refused, neither happens.
   *
   * @throws TenureException with {@code UNKNOWN} if both may have happened. The object is given up
   */
  public void send(String className, String id, byte[] body, UnaryOperator<T> change) {
    owned.await(() -> sendAsync(className, id, body, change));
  }

  public CompletableFuture<@Nullable Void> sendAsync(
      String className, String id, byte[] body, UnaryOperator<T> change) {
    byte[] letter = body.clone();
    return exclusively(
        List.of(changing(change)),
        owned::runStep,
        saves -> saves.get(0).send(className, id, letter).writeAsync());
  }

  /** For {@link Tenure#together}. Nothing changes yet. */
  public Change<T> changing(UnaryOperator<T> change) {
    return new Change<>(this, change);
  }

  /**
   * Takes each letter into the state, those that waited included, and consumes it with a save that
   * follows at once. If the function throws, the letter stays in the inbox for the next owner.
   */
  public Live<T> onLetter(BiFunction<T, Letter, T> take) {
    owned.onMail(() -> collect(take));
    return this;
  }

  /**
   * Sets what stops play before the last save of a handover. It may block, for under 2 s. If the
   * handover has begun, it runs at once, and may be too late to change anything.
   */
  public synchronized Live<T> onHandover(Runnable listener) {
    stopPlay = listener;
    if (handingOver) {
      owned.tellWanted(listener);
    }
    return this;
  }

  /** Sets what hears that a handover's last save failed, or may have. By default that is logged. */
  public synchronized Live<T> onUnsaved(Consumer<TenureException> listener) {
    onUnsaved = listener;
    if (unsaved != null) {
      tellUnsaved(unsaved);
    }
    return this;
  }

  /** Sets what runs if ownership ends with no handover. What was not saved cannot be. */
  public Live<T> onLost(Consumer<Loss> listener) {
    var unused = lost.thenAcceptAsync(listener, owned::tell);
    return this;
  }

  /** Hands the object to a claim that only waits too, as suits one that servers share. */
  public Live<T> yieldingToWaiters() {
    yieldsToWaiters = true;
    owned.onWantedBy(this::wanted);
    return this;
  }

  /**
   * Saves what is unsaved, and lets the object go. Safe to repeat.
   *
   * @throws TenureException if that save failed. The object is let go all the same
   */
  @Override
  public void close() {
    owned.await(this::closeAsync);
  }

  public synchronized CompletableFuture<@Nullable Void> closeAsync() {
    if (closed == null) {
      closed =
          turns.take(
              () -> copy.reported(copy.saveLast()).whenComplete((saved, failure) -> letGo()));
    }
    return closed.copy();
  }

  @Override
  public String toString() {
    return owned.toString();
  }

  /** No other change is made meanwhile, so a refusal has nothing to undo. */
  static CompletableFuture<@Nullable Void> exclusively(
      List<Change<?>> changes, Executor steps, Function<List<Save>, CompletableFuture<?>> write) {
    List<Live<?>> all = changes.stream().<Live<?>>map(change -> change.live).distinct().toList();
    if (all.size() < changes.size()) {
      return CompletableFuture.failedFuture(
          new TenureException(
              Failures.of(ErrorCode.INVALID, "an atomic write names each object once")));
    }
    return Turns.takeAll(
        all.stream().map(live -> live.turns).toList(),
        steps,
        () ->
            CompletableFuture.allOf(
                    all.stream().map(live -> live.copy.settle()).toArray(CompletableFuture[]::new))
                .handle(Live::requireSettled)
                .thenComposeAsync(settled -> propose(all, changes, write), steps)
                .whenComplete((done, failure) -> all.forEach(live -> live.copy.thaw())));
  }

  /** That an earlier save is still unknown says nothing of a write that was never sent. */
  private static boolean requireSettled(@Nullable Void settled, @Nullable Throwable failure) {
    if (failure != null) {
      throw failure.getCause() instanceof TenureException cause
          ? new TenureException(Failures.behindUnknownWrite(cause.failure()))
          : new CompletionException(failure);
    }
    return true;
  }

  private static CompletableFuture<@Nullable Void> propose(
      List<Live<?>> all,
      List<Change<?>> changes,
      Function<List<Save>, CompletableFuture<?>> write) {
    all.forEach(live -> live.copy.freeze());
    var proposed = new ArrayList<Copy<?>.Snapshot>();
    changes.forEach(change -> proposed.add(change.proposed()));
    return write
        .apply(proposed.stream().map(each -> each.save()).toList())
        .whenComplete(
            (written, failure) -> {
              if (Copy.isUnknown(failure)) {
                proposed.forEach(each -> each.noteMayBeSaved());
                all.forEach(Live::giveUp);
              }
            })
        .thenRun(() -> proposed.forEach(each -> each.adopt()));
  }

  private CompletableFuture<@Nullable Void> saveChanges() {
    return copy.save().thenAccept(inbox -> shown = inbox);
  }

  private void collect(BiFunction<T, Letter, T> take) {
    if (!isOwned() || collectionWaits.getAndSet(true)) {
      return;
    }
    var unused =
        turns
            .<@Nullable Void>take(
                () -> {
                  collectionWaits.set(false);
                  List<Letter> known = unread(shown);
                  shown = List.of();
                  return copy.settle()
                      .thenCompose(
                          settled ->
                              known.isEmpty()
                                  ? owned.inboxAsync()
                                  : CompletableFuture.completedFuture(known))
                      .thenComposeAsync(letters -> takeAll(letters, take), owned::runStep);
                })
            .whenComplete(
                (done, failure) -> {
                  if (failure != null) {
                    CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, owned::runStep)
                        .execute(() -> collect(take));
                  }
                });
  }

  private CompletableFuture<@Nullable Void> takeAll(
      List<Letter> letters, BiFunction<T, Letter, T> take) {
    for (Letter letter : unread(letters)) {
      try {
        copy.take(letter, take);
      } catch (RuntimeException thrown) {
        unreadable.add(letter.getId());
        System.getLogger(Live.class.getName())
            .log(Level.WARNING, "a letter to " + this + " stays in its inbox", thrown);
      }
    }
    if (!copy.hasTakenLetters()) {
      return CompletableFuture.completedFuture(null);
    }
    return saveChanges()
        .thenRun(
            () -> {
              if (!unread(shown).isEmpty()) {
                collect(take);
              }
            });
  }

  private List<Letter> unread(List<Letter> letters) {
    return letters.stream().filter(letter -> !unreadable.contains(letter.getId())).toList();
  }

  private void wanted(IfOwned claim) {
    if (claim == IfOwned.TAKE || yieldsToWaiters) {
      handOver();
    }
  }

  private void handOver() {
    Runnable listener;
    synchronized (this) {
      if (handingOver || closed != null) {
        return;
      }
      handingOver = true;
      listener = stopPlay;
    }
    try {
      listener.run();
    } finally {
      try {
        close();
      } catch (TenureException failure) {
        tellUnsaved(failure);
      }
    }
  }

  private synchronized void tellUnsaved(TenureException failure) {
    unsaved = failure;
    Consumer<TenureException> listener = onUnsaved;
    owned.tell(() -> listener.accept(failure));
  }

  private void giveUp() {
    copy.end();
    letGo();
    lost.complete(Loss.WRITE_UNKNOWN);
  }

  private void letGo() {
    var unused = owned.releaseAsync();
  }

  private void warn(TenureException failure) {
    System.getLogger(Live.class.getName())
        .log(Level.WARNING, "the last save of " + this + " failed", failure);
  }
}
