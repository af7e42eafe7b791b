package io.tenure.core.session;

import io.tenure.core.port.Scheduler;
import io.tenure.protocol.Ids;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.LongSupplier;

/** When this host last heard that each live session was opened or renewed. */
final class LastHeard {
  private final Scheduler scheduler;
  private final LongSupplier applied;
  private final Long2LongMap heardAt = new Long2LongOpenHashMap();

  /** Those of which this process has noted a renewal, even if it does not know them yet. */
  private final LongSet noted = new LongOpenHashSet();

  /**
   * @param applied the position in the controller's log, up to which an unknown session has ended
   */
  LastHeard(Scheduler scheduler, LongSupplier applied) {
    this.applied = applied;
    this.scheduler = scheduler;
  }

  void opened(long session) {
    heardAt.putIfAbsent(session, scheduler.nowNanos());
  }

  void ended(long session) {
    heardAt.remove(session);
    noted.remove(session);
  }

  /** One that is not known yet will count from when it is. */
  void renewed(long session) {
    heardAt.replace(session, scheduler.nowNanos());
    if (heardAt.containsKey(session) || Ids.positionOf(session) > applied.getAsLong()) {
      noted.add(session);
    }
  }

  /** The live sessions that this process has only read of in the log. */
  List<Long> neverNoted() {
    return heardAt
        .keySet()
        .longStream()
        .filter(id -> !noted.contains(id))
        .sorted()
        .boxed()
        .toList();
  }

  /** Takes others' word that it has been silent since then, unless this process has noted it. */
  void backdate(long session, long nanos) {
    if (heardAt.containsKey(session)
        && !noted.contains(session)
        && nanos - heardAt.get(session) < 0) {
      heardAt.put(session, nanos);
    }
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
