package io.tenure.core.work;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Does a task for each of its keys once that is due, earliest first, and again until it succeeds. A
 * key waits here once, however often it is added. Tasks start as background work.
 */
public final class Agenda<K> {
  private static final long FIRST_PAUSE_NANOS = SECONDS.toNanos(2);

  /** The pause after a failure is this part of the time for which the task has been failing. */
  private static final int PAUSE_PARTS = 4;

  /** Tasks that fall due so close together start together, and share their commits. */
  private static final long GRAIN_NANOS = MILLISECONDS.toNanos(5);

  /** How a task runs. {@code longestPauseNanos} is between two tries of one that keeps failing. */
  public record Terms(Work kind, int mostAtOnce, long longestPauseNanos) {}

  /** Its times count from the agenda's start, so that they can be compared. */
  private record Entry<K>(K key, long dueNanos, long firstDueNanos, long order) {}

  private final Scheduler scheduler;
  private final WorkScheduler work;
  private final Terms terms;
  private final Function<K, Async<?>> task;
  private final long startNanos;
  private final Map<K, Entry<K>> byKey = new HashMap<>();
  private final TreeSet<Entry<K>> byDue =
      new TreeSet<>(
          Comparator.<Entry<K>>comparingLong(Entry::dueNanos).thenComparingLong(Entry::order));
  private final Set<Entry<K>> running = new LinkedHashSet<>();
  private Scheduler.@Nullable Timer timer;
  private long timerDueNanos;
  private long added;
  private boolean starting;

  public Agenda(Scheduler scheduler, WorkScheduler work, Terms terms, Function<K, Async<?>> task) {
    this.scheduler = scheduler;
    this.work = work;
    this.terms = terms;
    this.task = task;
    startNanos = scheduler.nowNanos();
  }

  /** Has the task done in so long, unless it is already due sooner. */
  public void add(K key, long inNanos) {
    long dueNanos = now() + inNanos;
    put(key, dueNanos, dueNanos);
  }

  /** A task that has started goes on. */
  public void remove(K key) {
    Entry<K> entry = byKey.remove(key);
    if (entry != null) {
      byDue.remove(entry);
    }
  }

  public boolean contains(K key) {
    return byKey.containsKey(key);
  }

  /** Those whose tasks have yet to succeed, whether they wait or run. */
  public Stream<K> unfinished() {
    return Stream.concat(running.stream(), byDue.stream()).map(Entry::key);
  }

  /** Whether no task runs or is about to. */
  public boolean isResting() {
    return running.isEmpty() && !starting;
  }

  /** How many keys wait. */
  public int size() {
    return byKey.size();
  }

  /** The key that is due last, of an agenda that is not empty. */
  public K last() {
    return byDue.last().key();
  }

  public long lastDueInNanos() {
    return byDue.isEmpty() ? Long.MIN_VALUE : byDue.last().dueNanos() - now();
  }

  private void put(K key, long dueNanos, long firstDueNanos) {
    Entry<K> known = byKey.get(key);
    if (known == null || dueNanos < known.dueNanos()) {
      remove(key);
      var entry = new Entry<>(key, dueNanos, firstDueNanos, added++);
      byKey.put(key, entry);
      byDue.add(entry);
      setTimer();
    }
  }

  private void setTimer() {
    if (starting || running.size() >= terms.mostAtOnce() || byDue.isEmpty()) {
      return;
    }
    long inNanos = byDue.first().dueNanos() - now();
    long dueNanos = now() + (inNanos > 0 ? inNanos + GRAIN_NANOS : 0);
    if (timer == null || dueNanos < timerDueNanos) {
      if (timer != null) {
        timer.cancel();
      }
      timerDueNanos = dueNanos;
      timer = scheduler.after(dueNanos - now(), this::askForTheThread);
    }
  }

  private void askForTheThread() {
    timer = null;
    starting = true;
    work.run(terms.kind(), this::startDue)
        .always(
            () -> {
              starting = false;
              setTimer();
            });
  }

  private Async<Done> startDue() {
    while (running.size() < terms.mostAtOnce()
        && !byDue.isEmpty()
        && byDue.first().dueNanos() <= now()) {
      start(byDue.first());
      if (!work.moved(WorkScheduler.ITEM_BYTES)) {
        break;
      }
    }
    return Async.DONE;
  }

  private void start(Entry<K> entry) {
    remove(entry.key());
    running.add(entry);
    Async<?> outcome = Async.attempt(() -> task.apply(entry.key()));
    outcome.always(
        () -> {
          running.remove(entry);
          if (!outcome.succeeded()) {
            long failingNanos = now() - entry.firstDueNanos();
            long pauseNanos =
                Math.min(
                    Math.max(failingNanos / PAUSE_PARTS, FIRST_PAUSE_NANOS),
                    terms.longestPauseNanos());
            put(entry.key(), now() + pauseNanos, entry.firstDueNanos());
          }
          setTimer();
        });
  }

  private long now() {
    return scheduler.nowNanos() - startNanos;
  }
}
