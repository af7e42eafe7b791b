package io.tenure.core.work;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/** Starts background work for each item of a batch, as many in each slice of the thread as fit. */
public final class Slices<I, T> {
  /** What an item's commit costs later, here and at its backups, as so many bytes of state. */
  private static final int ITEM_BYTES = 2 << 10;

  private final WorkScheduler work;
  private final Work kind;
  private final ToIntFunction<I> bytes;
  private final Function<I, Async<T>> start;

  public Slices(
      WorkScheduler work, Work kind, ToIntFunction<I> bytes, Function<I, Async<T>> start) {
    this.work = work;
    this.kind = kind;
    this.bytes = bytes;
    this.start = start;
  }

  /**
   * Gives each item's outcome, in order, once all are started.
   *
   * @param patienceNanos how long a slice may wait; the items that are left are then refused
   */
  public Async<List<Async<T>>> run(List<I> items, long patienceNanos) {
    var outcomes = new ArrayList<Async<T>>(items.size());
    var started = new Async<List<Async<T>>>();
    next(items, patienceNanos, outcomes, started);
    return started;
  }

  private void next(
      List<I> items, long patienceNanos, List<Async<T>> outcomes, Async<List<Async<T>>> started) {
    if (outcomes.size() == items.size()) {
      started.complete(outcomes);
      return;
    }
    work.run(kind, 0, patienceNanos, () -> Async.of(slice(items, outcomes)))
        .whenDone(
            some -> next(items, patienceNanos, outcomes, started),
            refusal -> started.complete(refuseRest(items, outcomes, refusal)));
  }

  private List<Async<T>> slice(List<I> items, List<Async<T>> outcomes) {
    boolean room = true;
    while (room && outcomes.size() < items.size()) {
      I item = items.get(outcomes.size());
      outcomes.add(Async.attempt(() -> start.apply(item)));
      room = work.moved((long) ITEM_BYTES + bytes.applyAsInt(item));
    }
    return outcomes;
  }

  private List<Async<T>> refuseRest(List<I> items, List<Async<T>> outcomes, Refusal refusal) {
    while (outcomes.size() < items.size()) {
      outcomes.add(Async.refused(refusal));
    }
    return outcomes;
  }
}
