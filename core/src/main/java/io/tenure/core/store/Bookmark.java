package io.tenure.core.store;

import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a copy of one replica reaches next. Putting rows in order of position takes a pass
 * over the whole index, which is too dear for each short page.
 *
 * <p>Only a merge can add a row among them, since every other change gives a row a higher position
 * than any that a copy can ask for.
 */
final class Bookmark {
  private static final int ROWS = 4096;

  /** Frees the rows of a copy that was given up. */
  private static final long LASTS_NANOS = Duration.ofSeconds(5).toNanos();

  private final ReplicaState state;
  private final Scheduler scheduler;
  private Queue<Row> rows = new ArrayDeque<>(0);
  private Scheduler.@Nullable Timer expiry;

  // Every row with a position in this range is among the rows.
  private long after;
  private long through;

  private long aheadThrough;
  private @Nullable ReadAhead readAhead;

  Bookmark(ReplicaState state, Scheduler scheduler) {
    this.state = state;
    this.scheduler = scheduler;
  }

  /** The row with the lowest position in {@code (from, limit]}, which is committed; or null. */
  @Nullable Row next(long from, long limit) {
    for (long at = from; at < limit; at = through) {
      if (at < after || at >= through) {
        fill(at, limit);
      }
      after = at;
      for (Row marked = rows.peek(); marked != null; marked = rows.peek()) {
        Row now = marked.position() > at ? state.index().find(marked.key()) : null;
        if (now != null && now.position() == marked.position()) {
          return now.position() <= limit ? now : null;
        }
        rows.remove();
      }
    }
    return null;
  }

  /**
   * Has other threads read about so many of the next bytes. A larger record would take too much of
   * the heap, and is only brought into the page cache.
   */
  Async<Done> readAhead(Log log, int bytes) {
    var unread = new ArrayList<Row>();
    Async<Done> large = Async.DONE;
    int left = bytes;
    for (Row row : rows) {
      if (row.position() > aheadThrough && row.bodyBytes() <= bytes) {
        unread.add(row);
      } else if (row.position() > aheadThrough && log.readsAreCold()) {
        large = log.fetch(row.bodyAt(), row.bodyBytes());
      }
      aheadThrough = Math.max(aheadThrough, row.position());
      left -= Math.max(row.bodyBytes(), row.headBytes());
      if (left <= 0) {
        break;
      }
    }
    readAhead = readAhead == null ? new ReadAhead(log) : readAhead;
    readAhead.begin(unread, true);
    Async<Done> small = readAhead.latest();
    return large.then(_ -> small);
  }

  /** Null unless a copy is under way. */
  @Nullable ReadAhead readAhead() {
    return readAhead;
  }

  void forget() {
    if (expiry != null) {
      expiry.cancel();
      expiry = null;
      rows = new ArrayDeque<>(0);
      through = 0;
      aheadThrough = 0;
      readAhead = null;
    }
  }

  private void fill(long from, long limit) {
    forget();
    List<Row> lowest = state.index().lowest(from, limit, ROWS);
    rows.addAll(lowest);
    through = lowest.size() < ROWS ? limit : lowest.getLast().position();
    expiry = scheduler.after(LASTS_NANOS, this::forget);
  }
}
