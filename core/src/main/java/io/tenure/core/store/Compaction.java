package io.tenure.core.store;

import com.google.protobuf.UnsafeByteOperations;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.work.Work;
import io.tenure.core.work.WorkScheduler;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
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
  private static final int MOST_FETCHED_ROWS = 32;
  private static final int MOST_LOOKS_AHEAD = 16_384;
  private static final int LEAST_STEP_BYTES = 16 << 10;

  /** A compaction that owes nothing queues no more than this, which matters on a slow disk. */
  private static final int MOST_BYTES_AHEAD = 256 << 10;

  private static final long PAUSE_NANOS = 1_000_000;

  /** A compaction that hurries writes this many bytes for each of the clients'. */
  private static final int HURRIED_RATIO = 8;

  private static final int MOST_HURRIED_BYTES = 4 << 20;
  private static final int MOST_LEVEL_BYTES = 8 << 20;

  private final Scheduler scheduler;
  private final WorkScheduler work;
  private final Log log;
  private final RollCall rollCall;
  private final LogWriter writer;
  private final Segments segments;
  private final Mover mover;
  private final Deque<LogReplica> unmoved;
  private final Deque<LogReplica> replicas;
  private final List<Segment> condemned;
  private final double leisure;
  private final Runnable done;
  private final long firstSegment;
  private final long appendedBefore;
  private final ByteBuffer rows = ByteBuffer.allocate(FRAME_ROWS * Row.BYTES);
  private long ownBytes;
  private long ownBytesSynced;
  private long restingSince;
  private long appendedAtRest;
  private boolean behind;
  private boolean hurried;
  private boolean inReplica;
  private int rowsLeft;
  private int fetchedRows;

  /**
   * @param condemned all older than the newest segment
   * @param leisure how many bytes the clients may add for each of the compaction's, if more than
   *     one
   */
  Compaction(
      Scheduler scheduler,
      WorkScheduler work,
      Log log,
      RollCall rollCall,
      LogWriter writer,
      Segments segments,
      List<LogReplica> replicas,
      List<Segment> condemned,
      double leisure,
      Runnable done) {
    this.scheduler = scheduler;
    this.work = work;
    this.log = log;
    this.rollCall = rollCall;
    this.writer = writer;
    this.segments = segments;
    mover = new Mover(log, segments);
    this.replicas = new ArrayDeque<>(replicas);
    boolean moves = condemned.stream().anyMatch(segment -> segment.liveBytes > 0);
    unmoved = new ArrayDeque<>(moves ? replicas : List.of());
    this.condemned = condemned;
    this.leisure = Math.max(1, leisure);
    this.done = done;
    firstSegment = Segment.numberOf(log.end());
    appendedBefore = log.appendedBytes();
    appendedAtRest = appendedBefore;
    condemned.forEach(segment -> segment.condemned = true);
  }

  /** The room that a hurried compaction of so many bytes takes, with what clients add meanwhile. */
  static long withClientsBytes(long bytes) {
    return bytes + bytes / HURRIED_RATIO;
  }

  /** From now on it outruns the clients, however long that makes its steps. */
  void hurry() {
    hurried = true;
  }

  long writtenBytes() {
    return ownBytes;
  }

  void step() {
    long before = log.appendedBytes();
    var budget = new Budget(scheduler, stepBytes());
    while (!replicas.isEmpty() && budget.isLeft()) {
      boolean moving = !unmoved.isEmpty();
      Deque<LogReplica> pass = moving ? unmoved : replicas;
      LogReplica replica = pass.getFirst();
      if (!replica.isOnDisk() || (moving ? compact(replica, budget) : snapshot(replica, budget))) {
        pass.removeFirst();
        inReplica = false;
      }
    }
    rollCall.writeSecondCopies();
    ownBytes += log.appendedBytes() - before;
    restingSince = scheduler.nowNanos();
    appendedAtRest = log.appendedBytes();
    behind = owedBytes() > 0;
    if (replicas.isEmpty()) {
      log.anchor(firstSegment);
      // Until a mark has a copy of the last page, a power cut can garble it though it has synced.
      writer.sync(this::finish);
    } else if (log.isBackedUp() || (!behind && ownBytes - ownBytesSynced > MOST_BYTES_AHEAD)) {
      ownBytesSynced = ownBytes;
      writer.syncUnmarked(this::goOn);
    } else {
      scheduler.after(behind ? 0 : PAUSE_NANOS, this::goOn);
    }
  }

  private void goOn() {
    if (fetchedRows == 0 && log.readsAreCold()) {
      fetch().always(this::stepInTurn);
    } else {
      stepInTurn();
    }
  }

  /**
   * What is owed is a tax on the clients' writes, and cannot wait; the other background work then
   * makes way for it. The rest is done when the host has time.
   */
  private void stepInTurn() {
    if (owedBytes() > 0) {
      long began = scheduler.freshNanos();
      step();
      work.tax(scheduler.freshNanos() - began);
    } else {
      work.run(
          Work.REPAIR,
          () -> {
            step();
            return Async.DONE;
          });
    }
  }

  /**
   * Short steps fit in the gaps between requests. One grows only when the thread has no gaps, to
   * half as long as the others have just held it.
   */
  private long stepBytes() {
    long othersNanos = behind ? scheduler.nowNanos() - restingSince : 0;
    long share = Math.min(owedBytes(), othersNanos / 2 / Budget.NANOS_PER_BYTE);
    long added = log.appendedBytes() - appendedAtRest;
    long lead = hurried ? Math.min(HURRIED_RATIO * added, MOST_HURRIED_BYTES) : 0;
    // A step may have to wait for a sync, and large states come many to one. Short steps would then
    // let the clients add far more than the pass allows them.
    long level = added > Batch.FULL_BYTES ? Math.min(added / 2, MOST_LEVEL_BYTES) : 0;
    return Math.max(Math.clamp(share, LEAST_STEP_BYTES, Budget.MOST_BYTES), Math.max(lead, level));
  }

  /**
   * Keeping in step with the clients bounds what they add during the pass. Going any faster would
   * only take the thread from them.
   */
  private long owedBytes() {
    return hurried
        ? Budget.MOST_BYTES
        : (long) ((log.appendedBytes() - appendedBefore - ownBytes) / leisure) - ownBytes;
  }

  private void finish() {
    segments.release(condemned);
    done.run();
  }

  /** Whether the replica is finished. */
  private boolean compact(LogReplica replica, Budget budget) {
    Index index = replica.state.index();
    rowsLeft = inReplica ? Math.min(rowsLeft, index.size()) : index.size();
    inReplica = true;
    while (rowsLeft > 0 && budget.isLeft()) {
      moveIfCondemned(index, --rowsLeft, budget);
      budget.spend(LOOK_COST_BYTES);
    }
    return rowsLeft == 0;
  }

  /** Whether the replica is finished. Entries that committed since the first pass move here. */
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
      moveIfCondemned(index, --rowsLeft, budget);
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

  private void moveIfCondemned(Index index, int row, Budget budget) {
    if (mover.mustMove(index.table(), row)) {
      budget.spendOnRead(mover.move(index, row));
      if (fetchedRows > 0 && --fetchedRows == 0) {
        budget.spendAll();
      }
    }
  }

  /** Has other threads read the next records that must move, so that this one waits for none. */
  private Async<?> fetch() {
    var fetches = new ArrayList<Async<Done>>();
    int looks = MOST_LOOKS_AHEAD;
    int from = inReplica ? rowsLeft : Integer.MAX_VALUE;
    for (LogReplica replica : unmoved) {
      RowTable table = replica.state.index().table();
      for (int row = Math.min(from, table.size()) - 1; row >= 0; row--) {
        if (fetchedRows == MOST_FETCHED_ROWS || --looks < 0) {
          return Async.all(fetches);
        }
        if (mover.mustMove(table, row)) {
          mover.fetch(table, row, fetches);
          fetchedRows++;
        }
      }
      from = Integer.MAX_VALUE;
    }
    return Async.all(fetches);
  }
}
