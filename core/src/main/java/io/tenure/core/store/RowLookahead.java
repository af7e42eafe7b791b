package io.tenure.core.store;

import io.tenure.core.port.Prefetcher;

/** The steps from many replicas to a row of each, for a {@link Prefetcher}. */
final class RowLookahead {
  /** Nine keys of ten are among the first so many of their bucket. */
  private static final int ROWS = 3;

  private final Prefetcher fetch = new Prefetcher();

  /**
   * @param hashes the low half of each key's
   */
  void rows(ReplicaState[] states, long[] hashes) {
    var tables = new RowTable[states.length];
    for (int i = 0; i < tables.length; i++) {
      tables[i] = states[i].indexAsItLies().table();
    }
    for (RowTable table : tables) {
      fetch.read(table.pageCount());
    }
    var rows = new int[tables.length];
    for (int i = 0; i < rows.length; i++) {
      rows[i] = tables[i].firstFor(hashes[i]);
    }
    for (int round = 0; round < ROWS; round++) {
      for (int i = 0; i < rows.length; i++) {
        rows[i] = tables[i].toward(hashes[i], rows[i]);
      }
    }
  }
}
