package io.tenure.core.rpc;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A value or a {@link Refusal}, now or later, on one thread. A step may throw a refusal. Unlike a
 * {@code CompletableFuture} it swallows no other exception, and runs listeners in the order added.
 * The first outcome stands, so racing steps may all try to settle it.
 *
 * <p>Work on the request path extends this, and is then its own result and its own listener.
 */
public class Async<T> {
  public static final Async<Done> DONE = of(Done.DONE);

  private @Nullable T value;
  private @Nullable Refusal refusal;
  private @Nullable Runnable listener;

  public static <T> Async<T> of(T value) {
    var result = new Async<T>();
    result.value = value;
    return result;
  }

  public static <T> Async<T> refused(Refusal refusal) {
    var result = new Async<T>();
    result.refusal = refusal;
    return result;
  }

  /** Runs a step that may throw a refusal. */
  public static <T> Async<T> attempt(Supplier<Async<T>> step) {
    try {
      return step.get();
    } catch (Refusal refusal) {
      return refused(refusal);
    }
  }

  /** Every value, in order, or the first refusal. */
  public static <T> Async<List<T>> all(List<Async<T>> parts) {
    return first(parts.size(), parts).map(unordered -> parts.stream().map(Async::now).toList());
  }

  /** Begins a step for each item, and gives {@link #all} of them. */
  public static <I, T> Async<List<T>> each(Collection<I> items, Function<I, Async<T>> step) {
    return all(items.stream().map(step).toList());
  }

  /** The first {@code count} values to arrive, or the refusal that puts so many out of reach. */
  public static <T> Async<List<T>> first(int count, List<Async<T>> parts) {
    if (count > parts.size()) {
      throw new IllegalArgumentException(count + " of " + parts.size());
    }
    Async<List<T>> result = count == 0 ? of(List.of()) : new Async<>();
    var values = new ArrayList<T>();
    var refusals = new ArrayList<Refusal>();
    for (Async<T> part : parts) {
      part.whenDone(
          value -> {
            values.add(value);
            if (values.size() == count) {
              result.complete(List.copyOf(values));
            }
          },
          refusal -> {
            refusals.add(refusal);
            if (parts.size() - refusals.size() < count) {
              result.refuse(refusal);
            }
          });
    }
    return result;
  }

  public final boolean isDone() {
    return value != null || refusal != null;
  }

  public final boolean succeeded() {
    return value != null;
  }

  /** Null unless it was refused. */
  public final @Nullable Refusal refusal() {
    return refusal;
  }

  /** The value of a finished result; throws its refusal if it has none. */
  public final T now() {
    if (value != null) {
      return value;
    }
    throw refusal != null ? refusal : new IllegalStateException("not finished");
  }

  public final void complete(T result) {
    if (!isDone()) {
      value = result;
      fire();
    }
  }

  public final void refuse(Refusal reason) {
    if (!isDone()) {
      refusal = reason;
      fire();
    }
  }

  /** Gives this one's outcome to another. */
  public final void forwardTo(Async<T> other) {
    if (refusal != null) {
      other.refuse(refusal);
    } else if (value != null) {
      other.complete(value);
    } else {
      Link link = () -> other.settleQuietly(value, refusal);
      always(link);
    }
  }

  public final void whenDone(Consumer<? super T> onValue, Consumer<Refusal> onRefusal) {
    always(
        () -> {
          if (refusal != null) {
            onRefusal.accept(refusal);
          } else {
            onValue.accept(now());
          }
        });
  }

  /** Runs after either outcome. */
  public final void always(Runnable action) {
    Runnable earlier = listener;
    if (isDone()) {
      action.run();
    } else if (earlier == null) {
      listener = action;
    } else if (earlier instanceof Several several) {
      several.add(action);
    } else {
      listener = new Several(earlier, action);
    }
  }

  public final <U> Async<U> then(Function<? super T, Async<U>> next) {
    // Most steps follow one that is done. Kept short, so that the compiler can fold them together.
    if (value == null) {
      return handle(next, Async::refused);
    }
    try {
      return next.apply(value);
    } catch (Refusal thrown) {
      return refused(thrown);
    }
  }

  public final <U> Async<U> map(Function<? super T, ? extends U> change) {
    var result = new Mapped<T, U>(this, change);
    always(result);
    return result;
  }

  public final Async<T> recover(Function<Refusal, Async<T>> fallback) {
    return value != null ? this : handle(Async::of, fallback);
  }

  /** That value in the place of a refusal. */
  public final Async<T> orElse(T fallback) {
    return recover(_ -> of(fallback));
  }

