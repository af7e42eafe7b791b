package io.tenure.core.store;

import com.google.protobuf.UnsafeByteOperations;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.work.Work;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Compaction and a checkpoint, in short steps. One pass over the rows moves the records that are in
 * condemned segments, and a second writes each row into the log. A row states what is true at its
 * place in the log, so changes go on meanwhile, and replay from the compaction's start rebuilds
 * everything.
 *
 * <p>The passes are apart because the next compaction makes garbage of these rows. Records moved in
 * among them would have to be moved again to free it.
 */
final class Compaction {
  /** An {@link Echo} must be twice as wide as a frame. */
  static final int FRAME_ROWS = 128;

  private static final int REPLICA_COST_BYTES = 512;
  private static final int LOOK_COST_BYTES = 8;
  private static final int LEAST_STEP_BYTES = 16 << 10;

  /** A compaction that owes nothing queues no more than this, which matters on a slow disk. */
  private static final int MOST_BYTES_AHEAD = 256 << 10;

  private static final long PAUSE_NANOS = 1_000_000;

  /** A compaction that hurries writes this many bytes for each of the clients'. */
  private static final int HURRIED_RATIO = 8;

  /** So much may be owed, unless it hurries, before steps grow as long as it takes to keep pace. */
  private static final int GRACE_BYTES = 4 << 20;

  private static final int MOST_DUE_BYTES = 8 << 20;

  /** The log syncs each one's header before the clients' next frames. */
  private static final int MOST_COLD_AHEAD = 3;

  private final Parts parts;
  private final Scheduler scheduler;
  private final Log log;
  private final ColdSegments cold;
  private final Mover mover;
  private final Deque<LogReplica> unmoved;
  private final Deque<LogReplica> replicas;
  private final List<Segment> condemned;
  private final Runnable done;
  private final Work kind;
  private final long firstSegment;
  private final long appendedAtStart;
  private final ByteBuffer rows = ByteBuffer.allocate(FRAME_ROWS * Row.BYTES);
  private double pace;

  /** How far it was behind its pace when its last step ended; negative if it was ahead. */
  private long owedAtRest;

  private long ownBytes;
  private long ownBytesSynced;
  private long restingSince;
  private long appendedAtRest;
  private boolean hurried;
  private boolean inReplica;
  private int rowsLeft;

  /**
   * @param condemned all older than the newest segment
   * @param pace how many bytes it must write for each of the clients'
   */
  Compaction(Parts parts, List<Segment> condemned, double pace, Runnable done) {
    this.parts = parts;
    scheduler = parts.ports().scheduler();
    log = parts.log();
    cold = new ColdSegments(log, parts.segments());
    mover = new Mover(log, cold, condemned);
    replicas = new ArrayDeque<>(parts.replicas());
    boolean moves = condemned.stream().anyMatch(segment -> segment.liveBytes > 0);
    unmoved = new ArrayDeque<>(moves ? replicas : List.of());
    this.condemned = condemned;
    this.pace = pace;
    this.done = done;
    kind = condemned.stream().anyMatch(segment -> segment.doomed) ? Work.PURGE : Work.REPAIR;
    firstSegment = Segment.numberOf(log.end());
    appendedAtRest = log.appendedBytes();
    appendedAtStart = appendedBytes();
    log.supply(cold, this::wantsColdSegment);
  }

  /** The room that a hurried compaction of so many bytes takes, with what clients add meanwhile. */
  static long withClientsBytes(long bytes) {
    return bytes + bytes / HURRIED_RATIO;
  }

  /** From now on it writes what is left before clients have added so much, if any pace can. */
  void endWithin(long leftBytes, long clientsBytes) {
    pace = Math.max(pace, Math.min((double) leftBytes / Math.max(1, clientsBytes), HURRIED_RATIO));
  }

  /** From now on it outruns the clients, and waits for no idle moment. */
  void hurry() {
    hurried = true;
    pace = HURRIED_RATIO;
  }

  /** The room that it has written in, or has taken to write in. */
  long takenBytes() {
    return ownBytes + Math.max(0, cold.roomBytes() - cold.growthBytes());
  }

  private long appendedBytes() {
    return log.appendedBytes() + cold.appendedBytes();
  }

  /**
   * It needs enough until the log's next segment. While clients add little, the log's own segments
   * are as good.
   */
  private boolean wantsColdSegment() {
    long clientsBytes = appendedBytes() - appendedAtStart - ownBytes;
    return !hurried
        && clientsBytes * HURRIED_RATIO > ownBytes
        && cold.roomBytes() < Math.clamp(pace, 1, MOST_COLD_AHEAD) * parts.segments().targetBytes()
        && cold.wouldFillAnother(condemned.stream().mapToLong(each -> each.liveBytes).sum());
  }

