package io.tenure.sim.world;

import io.tenure.core.port.Scheduler;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Events by time, then by order of arrival. A heap that knows where each event sits, since most
 * timers are deadlines that get cancelled and would otherwise crowd it.
 */
final class EventQueue {
  private static final int ARITY = 4;

  private Event[] heap = new Event[256];
  private int size;
  private long added;

  /** A task due at a time, on a process or on the world itself. */
  final class Event implements Scheduler.Timer {
    final long time;
    final @Nullable SimProcess process;
    final Runnable task;
    private final long order = added++;
    private int index = -1;

    /** Needed besides removal, as an event may already wait in a paused process's backlog. */
    boolean cancelled;

    private Event(long time, @Nullable SimProcess process, Runnable task) {
      this.time = time;
      this.process = process;
      this.task = task;
    }

    @Override
    public void cancel() {
      cancelled = true;
      if (index >= 0) {
        removeAt(index);
      }
    }

    private boolean before(Event other) {
      return time < other.time || (time == other.time && order < other.order);
    }
  }

  Event add(long time, @Nullable SimProcess process, Runnable task) {
    if (size == heap.length) {
      heap = Arrays.copyOf(heap, size * 2);
    }
    var event = new Event(time, process, task);
    rise(size++, event);
    return event;
  }

  /** The first event, if it is due by then. */
  @Nullable Event poll(long until) {
    if (size == 0 || heap[0].time > until) {
      return null;
    }
    Event first = heap[0];
    removeAt(0);
    return first;
  }

  Stream<Runnable> tasksOf(SimProcess process) {
    return Arrays.stream(heap, 0, size)
        .filter(event -> process.equals(event.process))
        .map(event -> event.task);
  }

  private void removeAt(int index) {
    heap[index].index = -1;
    Event last = heap[--size];
    heap[size] = null;
    if (index < size) {
      rise(sink(index, last), last);
    }
  }

  private void rise(int from, Event event) {
    int index = from;
    while (index > 0 && event.before(heap[(index - 1) / ARITY])) {
      int parent = (index - 1) / ARITY;
      put(index, heap[parent]);
      index = parent;
    }
    put(index, event);
  }

  /** Moves the hole down until the event fits above what is left, and returns where it is. */
  private int sink(int from, Event event) {
    int hole = from;
    for (int first = hole * ARITY + 1; first < size; first = hole * ARITY + 1) {
      int least = first;
      for (int child = first + 1; child < Math.min(first + ARITY, size); child++) {
        if (heap[child].before(heap[least])) {
          least = child;
        }
      }
      if (!heap[least].before(event)) {
        break;
      }
      put(hole, heap[least]);
      hole = least;
    }
    return hole;
  }

  private void put(int index, Event event) {
    heap[index] = event;
    event.index = index;
  }
}
