package io.tenure.core.store;

import io.tenure.core.port.Prefetcher;
import io.tenure.core.port.Scheduler;

/**
 * Committed entries on their way into the indexes. Each row is two waits for memory, and a group
 * can wait for all of its rows at once. Whoever reads an index {@linkplain #apply applies} them
 * first.
 */
final class Commits {
  private static final int GROUP = 64;

  /** Nine keys of ten are among the first so many of their bucket. */
  private static final int ROWS_AHEAD = 3;

  private final Scheduler scheduler;
  private final EntryPool pool;
  private final States states;
  private final Prefetcher fetch = new Prefetcher();
  private final int[] slots = new int[GROUP];
  private final int[] entries = new int[GROUP];
  private final int[] rows = new int[GROUP];
  private final long[] hashes = new long[GROUP];
  private final Runnable applyLater =
      () -> {
        scheduled = false;
        apply();
      };
  private int count;
  private boolean scheduled;

  Commits(Scheduler scheduler, EntryPool pool, States states) {
    this.scheduler = scheduler;
    this.pool = pool;
    this.states = states;
  }

  /** The entry is freed once it is applied, which is by the end of this turn. */
  void add(ReplicaState replica, int entry) {
    slots[count] = replica.slot;
    entries[count++] = entry;
    if (count == GROUP || pool.bodyLost(entry)) {
      apply();
    } else if (!scheduled) {
      scheduled = true;
      scheduler.soon(applyLater);
    }
  }

  void apply() {
    if (count > 0) {
      applyAll();
    }
  }

  private void applyAll() {
    var indexes = new Index[count];
    count = 0;
    for (int i = 0; i < indexes.length; i++) {
      indexes[i] = states.at(slots[i]).indexAsItLies();
      hashes[i] = pool.low(entries[i]);
    }
    if (indexes.length > 1) {
      lookAhead(indexes);
    }
    for (int i = 0; i < indexes.length; i++) {
      indexes[i].apply(pool, entries[i]);
      pool.free(entries[i]);
    }
  }

  /** As a {@link Prefetcher} asks: one step for all of them, and then the next. */
  private void lookAhead(Index[] indexes) {
    var tables = new RowTable[indexes.length];
    for (int i = 0; i < tables.length; i++) {
      tables[i] = indexes[i].table();
    }
    for (RowTable table : tables) {
      fetch.read(table.pageCount());
    }
    for (int i = 0; i < tables.length; i++) {
      rows[i] = tables[i].firstFor(hashes[i]);
    }
    for (int round = 0; round < ROWS_AHEAD; round++) {
      for (int i = 0; i < tables.length; i++) {
        rows[i] = tables[i].toward(hashes[i], rows[i]);
      }
    }
  }
}
