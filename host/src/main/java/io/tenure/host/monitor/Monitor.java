package io.tenure.host.monitor;

import io.tenure.core.Node;
import io.tenure.core.gateway.Gateway;
import io.tenure.core.port.Side;
import io.tenure.core.rpc.Done;
import io.tenure.host.http.Role;
import io.tenure.host.http.Router;
import io.tenure.host.net.Guard;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/** Puts a host's monitoring together. */
public final class Monitor {
  private Monitor() {}

  /**
   * Adds the routes, and answers other hosts' questions about load. Call it before the node starts.
   *
   * @param spotlight the shard loop's probe
   * @param core runs a task on control's thread
   * @param events a copy of the probe's counts
   * @return each thread's gateway, to give game servers' calls to, so that they are counted
   */
  public static Function<Side, Gateway> watch(
      Node node,
      Spotlight spotlight,
      Guard guard,
      Router router,
      Executor core,
      Supplier<? extends Map<String, Long>> events) {
    var meters = new Meters(node.loop(), spotlight);
    spotlight.watchDisk(node.loop().store()::stuckNanos);
    new ClusterMeter(node, meters);
    new ChangeLog(node).follow();
    new RepairLog(node).follow();
    var group = new GroupMeter(node);
    var scraper = new Scraper(node, guard, core, meters, events);
    var scrapes = new Shared<>(node.ports().scheduler()::nowNanos, Duration.ZERO, scraper::scrape);
    router.get("/live", Role.PUBLIC, _ -> node.loop().read(() -> Done.DONE));
    router.get("/metrics", Role.METRICS, _ -> scrapes.get());
    router
        .get("/v1/load", Role.READER, _ -> group.report())
        .describe("load", GroupMeter.Report.class, "Shows the last seconds' load");
    return side ->
        side == Side.SHARDS
            ? new MeteredGateway(
                node.gateway(side), node.loop().ports().scheduler(), meters.ofShards())
            : new MeteredGateway(node.gateway(side), node.ports().scheduler(), meters.ofControl());
  }
}
