package io.tenure.core.store;

import io.tenure.core.port.BootMemory;
import io.tenure.core.port.Coalesced;
import io.tenure.core.port.Disk;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Probe;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.store.MarkFiles.Mark;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes the log to the disk in rounds, one at a time. A round is a batch, a {@linkplain MarkFiles
 * mark}, or both. A small batch of a {@linkplain Inflow light} log goes side by side with its own
 * mark, which has a copy of it. Any other is followed by its mark. But where the log has a backlog,
 * or a very large batch, the mark goes with the next round.
 *
 * <p>A mark's note is a {@link RollCall}, which tells whose frames are lost, with the {@link
 * SegmentEnds}.
 */
final class LogWriter {
  /** The store has one log for as long as it has its disk. */
  static final long LOG = 0;

  /**
   * Frames that nobody waits for, a compaction's above all, leave the disk free up to these bounds.
   */
  private static final int UNAWAITED_BYTES = 128 << 10;

  private static final long UNAWAITED_NANOS = 50_000_000;

  /** A mark would wait too long for a larger batch, and its own flush is little beside that. */
  private static final int MOST_SHARING_BYTES = 1 << 20;

  /** The marks' files grow once so many batches were too large for them. */
  private static final int UNCOPIED_TO_GROW = 32;

  private record Waiter(long end, Runnable action) {}

  private final Disk disk;
  private final Scheduler scheduler;
  private final Probe probe;
  private final Log log;
  private final MarkFiles files;
  private final RollCall rollCall;
  private final BooleanSupplier mayGrow;
  private final Coalesced unawaited;
  private final Runnable pump = this::pump;

  /** Those who want the next mark. It is made as late as can be, so that many share it. */
  private final List<Runnable> gathered = new ArrayList<>();

  private final Deque<Mark> unwritten = new ArrayDeque<>(2);
  private final Deque<Waiter> forLog = new ArrayDeque<>(2);
  private final Deque<Waiter> forMark = new ArrayDeque<>(2);
  private final Deque<Waiter> forBothMarks = new ArrayDeque<>(2);
  private @Nullable Mark latest;

  // Where the latest mark that was made ends; the latest that has synced; the one before that.
  private long madeEnd;
  private long markedEnd;
  private long sealedEnd;

  private long uncopiedBatches;
  private int writesUnderWay;
  private long roundBeganNanos;
  private long batchBeganNanos;
  private boolean started;
  private boolean overdue;
  private boolean spacing;
  private boolean pumpScheduled;

  LogWriter(
      Ports ports,
      Log log,
      MarkFiles files,
      RollCall rollCall,
      long markedEnd,
      BooleanSupplier roomy) {
    mayGrow = () -> ++uncopiedBatches > UNCOPIED_TO_GROW && roomy.getAsBoolean();
    disk = ports.disk();
    scheduler = ports.scheduler();
    probe = ports.probe();
    this.log = log;
    this.files = files;
    this.rollCall = rollCall;
    this.markedEnd = markedEnd;
    madeEnd = markedEnd;
    batchBeganNanos = scheduler.nowNanos();
    unawaited =
        new Coalesced(
            scheduler,
            UNAWAITED_NANOS,
            () -> {
              overdue = true;
              pump();
            });
    log.onGrowth(unawaited::request, UNAWAITED_BYTES, this::pumpSoon);
  }

  /** Nothing is written before. */
  void startAfter(Async<?> ready) {
    ready.always(
        () -> {
          started = true;
          pumpSoon();
        });
  }

  /** Syncs the log and a mark. Callbacks run in the order asked. */
  void sync(Runnable synced) {
    if (log.end() == madeEnd) {
      forMark.add(new Waiter(madeEnd, synced));
    } else {
      gathered.add(synced);
    }
    pumpSoon();
  }

  /** Syncs the log alone. */
  void syncUnmarked(Runnable synced) {
    forLog.add(new Waiter(log.end(), synced));
    pumpSoon();
  }

  /** Calls back once both files have what the latest mark has. */
  void seal(Runnable sealed) {
    forBothMarks.add(new Waiter(markedEnd, sealed));
    pumpSoon();
  }

  long markedEnd() {
    return markedEnd;
  }

  long stuckNanos() {
    return writesUnderWay == 0 ? 0 : scheduler.nowNanos() - roundBeganNanos;
  }

  private void pumpSoon() {
    if (!pumpScheduled) {
      pumpScheduled = true;
      scheduler.soon(pump);
    }
  }

  /** Starts the next round, then tells those whose changes have synced. */
  private void pump() {
    pumpScheduled = false;
    if (!started) {
      return;
    }
    boolean batchIsWanted = writesUnderWay == 0 && isBatchWanted();
    boolean batchIsDue = batchIsWanted && isBatchDue();
    if (batchIsDue || log.hasFullBatch()) {
      makeMark();
    }
    // A mark waits for a batch that is about to go, and shares its round.
    if (writesUnderWay == 0 && batchIsDue == batchIsWanted) {
      startRound(batchIsDue);
    }
    if (log.unwrittenBytes() > 0) {
      unawaited.request();
    }
    tellAll();
  }