  void step() {
    long before = appendedBytes();
    long owed = owedBytes();
    long due = dueBytes();
    var budget = new Budget(scheduler, stepBytes(), due);
    // The next step can move only what this one gathers, and may owe as much again.
    long readAhead = Math.clamp(2 * Math.max(owed, due), Budget.MOST_BYTES, MOST_DUE_BYTES);
    while (mover.hasNext() && budget.isLeft()) {
      long end = appendedBytes();
      mover.moveNext();
      budget.spend(appendedBytes() - end);
    }
    Async<Done> read = mover.hasNext() ? Async.DONE : gather(readAhead, due);
    boolean allMoved = unmoved.isEmpty() && !mover.hasNext();
    if (allMoved) {
      cold.close();
      log.supply(null, () -> false);
    }
    boolean awaitsCold = cold.isBackedUp() || (allMoved && !cold.synced().isDone());
    while (allMoved && !awaitsCold && !replicas.isEmpty() && budget.isLeft()) {
      if (!replicas.getFirst().isOnDisk() || snapshot(replicas.getFirst(), budget)) {
        replicas.removeFirst();
        inReplica = false;
      }
    }
    parts.rollCall().writeSecondCopies();
    long written = appendedBytes() - before;
    ownBytes += written;
    owedAtRest = owed - written;
    restingSince = scheduler.nowNanos();
    appendedAtRest = log.appendedBytes();
    boolean behind = hurried || owedAtRest > 0;
    Runnable goOn = () -> read.always(this::stepInTurn);
    if (replicas.isEmpty()) {
      log.anchor(firstSegment);
      // Until a mark has a copy of the last page, a power cut can garble it though it has synced.
      parts.writer().sync(this::finish);
    } else if (awaitsCold
        || log.isBackedUp()
        || (!behind && ownBytes - ownBytesSynced > MOST_BYTES_AHEAD)) {
      ownBytesSynced = ownBytes;
      cold.synced().always(() -> parts.writer().syncUnmarked(goOn));
    } else {
      scheduler.after(behind ? 0 : PAUSE_NANOS, goOn);
    }
  }

  /**
   * What is owed is a tax on the clients' writes, and cannot wait; the other background work then
   * makes way for it. The rest is done when the host has time.
   */
  private void stepInTurn() {
    if (hurried || owedBytes() > 0) {
      long began = scheduler.freshNanos();
      step();
      parts.work().tax(scheduler.freshNanos() - began);
    } else {
      parts
          .work()
          .run(
              kind,
              () -> {
                long before = ownBytes;
                step();
                parts.work().moved(ownBytes - before);
                return Async.DONE;
              });
    }
  }

  /**
   * Short steps fit in the gaps between requests. One grows only when the thread has no gaps, to
   * half as long as the others have just held it. A purge has the whole log to move, and short
   * steps could not use its share.
   */
  private long stepBytes() {
    long othersNanos = owedAtRest > 0 ? scheduler.nowNanos() - restingSince : 0;
    long share = Math.min(owedBytes(), othersNanos / 2 / Budget.NANOS_PER_BYTE);
    int least = kind == Work.PURGE ? parts.work().stepBytes(kind) : LEAST_STEP_BYTES;
    return hurried ? Budget.MOST_BYTES : Math.clamp(share, least, Budget.MOST_BYTES);
  }

  /**
   * What a step must write, however long that takes. Short steps fall behind if the thread's turns
   * are long, or if each waits for a sync that many large states share.
   */
  private long dueBytes() {
    long added = log.appendedBytes() - appendedAtRest;
    long level = added > Batch.FULL_BYTES ? added / 2 : 0;
    return Math.min(Math.max(level, owedBytes() - (hurried ? 0 : GRACE_BYTES)), MOST_DUE_BYTES);
  }

  /**
   * Keeping in step with the clients bounds what they add during the pass. Going any faster would
   * only take the thread from them.
   */
  private long owedBytes() {
    long carried = hurried ? Math.max(0, owedAtRest) : owedAtRest;
    return carried + (long) ((log.appendedBytes() - appendedAtRest) * pace);
  }

  private void finish() {
    parts.segments().release(condemned);
    done.run();
  }

  /** Looks for records that must move, and has them read once there are so many bytes of them. */
  private Async<Done> gather(long bytes, long due) {
    long looks = Math.max(stepBytes(), due) / LOOK_COST_BYTES;
    while (!unmoved.isEmpty() && !mover.hasGathered(bytes) && looks > 0) {
      LogReplica replica = unmoved.getFirst();
      RowTable table = replica.state.index().table();
      rowsLeft = inReplica ? Math.min(rowsLeft, table.size()) : table.size();
      while (rowsLeft > 0 && !mover.hasGathered(bytes) && looks-- > 0) {
        if (mover.mustMove(table, --rowsLeft)) {
          mover.gather(replica, rowsLeft);
        }
      }
      inReplica = rowsLeft > 0;
      if (!inReplica) {
        unmoved.removeFirst();
      }
    }
    return mover.hasGathered(unmoved.isEmpty() ? 1 : bytes) ? mover.read() : Async.DONE;
  }

  /** Whether the replica is finished. What changed since the first pass moves here. */
  private boolean snapshot(LogReplica replica, Budget budget) {
    Index index = replica.state.index();
    long before = log.appendedBytes();
    if (!inReplica) {
      inReplica = true;
      rowsLeft = index.size();
      replica.beginSnapshot();
      budget.spend(REPLICA_COST_BYTES + log.appendedBytes() - before);
    }
    rowsLeft = Math.min(rowsLeft, index.size());
    rows.clear();
    while (rowsLeft > 0 && rows.hasRemaining() && budget.isLeft()) {
      if (mover.mustMove(index.table(), --rowsLeft)) {
        long end = log.appendedBytes();
        mover.moveNow(replica, rowsLeft);
        budget.spendOnRead(log.appendedBytes() - end);
      }
      index.table().writeTo(rows, rowsLeft);
      budget.spend(Row.BYTES);
    }
    if (rows.position() > 0) {
      replica.writeRows(UnsafeByteOperations.unsafeWrap(rows.array(), 0, rows.position()));
    }
    if (rowsLeft == 0) {
      replica.endSnapshot();
    }
    return rowsLeft == 0;
  }
}
