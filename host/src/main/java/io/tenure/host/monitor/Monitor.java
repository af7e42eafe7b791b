package io.tenure.host.monitor;

import io.tenure.core.Node;
import io.tenure.core.ShardLoop;
import io.tenure.core.gateway.Gateway;
import io.tenure.core.port.Side;
import io.tenure.core.rpc.Done;
import io.tenure.host.http.Role;
import io.tenure.host.http.Router;
import io.tenure.host.net.Guard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Puts a host's monitoring together. */
public final class Monitor {
  /** Each thread's gateway, to give game servers' calls to, so that they are counted. */
  public record Gateways(Gateway ofControl, List<Gateway> ofLoops) {}

  private Monitor() {}

  /**
   * Adds the routes, and answers other hosts' questions about load. Call it before the node starts.
   *
   * @param spotlights the shard loops' probes
   * @param core runs a task on control's thread
   * @param events a copy of the probe's counts
   */
  public static Gateways watch(
      Node node,
      List<Spotlight> spotlights,
      Guard guard,
      Router router,
      Executor core,
      Supplier<? extends Map<String, Long>> events) {
    var meters = new Meters(new ArrayList<>(), new Tally());
    var ofLoops = new ArrayList<Gateway>();
    for (ShardLoop loop : node.loops()) {
      var own = new Meters.OfLoop(loop, spotlights.get(ofLoops.size()));
      meters.ofLoops().add(own);
      ofLoops.add(
          new MeteredGateway(
              loop.objects().gateway(),
              loop.ports().scheduler(),
              own.calls(),
              loop.work()::noteWait));
    }
    new ClusterMeter(node, meters);
    new ChangeLog(node).follow();
    new RepairLog(node).follow();
    var group = new GroupMeter(node);
    var scraper = new Scraper(node, guard, core, meters, events);
    var scrapes = new Shared<>(node.ports().scheduler()::nowNanos, Duration.ZERO, scraper::scrape);
    router.get("/live", Role.PUBLIC, _ -> node.readLoops(_ -> Done.DONE).map(_ -> Done.DONE));
    router.get("/metrics", Role.METRICS, _ -> scrapes.get());
    router
        .get("/v1/load", Role.READER, _ -> group.report())
        .describe("load", GroupMeter.Report.class, "Shows the last seconds' load");
    return new Gateways(
        new MeteredGateway(
            node.gateway(Side.CONTROL), node.ports().scheduler(), meters.ofControl(), _ -> {}),
        ofLoops);
  }
}
