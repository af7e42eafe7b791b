package io.tenure.core.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.core.port.Coalesced;
import io.tenure.core.port.Scheduler;
import io.tenure.protocol.wire.Routes;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Sends new routes to the clients that asked for them. The cluster learns of a lost host long
 * before a client's own timeouts could, and of a planned move before any call has gone astray.
 */
final class RouteWatchers {
  private static final long LEAST_GAP_NANOS = MILLISECONDS.toNanos(10);
  // Building a table and sending it take about a twentieth of the gap that follows.
  private static final long GAP_NANOS_PER_BYTE_BUILT = 4_000;
  private static final long GAP_NANOS_PER_BYTE_SENT = 100;

  private final Scheduler scheduler;
  private final RouteTable table;
  private final Set<Caller> watchers = new LinkedHashSet<>();
  private final Coalesced push;
  private int pruneAt = 1;
  private boolean outdated;
  private boolean resting;

  RouteWatchers(Scheduler scheduler, RouteTable table) {
    this.scheduler = scheduler;
    this.table = table;
    push = new Coalesced(scheduler, 0, this::push);
    table.onOutdated(
        () -> {
          outdated = true;
          push.request();
        });
  }

  /** The present routes. With {@code watch} the caller is also sent each later table. */
  Routes ask(Caller caller, boolean watch) {
    if (watch && caller.connected() && watchers.add(caller) && watchers.size() > pruneAt) {
      watchers.removeIf(watcher -> !watcher.connected());
      pruneAt = 2 * watchers.size();
    }
    return table.current();
  }

  private void push() {
    if (resting || !outdated) {
      return;
    }
    outdated = false;
    watchers.removeIf(watcher -> !watcher.connected());
    if (watchers.isEmpty()) {
      return;
    }
    Routes routes = table.current();
    watchers.forEach(watcher -> watcher.tellRoutes(routes));
    long perByte = GAP_NANOS_PER_BYTE_BUILT + GAP_NANOS_PER_BYTE_SENT * watchers.size();
    resting = true;
    scheduler.after(
        Math.max(LEAST_GAP_NANOS, perByte * routes.getSerializedSize()),
        () -> {
          resting = false;
          push();
        });
  }
}