  private boolean isBatchWanted() {
    long wantedEnd = Math.max(madeEnd, forLog.isEmpty() ? 0 : forLog.getLast().end());
    return overdue
        || !gathered.isEmpty()
        || wantedEnd > log.syncedEnd()
        || log.unwrittenBytes() > UNAWAITED_BYTES;
  }

  private boolean isBatchDue() {
    long early = scheduler.spacingNanos() - (scheduler.nowNanos() - batchBeganNanos);
    // A full batch can take no more, so it has nothing to wait for.
    if (early <= 0 || overdue || log.hasFullBatch()) {
      return true;
    }
    if (!spacing) {
      spacing = true;
      scheduler.after(
          early,
          () -> {
            spacing = false;
            pump();
          });
    }
    return false;
  }

  private void makeMark() {
    if (gathered.isEmpty()) {
      return;
    }
    rollCall.prepareForMark();
    madeEnd = log.end();
    unwritten.add(new Mark(LOG, madeEnd, rollCall.forMark()));
    gathered.forEach(synced -> forMark.add(new Waiter(madeEnd, synced)));
    gathered.clear();
  }

  private void startRound(boolean withBatch) {
    overdue = false;
    // Until a mark of this process has synced, no batch says that those before it have: it may
    // garble their page, of which there is no copy yet, and nobody has been told of them.
    Disk.Write batch = withBatch ? log.beginWrite(latest != null) : null;
    roundBeganNanos = scheduler.nowNanos();
    if (batch != null) {
      batchBeganNanos = roundBeganNanos;
    }
    boolean shares = batch != null && batch.data().remaining() <= MOST_SHARING_BYTES;
    // Never across segments, whose addresses are far apart: a new one's file may not last.
    boolean copies =
        !log.inflow.isHeavy() && files.canCopy(log.writtenEnd() - log.syncedEnd(), mayGrow);
    // A batch that is already waiting must not wait for a mark too, or the log would fall behind.
    boolean follows = shares && log.unwrittenBytes() == 0;
    Mark mark = nextMark(copies || follows ? log.writtenEnd() : log.syncedEnd());
    if (mark == null) {
      if (batch != null) {
        batch.start(whenSynced(true, null));
      }
    } else if (batch != null && !copies && mark.end() > log.syncedEnd()) {
      Disk.Write marking = marking(mark, log.endsAfterWrite());
      Runnable logged = whenSynced(true, null);
      Runnable timedApart =
          () -> {
            probe.waited(Probe.Awaited.DISK, roundBeganNanos);
            roundBeganNanos = scheduler.nowNanos();
            logged.run();
          };
      disk.writeInOrder(batch, timedApart, marking, whenSynced(false, mark));
    } else if (batch != null && shares) {
      disk.writeBoth(batch, marking(mark, log.endsThrough(mark.end())), whenSynced(true, mark));
    } else {
      Disk.Write marking = marking(mark, log.endsThrough(mark.end()));
      if (batch != null) {
        batch.start(whenSynced(true, null));
      }
      marking.start(whenSynced(false, mark));
    }
  }

  private Disk.Write marking(Mark mark, SegmentEnds ends) {
    return files.next(new Mark(LOG, mark.end(), ends.addTo(mark.note())));
  }

  /** The latest that ends by the address, or else the last one again if a seal needs that. */
  private @Nullable Mark nextMark(long through) {
    Mark mark = null;
    while (!unwritten.isEmpty() && unwritten.getFirst().end() <= through) {
      mark = unwritten.removeFirst();
    }
    boolean sealing = !forBothMarks.isEmpty() && forBothMarks.getLast().end() > sealedEnd;
    return mark == null && sealing
        ? Objects.requireNonNullElseGet(latest, () -> new Mark(LOG, markedEnd, RollCall.NOBODY))
        : mark;
  }

  private Runnable whenSynced(boolean batch, @Nullable Mark mark) {
    writesUnderWay++;
    return () -> {
      if (--writesUnderWay == 0) {
        probe.waited(Probe.Awaited.DISK, roundBeganNanos);
      }
      if (batch) {
        log.endWrite();
      }
      if (mark != null) {
        files.synced();
        latest = mark;
        sealedEnd = markedEnd;
        markedEnd = mark.end();
        disk.bootMemory().synced(BootMemory.Log.STORE, markedEnd);
      }
      if (unwritten.isEmpty()) {
        // Those who are told may ask for more, which the next round should take.
        tellAll();
        pumpSoon();
      } else {
        pump();
      }
    };
  }

  private void tellAll() {
    tell(forLog, log.syncedEnd());
    tell(forMark, markedEnd);
    tell(forBothMarks, sealedEnd);
  }

  private static void tell(Deque<Waiter> waiting, long reached) {
    // Counted first, so that a callback that asks again does not keep the thread.
    for (int n = waiting.size(); n > 0 && waiting.getFirst().end() <= reached; n--) {
      waiting.removeFirst().action().run();
    }
  }
}
