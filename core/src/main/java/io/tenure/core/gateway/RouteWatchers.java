package io.tenure.core.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.core.port.Coalesced;
import io.tenure.core.port.Scheduler;
import io.tenure.protocol.RouteChanges;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Routes;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Sends new routes to the clients that asked for them. The cluster learns of a lost host long
 * before a client's own timeouts could, and of a planned move before any call has gone astray.
 */
final class RouteWatchers {
  private static final long LEAST_GAP_NANOS = MILLISECONDS.toNanos(10);
  // Building a table and sending it take about a twentieth of the gap that follows.
  private static final long GAP_NANOS_PER_BYTE_BUILT = 4_000;
  private static final long GAP_NANOS_PER_BYTE_SENT = 100;

  private static final long GAP_NANOS_PER_WATCHER = 20_000;

  /** What one client has asked for, and was last sent. */
  private static final class Watch {
    final boolean takesChanges;
    Routes last;

    Watch(boolean takesChanges, Routes last) {
      this.takesChanges = takesChanges;
      this.last = last;
    }
  }

  private final Scheduler scheduler;
  private final RouteTable table;
  private final Map<Caller, Watch> watchers = new LinkedHashMap<>();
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

  /** The present routes. A caller that asks to watch them is also sent each later table. */
  Routes ask(Caller caller, Request request) {
    Routes routes = table.current();
    if (request.getWatchRoutes() && caller.connected()) {
      watchers.put(caller, new Watch(request.getRouteChanges(), routes));
    }
    if (watchers.size() > pruneAt) {
      watchers.keySet().removeIf(watcher -> !watcher.connected());
      pruneAt = 2 * watchers.size();
    }
    return routes;
  }

  private void push() {
    if (resting || !outdated) {
      return;
    }
    outdated = false;
    watchers.keySet().removeIf(watcher -> !watcher.connected());
    if (watchers.isEmpty()) {
      return;
    }
    Routes routes = table.current();
    var changesSince = new IdentityHashMap<Routes, Routes>();
    long gapNanos = GAP_NANOS_PER_BYTE_BUILT * routes.getSerializedSize();
    for (Map.Entry<Caller, Watch> watcher : watchers.entrySet()) {
      Watch watch = watcher.getValue();
      Routes notice = routes;
      if (watch.takesChanges) {
        notice =
            changesSince.computeIfAbsent(watch.last, last -> RouteChanges.between(last, routes));
      }
      watch.last = routes;
      watcher.getKey().tellRoutes(notice);
      gapNanos += GAP_NANOS_PER_WATCHER + GAP_NANOS_PER_BYTE_SENT * notice.getSerializedSize();
    }
    resting = true;
    scheduler.after(
        Math.max(LEAST_GAP_NANOS, gapNanos),
        () -> {
          resting = false;
          push();
        });
  }
}
