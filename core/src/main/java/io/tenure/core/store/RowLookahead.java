package io.tenure.core.store;

import io.tenure.core.port.Prefetcher;

/** The steps from many tables to a row of each, for a {@link Prefetcher}. */
final class RowLookahead {
  static final int GROUP = 64;

  /** Nine keys of ten are within so many steps of their bucket's first. */
  private static final int STEPS = 2;

  private final Prefetcher fetch = new Prefetcher();
  private final int[] rows = new int[GROUP];

  /**
   * The likely row of each, until the next call.
   *
   * @param hashes the low half of each key's
   */
  int[] rows(RowTable[] tables, long[] hashes) {
    for (RowTable table : tables) {
      fetch.read(table.touch());
    }
    for (int i = 0; i < tables.length; i++) {
      rows[i] = tables[i].firstFor(hashes[i]);
    }
    for (int step = 0; step < STEPS; step++) {
      for (int i = 0; i < tables.length; i++) {
        rows[i] = tables[i].toward(hashes[i], rows[i]);
      }
    }
    for (int i = 0; i < tables.length; i++) {
      fetch.read(tables[i].touch(rows[i]));
    }
    return rows;
  }
}
