package io.tenure.core.shard;

import io.tenure.core.port.Scheduler;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;

/** Gathers things to look at, each once, and hands them over together when the input is handled. */
public final class Backlog<T> {
  private final Scheduler scheduler;
  private final int slice;
  private final Consumer<List<T>> handler;
  private final SequencedSet<T> items = new LinkedHashSet<>();

  public Backlog(Scheduler scheduler, Consumer<List<T>> handler) {
    this(scheduler, Integer.MAX_VALUE, handler);
  }

  /** Hands over no more than a slice at a time, and lets other input in between. */
  public Backlog(Scheduler scheduler, int slice, Consumer<List<T>> handler) {
    this.scheduler = scheduler;
    this.slice = slice;
    this.handler = handler;
  }

  public void add(T item) {
    if (items.isEmpty()) {
      scheduler.soon(this::drain);
    }
    items.add(item);
  }

  public void addAll(Collection<T> more) {
    more.forEach(this::add);
  }

  private void drain() {
    var batch = new ArrayList<T>();
    while (!items.isEmpty() && batch.size() < slice) {
      batch.add(items.removeFirst());
    }
    if (!items.isEmpty()) {
      scheduler.after(0, this::drain);
    }
    handler.accept(batch);
  }
}
