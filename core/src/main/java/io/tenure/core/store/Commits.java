package io.tenure.core.store;

import io.tenure.core.port.Scheduler;

/**
 * Committed entries on their way into the indexes. Each row is two waits for memory, and a group
 * can wait for all of its rows at once. Whoever reads an index or a tail {@linkplain #apply
 * applies} them first.
 */
final class Commits {
  private static final int GROUP = RowLookahead.GROUP;

  private final Scheduler scheduler;
  private final EntryPool pool;
  private final States states;
  private final RowLookahead lookahead = new RowLookahead();

  /** The replicas whose tails begin with entries that have committed. */
  private final int[] slots = new int[GROUP];

  private final int[] entries = new int[GROUP];
  private final long[] hashes = new long[GROUP];
  private int count;
  private boolean scheduled;
  private long highestAddress;

  Commits(Scheduler scheduler, EntryPool pool, States states) {
    this.scheduler = scheduler;
    this.pool = pool;
    this.states = states;
  }

  /** Once for each replica until it is applied, which is by the end of this turn. */
  void add(ReplicaState replica) {
    slots[count++] = replica.slot;
    while (count == GROUP) {
      applyOneOfEach();
    }
    if (!scheduled) {
      scheduled = true;
      scheduler.soon(
          () -> {
            scheduled = false;
            apply();
          });
    }
  }

  /**
   * Whether the entry at an address has committed; false if its replica no longer has the slot.
   * Most are later than any that has, which spares a look at the replica.
   */
  boolean include(long address, int slot, long id, long position) {
    apply();
    ReplicaState state = address > highestAddress ? null : states.find(slot);
    return state != null && state.id == id && position <= state.committed();
  }

  void apply() {
    while (count > 0) {
      applyOneOfEach();
    }
  }

  private void applyOneOfEach() {
    var tables = new RowTable[count];
    for (int i = 0; i < tables.length; i++) {
      ReplicaState replica = states.at(slots[i]);
      entries[i] = replica.firstAsItLies();
      tables[i] = replica.indexAsItLies().table();
    }
    for (int i = 0; i < tables.length; i++) {
      hashes[i] = pool.low(entries[i]);
      highestAddress = Math.max(highestAddress, pool.address(entries[i]));
    }
    if (tables.length > 1) {
      lookahead.rows(tables, hashes);
    }
    count = 0;
    for (int i = 0; i < tables.length; i++) {
      ReplicaState replica = states.at(slots[i]);
      if (replica.applyFirst()) {
        slots[count++] = replica.slot;
      }
    }
  }
}
