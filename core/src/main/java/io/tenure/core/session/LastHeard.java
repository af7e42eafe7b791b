package io.tenure.core.session;

import io.tenure.core.port.Scheduler;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/** When this host last heard that each live session was opened or renewed. */
final class LastHeard {
  private final Scheduler scheduler;
  private final Long2LongMap heardAt = new Long2LongOpenHashMap();

  LastHeard(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void opened(long session) {
    heardAt.putIfAbsent(session, scheduler.nowNanos());
  }

  void ended(long session) {
    heardAt.remove(session);
  }

  /** One that is not known yet will count from when it is. */
  void renewed(long session) {
    heardAt.replace(session, scheduler.nowNanos());
  }

  /** For how long the session has been silent, counting from no earlier than the given time. */
  long silentNanos(long session, long sinceNanos) {
    return Math.min(silentNanos(session), scheduler.nowNanos() - sinceNanos);
  }

  long silentNanos(long session) {
    long now = scheduler.nowNanos();
    return now - heardAt.getOrDefault(session, now);
  }
}
