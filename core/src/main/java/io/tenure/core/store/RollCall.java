package io.tenure.core.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.core.wire.ShardEntry;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Names the last frame of each replica that changed of late. Without it, a frame too damaged to say
 * whose it was would put in doubt every replica with no later frame. As a batch of its own it also
 * proves that the last change had synced, in case its mark is damaged too.
 */
final class RollCall {
  /** The {@link #since} of a call that only carries lines of the ledger. */
  static final long NEVER = Long.MAX_VALUE;

  /** A call that speaks for no part of the log. */
  static final ShardEntry NOBODY = Frame.arguments(NEVER, ByteString.EMPTY, ByteString.EMPTY);

  /** With one proof, a second flipped bit could make damage look like a torn write. */
  private static final int PROOFS = 2;

  /** As many as fit in a page with the rest of a mark's front. */
  private static final int NAMES_IN_MARK = 240;

  /** In place of a replica: the log had a mark, so if it has none now, that is damage. */
  private static final long MARKED = 1;

  final Ledger ledger;
  private final Log log;
  private final MarkFiles marks;

  /** By replica, in the order of the log. */
  private final Long2LongLinkedOpenHashMap lastFrames = new Long2LongLinkedOpenHashMap(2);

  private long last;

  /** Each call covers the one before it too, so any one of them can be lost. */
  private long beforeLast;

  private int changedSinceLast;
  private int changedSinceBeforeLast;
  private long callsEnd;
  private int proofsOwed;

  RollCall(Log log, MarkFiles marks, Shared shared) {
    ledger = new Ledger(shared);
    this.log = log;
    this.marks = marks;
  }

  /** The last frame of each replica named, by its id. */
  static Map<Long, Long> read(ShardEntry call) {
    var lastFrames = new LinkedHashMap<Long, Long>();
    for (ByteBuffer in = call.getHead().asReadOnlyByteBuffer(); in.hasRemaining(); ) {
      lastFrames.put(in.getLong(), in.getLong());
    }
    return lastFrames;
  }

  /** The address from which it names every replica that changed. */
  static long since(ShardEntry call) {
    return call.getPosition();
  }

  static boolean tellsOfMarks(Frame call) {
    return call.replica() == MARKED;
  }

  /** Must be told in the order of the log. */
  void changed(ReplicaState state) {
    long before = lastFrames.putAndMoveToLast(state.id, state.lastFrame());
    changedSinceLast += before <= last ? 1 : 0;
    changedSinceBeforeLast += before <= beforeLast ? 1 : 0;
  }

  void dropped(ReplicaState state) {
    lastFrames.remove(state.id);
  }

  /** Whether the log has frames that too few calls have followed in batches of their own. */
  boolean isDue() {
    return log.appendedBytes() != callsEnd || proofsOwed > 0 || ledger.hasCommits();
  }

  void write() {
    if (log.appendedBytes() != callsEnd) {
      proofsOwed = PROOFS;
    }
    if (log.isSynced()) {
      proofsOwed--;
      log.echoes.writeAll(log);
    }
    ShardEntry arguments = call(beforeLast, Integer.MAX_VALUE);
    beforeLast = last;
    last = append(arguments, true);
    writeSecondCopies();
    callsEnd = log.appendedBytes();
    changedSinceBeforeLast = changedSinceLast;
    changedSinceLast = 0;
  }

  /**
   * Sees to it that a mark reaches back past the log's last call, and to the second copies. One
   * that reaches past the last two needs no further call.
   */
  void prepareForMark() {
    if (changedSinceLast > NAMES_IN_MARK / 2 && changedSinceBeforeLast > NAMES_IN_MARK) {
      write();
    }
    writeSecondCopies();
  }

  /**
   * Leaves only the last page, which a mark copies, without its echo and its lines in the ledger.
   */
  void writeSecondCopies() {
    for (long end = 0; end != log.end(); ) {
      end = log.end();
      log.copyHeaders();
      log.echoes.writeDue(log);
      if (ledger.isDueAt(log.end())) {
        append(NOBODY, false);
      }
    }
  }

  private long append(ShardEntry call, boolean resting) {
    ShardEntry listing = call.toBuilder().setBody(ledger.take(log.end(), resting)).build();
    return log.append(Frame.loose(Frame.Op.ROLL_CALL, marks.hasMark() ? MARKED : 0, listing));
  }

  /** A call at the log's present end, which reaches back as far as a mark has room for. */
  ShardEntry forMark() {
    return call(0, NAMES_IN_MARK);
  }

  /** Names the last frames after an address, latest first. */
  private ShardEntry call(long from, int mostNames) {
    var names = ByteBuffer.allocate(Math.min(mostNames, lastFrames.size()) * 2 * Long.BYTES);
    long since = from;
    if (!lastFrames.isEmpty()) {
      var all = lastFrames.long2LongEntrySet();
      for (var each = all.fastIterator(all.last()); each.hasPrevious() && since == from; ) {
        Long2LongMap.Entry frame = each.previous();
        if (frame.getLongValue() <= from) {
          break;
        } else if (names.hasRemaining()) {
          names.putLong(frame.getLongKey()).putLong(frame.getLongValue());
        } else {
          since = frame.getLongValue() + 1;
        }
      }
    }
    ByteString head = UnsafeByteOperations.unsafeWrap(names.array(), 0, names.position());
    return Frame.arguments(since, ByteString.EMPTY, head);
  }
}
