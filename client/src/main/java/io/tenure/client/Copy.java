package io.tenure.client;

import io.tenure.protocol.Repeats;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Letter;
import io.tenure.protocol.wire.Written;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Live} object's state, and how far it is saved. Any thread may change it. All that writes
 * is called in the object's turn.
 */
final class Copy<T> {
  private final Owned owned;
  private final Live.Codec<T> codec;

  /** The letters that the state has taken in, and that no write is known to have consumed. */
  private final Map<Long, Letter> taken = new LinkedHashMap<>();

  private volatile T state;
  private long changes;
  private long savedChanges;

  /** The application's own changes: those made, those that may be saved, and those it knows are. */
  private volatile long plays;

  private long playsWritten;
  private long playsConfirmed;
  private boolean frozen;
  private boolean ended;

  /** A save that ended unknown. What it consumed is known only once it has been repeated. */
  private volatile @Nullable Snapshot unsettled;

  /** The state after so many changes, as a write. */
  final class Snapshot {
    private final T saved;
    private final long count;
    private final long playCount;
    private final List<Letter> consumed;

    private Snapshot(T saved) {
      this.saved = saved;
      count = changes;
      playCount = plays;
      consumed = List.copyOf(taken.values());
    }

    private @Nullable Save write;

    /** A save of the application's has failed while this was unsettled. */
    private volatile boolean told;

    /** The same each time, even if the codec's bytes are not. */
    Save save() {
      if (write == null) {
        write = owned.saving(codec.encode(saved));
        consumed.forEach(write::consume);
      }
      return write;
    }

    /** For a proposed state, once it is saved. */
    void adopt() {
      state = saved;
      noteSaved();
      confirm();
    }

    void noteMayBeSaved() {
      synchronized (Copy.this) {
        playsWritten = playCount;
      }
    }

    private void noteSaved() {
      synchronized (Copy.this) {
        noteMayBeSaved();
        savedChanges = count;
        consumed.forEach(letter -> taken.remove(letter.getId()));
        unsettled = null;
      }
    }
  }

  Copy(Owned owned, Live.Codec<T> codec) {
    this.owned = owned;
    this.codec = codec;
    state = codec.decode(owned.state());
  }

  static boolean isUnknown(@Nullable Throwable failure) {
    return causeOf(failure) instanceof TenureException refusal
        && refusal.code() == ErrorCode.UNKNOWN;
  }

  private static @Nullable Throwable causeOf(@Nullable Throwable failure) {
    return failure instanceof CompletionException ? failure.getCause() : failure;
  }

  T get() {
    return state;
  }

  synchronized void change(UnaryOperator<T> change) {
    apply(change);
    plays++;
  }

  private synchronized void apply(UnaryOperator<T> change) {
    boolean interrupted = false;
    while (frozen) {
      try {
        wait();
      } catch (InterruptedException kept) {
        interrupted = true; // The write has a deadline.
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
    if (ended) {
      throw new IllegalStateException(owned + " has left this server");
    }
    state = Objects.requireNonNull(change.apply(state), "the new state");
    changes++;
  }

  /** Once for each letter, however often the inbox shows it. */
  synchronized void take(Letter letter, BiFunction<T, Letter, T> take) {
    if (!ended && !taken.containsKey(letter.getId())) {
      apply(now -> take.apply(now, letter));
      taken.put(letter.getId(), letter);
    }
  }

  /**
   * True unless the application has heard of an unknown save, and changed nothing since that began.
   * It takes no lock, since the client's own thread asks.
   */
  boolean isInUse() {
    Snapshot unknown = unsettled;
    return unknown == null || !unknown.told || plays > unknown.playCount;
  }

  synchronized boolean hasTakenLetters() {
    return !taken.isEmpty();
  }

  /** Changes wait from now until {@link #thaw}. */
  synchronized void freeze() {
    frozen = true;
  }

  synchronized void thaw() {
    frozen = false;
    notifyAll();
  }

  synchronized void end() {
    ended = true;
  }

  synchronized Snapshot proposing(UnaryOperator<T> change) {
    return new Snapshot(Objects.requireNonNull(change.apply(state), "the new state"));
  }

  CompletableFuture<?> settle() {
    Snapshot earlier = unsettled;
    return earlier == null ? CompletableFuture.completedFuture(null) : write(earlier);
  }

  /** Gives the letters that are left, if it consumed any. */
  CompletableFuture<List<Letter>> save() {
    return settle()
        .thenComposeAsync(
            settled -> {
              Snapshot next = unsaved();
              return next == null ? CompletableFuture.completedFuture(List.of()) : write(next);
            },
            owned::runStep);
  }

  CompletableFuture<@Nullable Void> saveLast() {
    end();
    return settle()
        .thenComposeAsync(
            settled -> {
              Snapshot last = unsaved();
              return last == null
                  ? owned.releaseAsync().exceptionally(keepsTrying -> null)
                  : noting(last, last.save().writeAndReleaseAsync()).thenRun(() -> {});
            },
            owned::runStep);
  }

  /**
   * A save as the application hears of it. The write that consumes a letter carries its changes
   * too, unheard, and a later refusal must not deny that.
   */
  CompletableFuture<@Nullable Void> reported(CompletableFuture<?> save) {
    return save.<@Nullable Void>handle(
        (saved, failure) -> {
          if (failure != null) {
            Snapshot unknown = unsettled;
            if (unknown != null) {
              unknown.told = true;
            }
            throw new CompletionException(asReported(causeOf(failure)));
          }
          confirm();
          return null;
        });
  }

  private synchronized void confirm() {
    playsConfirmed = playsWritten;
  }

  /** An owner repeats what is unknown, so it must hear of a save that can never succeed. */
  private synchronized @Nullable Throwable asReported(@Nullable Throwable cause) {
    return playsWritten > playsConfirmed
            && cause instanceof TenureException refusal
            && !(owned.isOwned() && Repeats.isVerdict(refusal.failure()))
        ? new TenureException(Repeats.afterUnknown(refusal.failure()))
        : cause;
  }

  private synchronized @Nullable Snapshot unsaved() {
    return changes == savedChanges ? null : new Snapshot(state);
  }

  private CompletableFuture<List<Letter>> write(Snapshot snapshot) {
    return noting(snapshot, snapshot.save().writeAsync());
  }

  private CompletableFuture<List<Letter>> noting(
      Snapshot snapshot, CompletableFuture<Written> write) {
    return write
        .whenComplete(
            (written, failure) -> {
              if (failure == null) {
                snapshot.noteSaved();
              } else if (isUnknown(failure)) {
                snapshot.noteMayBeSaved();
                unsettled = snapshot;
              }
            })
        .thenApply(written -> written.getInbox().getLettersList());
  }
}
