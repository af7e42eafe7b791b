package io.tenure.core.store;

import com.google.protobuf.ByteString;
import io.tenure.core.store.Listed.What;
import io.tenure.core.wire.ShardEntry;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Says a second time, in a later page of the log, which record each change was to. A frame that is
 * too damaged to say so itself then costs that record, and not its replica. The lines go in the
 * bodies of {@link RollCall}s, which earlier releases pass over, and are read as {@link Listed}.
 */
final class Ledger {
  private record Line(
      What what,
      int kind,
      int slot,
      long replica,
      long address,
      long frontEnd,
      long previous,
      long committed,
      long position,
      long high,
      long low) {}

  private final States states;
  private final Commits commits;

  /** The frames that no later page lists yet, in order. */
  private List<Line> pending = new ArrayList<>(0);

  /** The slots of the replicas that have committed since their last frame, and of some others. */
  private final IntArrayList committers = new IntArrayList();

  private final Lines lines = new Lines();
  private long lastAddress;

  /** How many of the pending frames are listed in their own page. */
  private int listedNearby;

  Ledger(Shared shared) {
    states = shared.states;
    commits = shared.commits;
  }

  /** After the state has applied it. Frames of other kinds have only their {@link Echo}. */
  void add(Frame frame, ReplicaState state) {
    ShardEntry entry = frame.entry();
    What what =
        switch (frame.op()) {
          case MERGE -> What.MERGE;
          case META -> What.META;
          case ROWS -> What.ROWS;
          default -> null;
        };
    state.commitIsUnnoted = false;
    if (what != null) {
      long frontEnd = state.lastFrame() + Frames.frontBytes(entry);
      add(what, state, frame.previous(), frontEnd, entry.getKind(), entry.getPosition());
    }
  }

  /** The same for the {@code APPEND} in a buffer. */
  void addEntry(ReplicaState state, long previous, ByteBuffer in, int at) {
    long frontEnd = state.lastFrame() + Frames.frontBytesAt(in, at);
    add(What.APPEND, state, previous, frontEnd, Frames.kind(in, at), Frames.position(in, at));
  }

  /** The state's last frame. If that has a key, it was the last one hashed. */
  void add(
      What what,
      ReplicaState state,
      long previous,
      long frontEnd,
      ShardEntry.Kind kind,
      long position) {
    state.commitIsUnnoted = false;
    pending.add(
        new Line(
            what,
            kind.getNumber(),
            state.slot,
            state.id,
            state.lastFrame(),
            frontEnd,
            previous,
            state.committed(),
            position,
            state.hash.high(),
            state.hash.low()));
  }

  /** In a replay, which need take up only the log's last page. */
  void forgetPagesBefore(long address) {
    var _ = takeBefore(address);
  }

  void committed(ReplicaState state) {
    if (!state.commitIsUnnoted) {
      state.commitIsUnnoted = true;
      committers.add(state.slot);
    }
  }

  boolean hasCommits() {
    return !committers.isEmpty();
  }

  /** Whether a frame that is still to be listed begins in an earlier page than the address. */
  boolean isDueAt(long address) {
    return !pending.isEmpty()
        && (Segment.endsInPageBefore(pending.getFirst().frontEnd, address)
            || (listedNearby == 0
                && Segment.endsInPageBefore(pending.getFirst().address + 1, address)));
  }

  /**
   * The lines for a call at the address. They are good until the next call.
   *
   * @param resting whether no later page may come for long, so that this one must do meanwhile
   */
  ByteString take(long address, boolean resting) {
    lastAddress = 0;
    for (Line line : takeBefore(address)) {
      list(line);
      if (line.what == What.APPEND
          && commits.include(line.address, line.slot, line.replica, line.position)) {
        // It gets no echo, and all that tells of its commit so far may be in its own page.
        committed(states.at(line.slot));
      }
    }
    // A frame that reaches into this page is listed here, and again after it.
    if (resting || isDueAt(address)) {
      while (listedNearby < pending.size()) {
        list(pending.get(listedNearby++));
      }
    }
    for (int i = 0; i < committers.size(); i++) {
      ReplicaState state = states.find(committers.getInt(i));
      if (state != null && state.commitIsUnnoted) {
        state.commitIsUnnoted = false;
        begin(What.COMMIT, 0, state.id, state.lastFrame(), state.lastFrame(), state.committed());
      }
    }
    committers.clear();
    return lines.take();
  }

  /** The list is made anew: the collector charges for each store into an old one. */
  private List<Line> takeBefore(long address) {
    int count = 0;
    while (count < pending.size()
        && Segment.endsInPageBefore(pending.get(count).frontEnd, address)) {
      count++;
    }
    List<Line> taken = pending.subList(0, count);
    pending = count == 0 ? pending : new ArrayList<>(pending.subList(count, pending.size()));
    listedNearby = Math.max(0, listedNearby - count);
    return taken;
  }

  private void list(Line line) {
    begin(line.what, line.kind, line.replica, line.address, line.previous, line.committed);
    if (line.what.hasEntry()) {
      lines.signed(line.position - line.committed).fixed(line.high).fixed(line.low);
    }
  }

  private void begin(
      What what, long kind, long replica, long address, long previous, long committed) {
    lines.unsigned(what.code << 2 | kind).unsigned(replica).signed(address - lastAddress);
    lines.unsigned(address - previous).unsigned(committed);
    lastAddress = address;
  }
}
