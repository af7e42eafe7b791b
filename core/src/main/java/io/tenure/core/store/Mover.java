package io.tenure.core.store;

import io.tenure.core.port.Disk;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;

/**
 * Takes records out of condemned segments, to {@link ColdSegments} or else the log's end. It
 * gathers many moves, has other threads read for all of them, and then makes them. What they could
 * not read is read here. A record that has changed meanwhile is left where it is.
 */
final class Mover {
  private static final int MOST_MOVES = 16_384;

  /** A larger record gets a buffer of its own, which is not kept. */
  private static final int MOST_SHARING_BYTES = 64 << 10;

  /**
   * @param frame room for the new front, and behind it the body's old frame if that must move. So
   *     the body need not be shifted
   * @param head the front of the head's frame
   */
  private record Move(LogReplica replica, int number, Row row, ByteBuffer frame, ByteBuffer head) {
    boolean hasBody() {
      return frame.capacity() > row.headBytes();
    }

    ByteBuffer body() {
      return frame.slice(row.headBytes(), row.bodyBytes());
    }
  }

  /** A record's new place, of which its row has yet to be told. */
  private record Moved(
      LogReplica replica, int number, Row row, long headAt, long bodyAt, int bodyBytes) {
    void note() {
      replica.state.index().put(number, row.position(), headAt, bodyAt, row.headBytes(), bodyBytes);
    }

    void noteUnlessChanged() {
      if (isUnchanged(replica, number, row)) {
        note();
      }
    }
  }

  private final Log log;
  private final ColdSegments cold;

  /** By number, from the first. Every row is looked up here, so it must stay in the cache. */
  private final BitSet condemned = new BitSet();

  private final long firstCondemned;
  private final Queue<Move> moves = new ArrayDeque<>();
  private List<Disk.Read> reads = new ArrayList<>();
  private ByteBuffer space = ByteBuffer.allocate(0);
  private long gatheredBytes;

  Mover(Log log, ColdSegments cold, List<Segment> segments) {
    this.log = log;
    this.cold = cold;
    firstCondemned = segments.stream().mapToLong(Segment::number).min().orElse(0);
    segments.forEach(segment -> condemned.set(Math.toIntExact(segment.number() - firstCondemned)));
  }

  boolean mustMove(RowTable rows, int number) {
    return isCondemned(rows.bodyAt(number)) || isCondemned(rows.headAt(number));
  }

  /** Not while any {@linkplain #hasNext can be made}. */
  void gather(LogReplica replica, int number) {
    if (moves.isEmpty()) {
      space.clear();
    }
    Move move = plan(replica, number);
    if (move.hasBody()) {
      log.addRead(reads, move.row.bodyAt(), move.body());
    }
    if (!move.row.isOneFrame()) {
      log.addRead(reads, move.row.headAt(), move.head.duplicate());
    }
    moves.add(move);
    gatheredBytes += move.hasBody() ? move.row.bodyBytes() : move.row.headBytes();
  }

  /** Whether at least so much waits to be {@linkplain #read read}, or as many moves as may. */
  boolean hasGathered(long bytes) {
    return gatheredBytes >= bytes || (gatheredBytes > 0 && moves.size() >= MOST_MOVES);
  }

  Async<Done> read() {
    List<Disk.Read> all = reads;
    reads = new ArrayList<>();
    gatheredBytes = 0;
    return log.readElsewhere(all);
  }

  boolean hasNext() {
    return gatheredBytes == 0 && !moves.isEmpty();
  }

  void moveNext() {
    Move move = moves.remove();
    if (isUnchanged(move.replica, move.number, move.row)) {
      make(move);
    }
  }

  private static boolean isUnchanged(LogReplica replica, int number, Row row) {
    Index index = replica.state.index();
    return replica.isOnDisk() && number < index.size() && index.get(number).equals(row);
  }

  /** Reads on this thread. Not while any is gathered, or the cold segments are open. */
  void moveNow(LogReplica replica, int number) {
    space.clear();
    make(plan(replica, number));
  }

  /** A body stays where it is if only its head must go. */
  private Move plan(LogReplica replica, int number) {
    Row row = replica.state.index().get(number);
    int headBytes = row.headBytes();
    ByteBuffer frame = take(headBytes + (isCondemned(row.bodyAt()) ? row.bodyBytes() : 0));
    ByteBuffer head = row.isOneFrame() ? frame.slice(headBytes, headBytes) : take(headBytes);
    return new Move(replica, number, row, frame, head);
  }

  private void make(Move move) {
    Row row = move.row;
    Index index = move.replica.state.index();
    int headBytes = row.headBytes();
    int bodyBytes = row.bodyBytes();
    long bodyAt = row.bodyAt();
    boolean withBody = move.hasBody() && log.completeWhole(bodyAt, move.body());
    if (move.hasBody() && !withBody) {
      // The head is kept, since a standby can supply a state but not its owner.
      bodyAt = Row.LOST;
    }
    if (!log.complete(row.headAt(), move.head)) {
      // Its repair brings the whole record, so no part of it need hold a segment back.
      bodyAt = bodyAt == Row.NONE ? Row.NONE : Row.LOST;
      index.put(move.number, row.position(), Row.LOST, bodyAt, headBytes, bodyBytes);
      return;
    }
    int at =
        withBody
            ? Frames.moveWhole(move.head, move.frame, headBytes)
            : Frames.moveHead(move.head, move.frame);
    int bytes = Frames.bytesAt(move.frame, at);
    boolean goesCold = cold.prepare(bytes);
    long address = goesCold ? cold.nextAddress() : log.append(move.frame, at, 0, 0, States.NO_SLOT);
    var moved =
        new Moved(
            move.replica,
            move.number,
            row,
            address,
            withBody ? address : bodyAt,
            withBody ? bytes : bodyBytes);
    if (goesCold) {
      cold.append(move.frame, at, moved::noteUnlessChanged);
    } else {
      moved.note();
    }
  }

  private ByteBuffer take(int bytes) {
    if (bytes > MOST_SHARING_BYTES) {
      return ByteBuffer.allocate(bytes);
    }
    if (space.remaining() < bytes) {
      space = ByteBuffer.allocate(space.capacity() + Math.max(bytes, space.capacity() / 2));
    }
    int at = space.position();
    return space.position(at + bytes).slice(at, bytes);
  }

  private boolean isCondemned(long address) {
    long bit = Segment.numberOf(address) - firstCondemned;
    return bit >= 0 && bit <= Integer.MAX_VALUE && condemned.get((int) bit);
  }
}
