package io.tenure.core.rpc;

import io.tenure.core.port.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * One thread's way to another of its host. Neither ever waits for the other.
 *
 * <p>Tasks leave in order, and only once the sender's own task has ended. So all that gather share
 * a wake-up, and none arrives before a view that was published with it.
 */
public final class Hop {
  private final Scheduler from;
  private final Scheduler to;
  private final Hop back;
  private List<Runnable> gathered = new ArrayList<>();

  public Hop(Scheduler from, Scheduler to) {
    this.from = from;
    this.to = to;
    back = new Hop(this);
  }

  private Hop(Hop back) {
    from = back.to;
    to = back.from;
    this.back = back;
  }

  public Hop back() {
    return back;
  }

  /** What the task refers to must be immutable, or the other thread's own. */
  public void tell(Runnable task) {
    if (gathered.isEmpty()) {
      from.soon(this::send);
    }
    gathered.add(task);
  }

  /** Has the other thread begin a task. */
  public void wake() {
    if (gathered.isEmpty()) {
      tell(() -> {});
    }
  }

  /** Runs the step there, and gives its outcome here. */
  public <T> Async<T> ask(Supplier<Async<T>> step) {
    var result = new Async<T>();
    tell(() -> back.forward(Async.attempt(step), result));
    return result;
  }

  /** Gives the outcome of one of this thread's results to one of the other's. */
  public <T> void forward(Async<T> here, Async<T> there) {
    here.whenDone(
        value -> tell(() -> there.complete(value)), refusal -> tell(() -> there.refuse(refusal)));
  }

  private void send() {
    List<Runnable> tasks = gathered;
    gathered = new ArrayList<>();
    to.post(() -> tasks.forEach(Runnable::run));
  }
}
