package io.tenure.host.api;

import io.tenure.core.Node;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.host.http.Role;
import io.tenure.host.http.RouteSet;
import io.tenure.host.http.Router;
import io.tenure.host.status.AllClusters;
import io.tenure.host.status.HttpAddresses;
import io.tenure.host.status.Reporter;
import io.tenure.host.status.Status;
import io.tenure.host.tls.Binding;

/** Readiness, and the state of the whole group. */
public final class StatusRoutes implements RouteSet {
  record Health(boolean ready, String host) {}

  @Override
  public void addTo(Router router, Node node) {
    var reporter = new Reporter(node);
    var ready = new Health(true, node.ports().self().toString());
    router
        .get("/v1/status", Role.ANYONE, call -> reporter.status(!call.principal().isEmpty()))
        .describe("status", Status.class, "Shows the whole group");
    router
        .get("/v1/clusters", Role.OPERATOR, _ -> reporter.allClusters())
        .describe(
            "allClusters",
            AllClusters.class,
            "Lists every known cluster by its id, with its hosts");
    Binding.addRoute(router, node, reporter);
    router
        .get(
            "/v1/http-addresses",
            Role.OPERATOR,
            call ->
                reporter
                    .status()
                    .then(
                        status ->
                            HttpAddresses.of(
                                node, status, call.query("cluster"), call.flag("all"))))
        .describe(
            "httpAddresses",
            HttpAddresses.Listing.class,
            "Lists a cluster's HTTP addresses",
            "cluster",
            "all");
    router
        .get(
            "/health",
            Role.PUBLIC,
            _ -> {
              Refusal problem = reporter.problem();
              return problem == null ? Async.of(ready) : Async.refused(problem);
            })
        .describe("health", Health.class, "Succeeds while this host can grant objects");
  }
}