  /** Refuses a value that fails the test. */
  public final Async<T> require(Predicate<? super T> test, Supplier<Refusal> otherwise) {
    return then(result -> test.test(result) ? of(result) : refused(otherwise.get()));
  }

  public final <U> Async<U> handle(
      Function<? super T, Async<U>> next, Function<Refusal, Async<U>> fallback) {
    if (isDone()) {
      return step(next, fallback);
    }
    var result = new Handled<>(this, next, fallback);
    always(result);
    return result;
  }

  private <U> Async<U> step(
      Function<? super T, Async<U>> next, Function<Refusal, Async<U>> fallback) {
    try {
      return refusal != null ? fallback.apply(refusal) : next.apply(now());
    } catch (Refusal thrown) {
      return refused(thrown);
    }
  }

  private void fire() {
    tell(takeListener());
  }

  private @Nullable Runnable takeListener() {
    Runnable waiting = listener;
    listener = null;
    return waiting;
  }

  /** Goes depth first, as nested calls would, but in a loop: a long chain would fill the stack. */
  private static void tell(@Nullable Runnable first) {
    Runnable next = first;
    Several open = null;
    while (true) {
      if (next instanceof Link link) {
        Async<?> settled = link.settleNext();
        next = settled == null ? null : settled.takeListener();
      } else if (next instanceof Several several) {
        several.outer = open;
        open = several;
        next = null;
      } else if (next != null) {
        next.run();
        next = null;
      } else if (open == null) {
        return;
      } else {
        next = open.poll();
        open = next == null ? open.outer : open;
      }
    }
  }

  /** Sets the outcome and tells nobody. Gives this, or null if it had an outcome already. */
  final @Nullable Async<T> settleQuietly(@Nullable T result, @Nullable Refusal reason) {
    if (isDone()) {
      return null;
    }
    value = result;
    refusal = reason;
    return this;
  }

  /** A listener whose last act is to settle another result. */
  private interface Link extends Runnable {
    /** Gives the result that it has settled, if any, whose listeners have yet to run. */
    @Nullable Async<?> settleNext();

    @Override
    default void run() {
      tell(this);
    }
  }

  /** It lets go of its source as it runs, since that may hold a large state. */
  private static final class Mapped<T, U> extends Async<U> implements Link {
    private @Nullable Async<T> source;
    private @Nullable Function<? super T, ? extends U> change;

    Mapped(Async<T> source, Function<? super T, ? extends U> change) {
      this.source = source;
      this.change = change;
    }

    @Override
    public @Nullable Async<?> settleNext() {
      Async<T> done = requireNonNull(source);
      Function<? super T, ? extends U> step = requireNonNull(change);
      source = null;
      change = null;
      if (done.refusal != null) {
        return settleQuietly(null, done.refusal);
      }
      U changed;
      try {
        changed = step.apply(done.now());
      } catch (Refusal thrown) {
        return settleQuietly(null, thrown);
      }
      return settleQuietly(changed, null);
    }
  }

  /** The same. */
  private static final class Handled<T, U> extends Async<U> implements Link {
    private @Nullable Async<T> source;
    private @Nullable Function<? super T, Async<U>> next;
    private @Nullable Function<Refusal, Async<U>> fallback;

    Handled(
        Async<T> source, Function<? super T, Async<U>> next, Function<Refusal, Async<U>> fallback) {
      this.source = source;
      this.next = next;
      this.fallback = fallback;
    }

    @Override
    public @Nullable Async<?> settleNext() {
      Async<U> outcome =
          requireNonNull(source).step(requireNonNull(next), requireNonNull(fallback));
      source = null;
      next = null;
      fallback = null;
      if (outcome.isDone()) {
        return settleQuietly(outcome.value, outcome.refusal);
      }
      outcome.forwardTo(this);
      return null;
    }
  }

  /** Listeners in a row, as thousands that were nested would overflow the stack. Two are usual. */
  private static final class Several implements Runnable {
    private final Runnable first;
    private final Runnable second;
    private @Nullable List<Runnable> rest;
    private int told;

    /** The row that goes on after this one. */
    private @Nullable Several outer;

    Several(Runnable first, Runnable second) {
      this.first = first;
      this.second = second;
    }

    void add(Runnable action) {
      if (rest == null) {
        rest = new ArrayList<>(2);
      }
      rest.add(action);
    }

    @Nullable Runnable poll() {
      int at = told++;
      if (at < 2) {
        return at == 0 ? first : second;
      }
      return rest != null && at - 2 < rest.size() ? rest.get(at - 2) : null;
    }

    @Override
    public void run() {
      tell(this);
    }
  }
}
