package io.tenure.host.api;

import io.tenure.core.Node;
import io.tenure.core.port.Side;
import io.tenure.core.rpc.Async;
import io.tenure.core.work.Spotlight;
import io.tenure.host.http.Role;
import io.tenure.host.http.RouteSet;
import io.tenure.host.http.Router;

/** What this host is busiest with. */
public final class TopRoutes implements RouteSet {
  @Override
  public Side side() {
    return Side.SHARDS;
  }

  @Override
  public void addTo(Router router, Node node) {
    router
        .get("/v1/top", Role.OPERATOR, _ -> Async.of(node.work().spotlight().top()))
        .describe(
            "top", Spotlight.Top.class, "Lists this host's hottest objects and slowest calls");
  }
}
