package io.tenure.core.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;

/**
 * Decides when an {@link Echo} is written. Each frame whose loss could cost a whole replica gets
 * one, in a later page. A change that has committed by then needs none: with its line in the {@link
 * Ledger}, it costs only its record.
 */
final class Echoes {
  /** Rows wait for so much of the log, so that their echo is a small part of it. */
  private static final int ROWS_SPAN_BYTES = 1 << 20;

  private final Commits commits;
  private final Fronts urgent = new Fronts();

  /** No answer rests on these, and the checkpoint before stays until their compaction ends. */
  private final Fronts rows = new Fronts();

  private final IntArrayList chosen = new IntArrayList();
  private byte[] body = new byte[0];
  private long rowsEchoedAtBytes;

  /** In a replay: the frames that only a compaction replaces, and whose echo has yet to come. */
  private final Set<Long> unechoed = new HashSet<>();

  Echoes(Commits commits) {
    this.commits = commits;
  }

  /** About how much the echoes of so many bytes of rows take. */
  static long bytesForRows(long rowsBytes) {
    int width = Echo.widthFor(Compaction.FRAME_ROWS * Row.BYTES);
    return Math.min(rowsBytes, width + rowsBytes * width / ROWS_SPAN_BYTES);
  }

  /**
   * For a frame that has just been put in the buffer.
   *
   * @param slot its replica's, if it is an {@code APPEND}
   */
  void add(long address, int slot, ByteBuffer in, int at) {
    switch (Frames.op(in, at)) {
      case MERGE, MOVED -> {}
      case ROLL_CALL -> {
        if (Frames.position(in, at) != RollCall.NEVER) {
          urgent.add(address, States.NO_SLOT, in, at);
        }
      }
      case ROWS -> rows.add(address, States.NO_SLOT, in, at);
      default -> urgent.add(address, slot, in, at);
    }
  }

  /** The same in a replay, which need take up only the log's last page. */
  void addAgain(long address, int slot, ByteBuffer in, int at, boolean bodyIsSound) {
    Frame.Op op = Frames.op(in, at);
    switch (op) {
      case CREATE, SNAPSHOT, ROWS -> unechoed.add(address);
      default -> {}
    }
    if (Echo.is(in, at) && !unechoed.isEmpty() && bodyIsSound) {
      new Echo(Frames.uncheckedBody(in, at)).addresses().forEach(unechoed::remove);
    }
    int before = urgent.end();
    if (op != Frame.Op.ROWS) {
      add(address, slot, in, at);
    }
    if (urgent.end() > before && urgent.isDueAt(0, address)) {
      urgent.removeDueAt(address);
    }
  }

  /** After a replay: whether it rested on a checkpoint that has no echo, and will get none. */
  boolean areMissing() {
    for (int front = 0; front < urgent.end(); front = urgent.next(front)) {
      unechoed.remove(urgent.address(front));
    }
    return !unechoed.isEmpty();
  }

  /** Before a sync. An echo may itself take the log into the next page. */
  void writeDue(Log log) {
    if (log.appendedBytes() - rowsEchoedAtBytes >= ROWS_SPAN_BYTES) {
      writeRows(log, false);
    }
    while (urgent.end() > 0 && urgent.isWantedAt(0, log.end(), false)) {
      write(log, urgent, false);
    }
  }

  /** When no later page may come for long, so that this one must do meanwhile. */
  void writeAll(Log log) {
    writeRows(log, true);
    write(log, urgent, true);
  }

  /** Gives back what a burst took. */
  void shrink() {
    urgent.shrink();
    rows.shrink();
    body = new byte[0];
  }

  private void writeRows(Log log, boolean resting) {
    write(log, rows, resting);
    rowsEchoedAtBytes = log.appendedBytes();
  }

  private void write(Log log, Fronts pending, boolean resting) {
    long address = log.end();
    chosen.clear();
    for (int front = 0; front < pending.end(); front = pending.next(front)) {
      if (pending.isWantedAt(front, address, resting)) {
        pending.echoed(front);
        if (!hasCommitted(pending, front)) {
          chosen.add(front);
        }
      }
    }
    Frame echo = null;
    if (!chosen.isEmpty()) {
      int most = Echo.mostBytes(pending, chosen);
      body = body.length < most ? new byte[most + most / 2] : body;
      echo = Echo.of(pending, chosen, body);
    }
    pending.removeDueAt(address);
    if (echo != null) {
      log.append(echo);
    }
  }

  private boolean hasCommitted(Fronts pending, int front) {
    int at = Fronts.frameOf(front);
    return commits.include(
        pending.address(front),
        pending.slot(front),
        Frames.shard(pending.bytes(), at),
        Frames.position(pending.bytes(), at));
  }
}
