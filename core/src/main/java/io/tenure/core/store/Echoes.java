package io.tenure.core.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;

/**
 * Decides when an {@link Echo} is written. Each frame whose loss could cost a whole replica gets
 * one, in a later page. A change that has committed by then needs none: with its line in the {@link
 * Ledger}, it costs only its record.
 */
final class Echoes {
  /** Rows wait for so much of the log, so that their echo is a small part of it. */
  private static final int ROWS_SPAN_BYTES = 1 << 20;

  private static final class Pending {
    final Frame.Op op;
    final long replica;
    final long position;
    final Echo.Front front;
    boolean echoedNearby;

    Pending(Frame frame, long address, ByteBuffer in, int at) {
      op = frame.op();
      replica = frame.replica();
      position = frame.entry().getPosition();
      int bytes = FrameCodec.frontBytes(frame.entry());
      front = new Echo.Front(address, ByteBuffer.allocate(bytes).put(0, in, at, bytes));
    }

    /** One that reaches into the address's page is echoed there, and again after it. */
    boolean isWantedAt(long address, boolean resting) {
      boolean begunBefore = Segment.endsInPageBefore(front.address() + 1, address);
      return isDueAt(address) || (!echoedNearby && (resting || begunBefore));
    }

    boolean isDueAt(long address) {
      return Segment.endsInPageBefore(front.end(), address);
    }
  }

  private final LongUnaryOperator committed;
  private final List<Pending> urgent = new ArrayList<>();

  /** No answer rests on these, and the checkpoint before stays until their compaction ends. */
  private final List<Pending> rows = new ArrayList<>();

  private long rowsEchoedAtBytes;

  /** In a replay: the frames that only a compaction replaces, and whose echo has yet to come. */
  private final Set<Long> unechoed = new HashSet<>();

  /**
   * @param committed how far the replica with that id has committed
   */
  Echoes(LongUnaryOperator committed) {
    this.committed = committed;
  }

  /** About how much the echoes of so many bytes of rows take. */
  static long bytesForRows(long rowsBytes) {
    int width = Echo.widthFor(Compaction.FRAME_ROWS * Row.BYTES);
    return Math.min(rowsBytes, width + rowsBytes * width / ROWS_SPAN_BYTES);
  }

  /** For a frame that has just been put in the buffer. */
  void add(Frame frame, long address, ByteBuffer in, int at) {
    switch (frame.op()) {
      case MERGE, MOVED -> {}
      case ROLL_CALL -> {
        if (RollCall.since(frame.entry()) != RollCall.NEVER) {
          urgent.add(new Pending(frame, address, in, at));
        }
      }
      case ROWS -> rows.add(new Pending(frame, address, in, at));
      default -> urgent.add(new Pending(frame, address, in, at));
    }
  }

  /** The same in a replay, which need take up only the log's last page. */
  void addAgain(Frame frame, long address, ByteBuffer in, int at) {
    switch (frame.op()) {
      case CREATE, SNAPSHOT, ROWS -> unechoed.add(address);
      default -> {}
    }
    if (Echo.is(frame) && !unechoed.isEmpty() && !frame.bodyLost()) {
      new Echo(frame.entry().getBody()).addresses().forEach(unechoed::remove);
    }
    add(frame, address, in, at);
    rows.clear();
    while (!urgent.isEmpty() && urgent.getFirst().isDueAt(urgent.getLast().front.address())) {
      urgent.removeFirst();
    }
  }

  /** After a replay: whether it rested on a checkpoint that has no echo, and will get none. */
  boolean areMissing() {
    urgent.forEach(each -> unechoed.remove(each.front.address()));
    return !unechoed.isEmpty();
  }

  /** Before a sync. An echo may itself take the log into the next page. */
  void writeDue(Log log) {
    if (log.appendedBytes() - rowsEchoedAtBytes >= ROWS_SPAN_BYTES) {
      writeRows(log, false);
    }
    while (!urgent.isEmpty() && urgent.getFirst().isWantedAt(log.end(), false)) {
      write(log, urgent, false);
    }
  }

  /** When no later page may come for long, so that this one must do meanwhile. */
  void writeAll(Log log) {
    writeRows(log, true);
    write(log, urgent, true);
  }

  private void writeRows(Log log, boolean resting) {
    write(log, rows, resting);
    rowsEchoedAtBytes = log.appendedBytes();
  }

  private void write(Log log, List<Pending> pending, boolean resting) {
    long address = log.end();
    var fronts = new ArrayList<Echo.Front>(pending.size());
    for (Pending each : pending) {
      if (each.isWantedAt(address, resting)) {
        each.echoedNearby = true;
        if (!hasCommitted(each)) {
          fronts.add(each.front);
        }
      }
    }
    pending.removeIf(each -> each.isDueAt(address));
    if (!fronts.isEmpty()) {
      log.append(Echo.of(fronts));
    }
  }

  private boolean hasCommitted(Pending frame) {
    return frame.op == Frame.Op.APPEND && frame.position <= committed.applyAsLong(frame.replica);
  }
}
