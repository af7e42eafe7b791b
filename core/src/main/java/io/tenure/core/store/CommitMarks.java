package io.tenure.core.store;

import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.store.MarkFiles.Mark;
import io.tenure.core.wire.ShardEntry;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives each sync that somebody waits for a {@linkplain MarkFiles mark}. Its note is a {@link
 * RollCall}, which tells whose frames are lost, with the {@link SegmentEnds}. A small write's mark
 * has a copy of it and is written beside it; a larger one's follows it. The log goes on syncing
 * while a mark is written, and all that syncs meanwhile shares the next.
 */
final class CommitMarks {
  /** The store has one log for as long as it has its disk. */
  static final long LOG = 0;

  private final Scheduler scheduler;
  private final MarkFiles files;
  private final Log log;
  private final RollCall rollCall;
  private List<Runnable> waiting = new ArrayList<>();
  private Mark asked;
  private Mark due;
  private long markedEnd;
  private long markBeganNanos;
  private boolean marking;
  private boolean repeatDue;

  CommitMarks(Scheduler scheduler, MarkFiles files, Log log, RollCall rollCall, long markedEnd) {
    this.scheduler = scheduler;
    this.files = files;
    this.log = log;
    this.rollCall = rollCall;
    this.markedEnd = markedEnd;
    asked = new Mark(LOG, markedEnd, ShardEntry.getDefaultInstance());
    due = asked;
  }

  /** Syncs the log and a mark. Callbacks run in the order asked. */
  void sync(Runnable synced) {
    if (asked.end() != log.end()) {
      rollCall.writeIfMarkIsFull();
      rollCall.writeSecondCopies();
      asked = new Mark(LOG, log.end(), rollCall.forMark());
    }
    Mark own = asked;
    var logged = new Async<Done>();
    log.sync(
        () -> {
          due = own;
          awaitMark(() -> logged.always(synced));
        },
        () -> logged.complete(Done.DONE));
  }

  /** Calls back once both files have what the latest mark has. */
  void repeat(Runnable repeated) {
    repeatDue = true;
    awaitMark(repeated);
  }

  long stuckNanos() {
    return marking ? scheduler.nowNanos() - markBeganNanos : 0;
  }

  private void awaitMark(Runnable marked) {
    waiting.add(marked);
    if (waiting.size() == 1 && !marking) {
      // Not at once, as others that can share this mark are yet to be told.
      scheduler.soon(this::mark);
    }
  }

  private void mark() {
    if (marking || waiting.isEmpty()) {
      return;
    }
    List<Runnable> covered = waiting;
    waiting = new ArrayList<>();
    if (due.end() == markedEnd && !(repeatDue && markedEnd > 0)) {
      covered.forEach(Runnable::run);
      return;
    }
    marking = true;
    markBeganNanos = scheduler.nowNanos();
    repeatDue = false;
    markedEnd = due.end();
    SegmentEnds ends = log.endsThrough(markedEnd);
    files.write(
        new Mark(LOG, markedEnd, ends.addTo(due.note())),
        () -> {
          marking = false;
          log.marked();
          covered.forEach(Runnable::run);
          mark();
        });
  }
}
