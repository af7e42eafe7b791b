package io.tenure.core.store;

import io.tenure.core.port.Prefetcher;
import java.util.List;

/** The steps from many replicas to the row that each commits next, for a {@link Prefetcher}. */
final class RowLookahead {
  /** Nine keys of ten are among the first so many of their bucket. */
  private static final int ROWS = 3;

  private final Prefetcher fetch = new Prefetcher();

  void forCommits(List<Store.Replica> replicas) {
    ReplicaState[] states = states(replicas);
    var hashes = new long[states.length];
    for (int i = 0; i < states.length; i++) {
      IndexUpdate oldest = states[i].oldest();
      if (oldest != null) {
        hashes[i] = oldest.low;
        fetch.read(oldest.next == null ? oldest.bytes : 0);
      }
    }
    rows(states, hashes);
  }

  private ReplicaState[] states(List<Store.Replica> replicas) {
    var states = new ReplicaState[replicas.size()];
    for (int i = 0; i < states.length; i++) {
      states[i] = ((LogReplica) replicas.get(i)).state;
    }
    for (ReplicaState state : states) {
      fetch.read(state.committed() + state.tailSize());
    }
    return states;
  }

  private void rows(ReplicaState[] states, long[] hashes) {
    var tables = new RowTable[states.length];
    for (int i = 0; i < tables.length; i++) {
      tables[i] = states[i].index.table();
      fetch.read(states[i].hash.peek());
    }
    for (RowTable table : tables) {
      fetch.read(table.size());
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
