package io.tenure.core.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.tenure.core.wire.ShardEntry;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes the {@linkplain Store.Replica#vouch vouches} of many replicas in one frame. Each line is a
 * link in its replica's chain, with an address of its own inside the frame. So its loss is noticed
 * as that of a frame would be.
 */
final class Vouches {
  /** A longer frame would widen every {@link Echo}. */
  private static final int MOST_LINES = 256;

  record Line(long address, long replica, long previous, long committed, long unvouchedFrom) {}

  private final Log log;
  private final RollCall rollCall;
  private final States states;
  private final IntArrayList slots = new IntArrayList();
  private final Lines lines = new Lines();

  Vouches(Log log, RollCall rollCall, States states) {
    this.log = log;
    this.rollCall = rollCall;
    this.states = states;
  }

  static List<Line> read(Frame frame, long address) {
    var read = new ArrayList<Line>();
    try {
      for (CodedInputStream in = frame.entry().getHead().newCodedInput(); !in.isAtEnd(); ) {
        long replica = in.readUInt64();
        long previous = in.readUInt64();
        long committed = in.readUInt64();
        long from = committed + in.readSInt64();
        read.add(new Line(address + read.size(), replica, previous, committed, from));
      }
    } catch (IOException e) {
      throw new IllegalStateException("Vouches passed their checksum but do not parse", e);
    }
    return read;
  }

  /** The state has it already. */
  void add(ReplicaState state) {
    if (!state.vouchIsUnwritten) {
      state.vouchIsUnwritten = true;
      slots.add(state.slot);
    }
    if (slots.size() == MOST_LINES) {
      write();
    }
  }

  /** Must come before a sync, and before any frame that has metadata or ends a replica. */
  void write() {
    if (slots.isEmpty()) {
      return;
    }
    for (int i = 0; i < slots.size(); i++) {
      ReplicaState state = states.at(slots.getInt(i));
      lines.unsigned(state.id).unsigned(state.lastFrame()).unsigned(state.committed());
      lines.signed(state.unvouchedFrom() - state.committed());
    }
    ShardEntry all = Frame.arguments(0, ByteString.EMPTY, lines.take());
    long address = log.append(Frame.loose(Frame.Op.VOUCHES, 0, all));
    long frontEnd = address + Frames.frontBytes(all);
    for (int i = 0; i < slots.size(); i++) {
      ReplicaState state = states.at(slots.getInt(i));
      long previous = state.lastFrame();
      state.vouchIsUnwritten = false;
      state.chain(address + i, state.committed());
      rollCall.changed(state);
      rollCall.ledger.add(Listed.What.VOUCH, state, previous, frontEnd, ShardEntry.Kind.PUT, 0);
    }
    slots.clear();
  }
}
