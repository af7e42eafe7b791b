package io.tenure.core.shard;

import io.tenure.core.port.Scheduler;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Gathers things to look at, each once, and hands them over together when the input is handled. */
final class Backlog<T> {
  private final Scheduler scheduler;
  private final Consumer<List<T>> handler;
  private final Set<T> items = new LinkedHashSet<>();

  Backlog(Scheduler scheduler, Consumer<List<T>> handler) {
    this.scheduler = scheduler;
    this.handler = handler;
  }

  void add(T item) {
    if (items.isEmpty()) {
      scheduler.soon(this::drain);
    }
    items.add(item);
  }

  void addAll(Collection<T> more) {
    more.forEach(this::add);
  }

  private void drain() {
    List<T> batch = List.copyOf(items);
    items.clear();
    handler.accept(batch);
  }
}
