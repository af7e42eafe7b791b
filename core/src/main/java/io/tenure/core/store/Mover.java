package io.tenure.core.store;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import java.nio.ByteBuffer;
import java.util.List;

/** Takes records out of condemned segments, to the log's end. */
final class Mover {
  private final Log log;
  private final Segments segments;
  private ByteBuffer frame = ByteBuffer.allocate(0);

  Mover(Log log, Segments segments) {
    this.log = log;
    this.segments = segments;
  }

  boolean mustMove(RowTable rows, int row) {
    return isCondemned(rows.bodyAt(row)) || isCondemned(rows.headAt(row));
  }

  /** Begins the reads that a move of the row will make. */
  void fetch(RowTable rows, int row, List<Async<Done>> fetches) {
    boolean withBody = isCondemned(rows.bodyAt(row));
    if (withBody) {
      fetches.add(log.fetch(rows.bodyAt(row), rows.bodyBytes(row)));
    }
    if (!withBody || rows.headAt(row) != rows.bodyAt(row)) {
      fetches.add(log.fetch(rows.headAt(row), rows.headBytes(row)));
    }
  }

  /** A body stays where it is if only its head must go. Returns about how much it read. */
  int move(Index index, int row) {
    RowTable rows = index.table();
    int headBytes = rows.headBytes(row);
    int bodyBytes = rows.bodyBytes(row);
    long bodyAt = rows.bodyAt(row);
    int read = headBytes + (isCondemned(bodyAt) ? bodyBytes : 0);
    if (frame.capacity() < read) {
      frame = ByteBuffer.allocate(read + read / 8);
    }
    // The old frame is read in behind room for the new front, so its body need not be shifted.
    boolean withBody = read > headBytes && log.readWhole(bodyAt, frame.slice(headBytes, bodyBytes));
    if (read > headBytes && !withBody) {
      // The head is kept, since a standby can supply a state but not its owner.
      bodyAt = Row.LOST;
    }
    ByteBuffer front =
        withBody && rows.headAt(row) == bodyAt
            ? frame.slice(headBytes, headBytes)
            : log.front(rows.headAt(row), headBytes);
    if (front == null) {
      // Its repair brings the whole record, so no part of it need hold a segment back.
      bodyAt = bodyAt == Row.NONE ? Row.NONE : Row.LOST;
      index.put(row, rows.position(row), Row.LOST, bodyAt, headBytes, bodyBytes);
      return read;
    }
    int at =
        withBody
            ? FrameCodec.moveWhole(front, frame, headBytes)
            : FrameCodec.moveHead(front, frame);
    long address = log.append(frame, at, 0, 0, States.NO_SLOT);
    if (withBody) {
      bodyAt = address;
      bodyBytes = FrameCodec.bytesAt(frame, at);
    }
    index.put(row, rows.position(row), address, bodyAt, headBytes, bodyBytes);
    return read;
  }

  private boolean isCondemned(long address) {
    Segment segment = segments.at(address);
    return segment != null && segment.condemned;
  }
}
