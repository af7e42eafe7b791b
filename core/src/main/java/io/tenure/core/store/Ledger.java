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
  private record Pending(Listed line, long frontEnd, ReplicaState state) {
    boolean isDueAt(long address) {
      return Segment.endsInPageBefore(frontEnd, address);
    }
  }

  /** The frames that no later page lists yet, in order. */
  private final List<Pending> pending = new ArrayList<>();

  /** The replicas that have committed since their last frame. */
  private final Long2ObjectMap<ReplicaState> committers = new Long2ObjectLinkedOpenHashMap<>(4);

  /** How many of the pending frames are listed in their own page. */
  private int listedNearby;

  /** After the state has applied it. Frames of other kinds have only their {@link Echo}. */
  void add(Frame frame, long address, ReplicaState state) {
    committers.remove(frame.replica());
    long replica = frame.replica();
    ShardEntry entry = frame.entry();
    long frontEnd = address + FrameCodec.frontBytes(entry);
    switch (frame.op()) {
      case APPEND, MERGE ->
          pending.add(
              new Pending(
                  new Listed(
                      frame.op() == Frame.Op.APPEND ? What.APPEND : What.MERGE,
                      replica,
                      address,
                      frame.previous(),
                      frame.committed(),
                      entry.getKind(),
                      entry.getPosition(),
                      state.lastKey()),
                  frontEnd,
                  state));
      case META, ROWS ->
          pending.add(
              new Pending(
                  Listed.keyless(
                      frame.op() == Frame.Op.META ? What.META : What.ROWS,
                      replica,
                      address,
                      frame.previous(),
                      frame.committed()),
                  frontEnd,
                  state));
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

  /** Whether a frame that is still to be listed begins in an earlier page than the address. */
  boolean isDueAt(long address) {
    return !pending.isEmpty()
        && (pending.getFirst().isDueAt(address)
            || (listedNearby == 0
                && Segment.endsInPageBefore(pending.getFirst().line().address() + 1, address)));
  }

  /**
   * The lines for a call at the address.
   *
   * @param resting whether no later page may come for long, so that this one must do meanwhile
   */
  ByteString take(long address, boolean resting) {
    List<Pending> due = pending.subList(0, countBefore(address));
    var lines = new ArrayList<Listed>();
    for (Pending each : due) {
      lines.add(each.line());
      if (each.line().what() == What.APPEND && each.line().position() <= each.state().committed()) {
        // It gets no echo, and all that tells of its commit so far may be in its own page.
        committers.putIfAbsent(each.line().replica(), each.state());
      }
    }
    listedNearby = Math.max(0, listedNearby - due.size());
    due.clear();
    // A frame that reaches into this page is listed here, and again after it.
    if (resting || isDueAt(address)) {
      pending.subList(listedNearby, pending.size()).forEach(each -> lines.add(each.line()));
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
    while (count < pending.size() && pending.get(count).isDueAt(address)) {
      count++;
    }
    return count;
  }
}
