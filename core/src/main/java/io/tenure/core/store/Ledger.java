package io.tenure.core.store;

import com.google.protobuf.ByteString;
import io.tenure.core.store.Listed.What;
import io.tenure.core.wire.ShardEntry;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Says a second time, in a later page of the log, which record each change was to. A frame that is
 * too damaged to say so itself then costs that record, and not its replica. The lines go in the
 * bodies of {@link RollCall}s, which earlier releases pass over.
 */
final class Ledger {
  /** The frames that no later page lists yet, in order. */
  private final List<Listed> pending = new ArrayList<>();

  /** The replicas that have committed since their last frame. */
  private final Long2ObjectMap<ReplicaState> committers = new Long2ObjectLinkedOpenHashMap<>(4);

  /** How many of the pending frames are listed in their own page. */
  private int listedNearby;

  /** After the state has applied it. Frames of other kinds are few, and cost their replica. */
  void add(Frame frame, long address, ReplicaState state) {
    committers.remove(frame.replica());
    long replica = frame.replica();
    ShardEntry entry = frame.entry();
    switch (frame.op()) {
      case APPEND, MERGE ->
          pending.add(
              new Listed(
                  frame.op() == Frame.Op.APPEND ? What.APPEND : What.MERGE,
                  replica,
                  address,
                  frame.previous(),
                  frame.committed(),
                  entry.getKind(),
                  entry.getPosition(),
                  state.lastKey()));
      case META ->
          pending.add(
              Listed.keyless(What.META, replica, address, frame.previous(), frame.committed()));
      default -> {}
    }
  }

  /** The same in a replay, which need take up only the log's last page. */
  void addAgain(Frame frame, long address, ReplicaState state) {
    pending.subList(0, countBefore(address)).clear();
    add(frame, address, state);
  }

  void committed(long replica, ReplicaState state) {
    committers.put(replica, state);
  }

  boolean hasCommits() {
    return !committers.isEmpty();
  }

  /** Whether a frame that is still to be listed is in an earlier page than the address. */
  boolean isDueAt(long address) {
    return !pending.isEmpty() && isPageBefore(pending.getFirst(), address);
  }

  /**
   * The lines for a call at the address.
   *
   * @param resting whether no later page may come for long, so that this one must do meanwhile
   */
  ByteString take(long address, boolean resting) {
    List<Listed> due = pending.subList(0, countBefore(address));
    var lines = new ArrayList<>(due);
    listedNearby = Math.max(0, listedNearby - due.size());
    due.clear();
    if (resting) {
      lines.addAll(pending.subList(listedNearby, pending.size()));
      listedNearby = pending.size();
    }
    for (Long2ObjectMap.Entry<ReplicaState> each : committers.long2ObjectEntrySet()) {
      long last = each.getValue().lastFrame();
      lines.add(
          Listed.keyless(What.COMMIT, each.getLongKey(), last, last, each.getValue().committed()));
    }
    committers.clear();
    return Listed.encode(lines);
  }

  private int countBefore(long address) {
    int count = 0;
    while (count < pending.size() && isPageBefore(pending.get(count), address)) {
      count++;
    }
    return count;
  }

  private static boolean isPageBefore(Listed line, long address) {
    return line.address() / Batch.PAGE_BYTES < address / Batch.PAGE_BYTES;
  }
}
