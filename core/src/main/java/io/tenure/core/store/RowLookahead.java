package io.tenure.core.store;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Prefetcher;
import java.util.List;

/** The steps from many replicas to a row of each, for a {@link Prefetcher}. */
final class RowLookahead {
  /** Nine keys of ten are among the first so many of their bucket. */
  private static final int ROWS = 3;

  private final Prefetcher fetch = new Prefetcher();

  /** With each key's slot among the recent heads. */
  void forReads(List<Store.Replica> replicas, List<ByteString> keys, Shared shared) {
    var states = new ReplicaState[replicas.size()];
    for (int i = 0; i < states.length; i++) {
      states[i] = ((LogReplica) replicas.get(i)).state;
    }
    for (ReplicaState state : states) {
      fetch.read(state.hash.low());
    }
    var hashes = new long[states.length];
    for (int i = 0; i < states.length; i++) {
      states[i].hash.take(shared.flat(keys.get(i)), 0, keys.get(i).size());
      hashes[i] = states[i].hash.low();
    }
    for (long hash : hashes) {
      fetch.read(shared.recent.peek(hash));
    }
    rows(states, hashes);
  }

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
