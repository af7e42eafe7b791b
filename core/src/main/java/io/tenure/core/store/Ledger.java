package io.tenure.core.store;

import com.google.protobuf.ByteString;
import io.tenure.core.store.Listed.What;
import io.tenure.core.wire.ShardEntry;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;

/**
 * Says a second time, in a later page of the log, which record each change was to. A frame that is
 * too damaged to say so itself then costs that record, and not its replica. The lines go in the
 * bodies of {@link RollCall}s, which earlier releases pass over, and are read as {@link Listed}.
 */
final class Ledger {
  // The words of a pending line.
  private static final int WHAT = 0;
  private static final int KIND = 1;
  private static final int SLOT = 2;
  private static final int REPLICA = 3;
  private static final int ADDRESS = 4;
  private static final int FRONT_END = 5;
  private static final int PREVIOUS = 6;
  private static final int COMMITTED = 7;
  private static final int POSITION = 8;
  private static final int HIGH = 9;
  private static final int LOW = 10;
  private static final int WORDS = 11;

  private final States states;
  private final Commits commits;

  /** The frames that no later page lists yet, in order. */
  private final LongArrayList pending = new LongArrayList();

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
    pending.add(what.code);
    pending.add(kind.getNumber());
    pending.add(state.slot);
    pending.add(state.id);
    pending.add(state.lastFrame());
    pending.add(frontEnd);
    pending.add(previous);
    pending.add(state.committed());
    pending.add(position);
    pending.add(state.hash.high());
    pending.add(state.hash.low());
  }

  /** In a replay, which need take up only the log's last page. */
  void forgetPagesBefore(long address) {
    forget(countBefore(address));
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
        && (Segment.endsInPageBefore(word(0, FRONT_END), address)
            || (listedNearby == 0 && Segment.endsInPageBefore(word(0, ADDRESS) + 1, address)));
  }

  /**
   * The lines for a call at the address. They are good until the next call.
   *
   * @param resting whether no later page may come for long, so that this one must do meanwhile
   */
  ByteString take(long address, boolean resting) {
    lastAddress = 0;
    int due = countBefore(address);
    for (int line = 0; line < due; line++) {
      list(line);
      int slot = (int) word(line, SLOT);
      if (word(line, WHAT) == What.APPEND.code
          && commits.include(
              word(line, ADDRESS), slot, word(line, REPLICA), word(line, POSITION))) {
        // It gets no echo, and all that tells of its commit so far may be in its own page.
        committed(states.at(slot));
      }
    }
    listedNearby = Math.max(0, listedNearby - due);
    forget(due);
    // A frame that reaches into this page is listed here, and again after it.
    if (resting || isDueAt(address)) {
      while (listedNearby < pending.size() / WORDS) {
        list(listedNearby++);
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

  /** Gives back what a burst took. */
  void shrink() {
    pending.trim();
  }

  private void list(int line) {
    What what = What.of((int) word(line, WHAT));
    long committed = word(line, COMMITTED);
    begin(
        what,
        word(line, KIND),
        word(line, REPLICA),
        word(line, ADDRESS),
        word(line, PREVIOUS),
        committed);
    if (what.hasEntry()) {
      lines.signed(word(line, POSITION) - committed).fixed(word(line, HIGH)).fixed(word(line, LOW));
    }
  }

  private void begin(
      What what, long kind, long replica, long address, long previous, long committed) {
    lines.unsigned(what.code << 2 | kind).unsigned(replica).signed(address - lastAddress);
    lines.unsigned(address - previous).unsigned(committed);
    lastAddress = address;
  }

  private int countBefore(long address) {
    int count = 0;
    while (count * WORDS < pending.size()
        && Segment.endsInPageBefore(word(count, FRONT_END), address)) {
      count++;
    }
    return count;
  }

  private void forget(int count) {
    if (count > 0) {
      pending.removeElements(0, count * WORDS);
    }
  }

  private long word(int line, int field) {
    return pending.getLong(line * WORDS + field);
  }
}
