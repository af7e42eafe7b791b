package io.tenure.host.api;

import io.tenure.core.Node;
import io.tenure.core.layout.DrainProgress;
import io.tenure.core.layout.Layout;
import io.tenure.core.layout.LayoutStatus;
import io.tenure.core.layout.StopCheck;
import io.tenure.host.http.Role;
import io.tenure.host.http.RouteSet;
import io.tenure.host.http.Router;

/** Drains and repair, in the cluster of the host that is asked. */
public final class LayoutRoutes implements RouteSet {
  /** The body of a throttle. */
  public record Rate(long bytesPerSecond) {}

  @Override
  public void addTo(Router router, Node node) {
    Layout layout = node.layout();
    String drain = "/v1/drains/{target}";
    router
        .post(drain, Role.OPERATOR, call -> layout.drain(call.path("target")))
        .describe("drain", DrainProgress.class, "Moves every replica off a host or rack");
    router
        .get(drain, Role.OPERATOR, call -> layout.drainProgress(call.path("target")))
        .describe("drainProgress", DrainProgress.class, "Shows a drain's progress");
    router
        .delete(drain, Role.OPERATOR, call -> layout.undrain(call.path("target")))
        .describe("undrain", DrainProgress.class, "Ends a drain");
    router
        .get(
            "/v1/safe-to-stop/{target}",
            Role.OPERATOR,
            call -> layout.safeToStop(call.path("target")))
        .describe("safeToStop", StopCheck.class, "Says whether a host or rack can stop now");
    router
        .get("/v1/repair", Role.OPERATOR, _ -> layout.status())
        .describe("repair", LayoutStatus.class, "Shows the copying of replicas");
    router
        .post("/v1/repair/pause", Role.OPERATOR, _ -> layout.pause(true))
        .describe("pauseRepair", LayoutStatus.RepairPace.class, "Pauses repair");
    router
        .post("/v1/repair/resume", Role.OPERATOR, _ -> layout.pause(false))
        .describe("resumeRepair", LayoutStatus.RepairPace.class, "Resumes repair");
    router
        .post(
            "/v1/repair/throttle",
            Role.OPERATOR,
            Rate.class,
            (_, rate) -> layout.throttle(rate.bytesPerSecond()))
        .describe("throttleRepair", LayoutStatus.RepairPace.class, "Limits the rate of repair");
  }
}
