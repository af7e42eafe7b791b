package io.tenure.core.store;

import io.tenure.core.port.Scheduler;
import io.tenure.core.store.MarkFiles.Mark;
import io.tenure.core.wire.ShardEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Follows each sync that somebody waits for with a {@linkplain MarkFiles mark}. Its note is a
 * {@link RollCall}, which tells whose frames are lost, with the {@link SegmentEnds}. The log goes
 * on syncing while a mark is written, and all that syncs meanwhile shares the next.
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
  private Mark synced;
  private long markedEnd;
  private boolean marking;

  CommitMarks(Scheduler scheduler, MarkFiles files, Log log, RollCall rollCall, long markedEnd) {
    this.scheduler = scheduler;
    this.files = files;
    this.log = log;
    this.rollCall = rollCall;
    this.markedEnd = markedEnd;
    asked = new Mark(LOG, markedEnd, ShardEntry.getDefaultInstance());
    synced = asked;
  }

  /** Syncs the log, then a mark. Callbacks run in the order asked. */
  void sync(Runnable marked) {
    if (asked.end() != log.end()) {
      rollCall.writeIfMarkIsFull();
      asked = new Mark(LOG, log.end(), rollCall.forMark());
    }
    Mark own = asked;
    log.sync(
        () -> {
          synced = own;
          waiting.add(marked);
          if (waiting.size() == 1 && !marking) {
            // Not at once, as the others that this sync has served are yet to be told.
            scheduler.soon(this::mark);
          }
        });
  }

  private void mark() {
    if (marking || waiting.isEmpty()) {
      return;
    }
    List<Runnable> covered = waiting;
    waiting = new ArrayList<>();
    if (synced.end() == markedEnd) {
      covered.forEach(Runnable::run);
      return;
    }
    marking = true;
    markedEnd = synced.end();
    SegmentEnds ends = Objects.requireNonNull(log.syncedEnds());
    files.write(
        new Mark(LOG, markedEnd, ends.addTo(synced.note())),
        () -> {
          marking = false;
          covered.forEach(Runnable::run);
          mark();
        });
  }
}
