package io.tenure.host.api;

import io.tenure.core.Node;
import io.tenure.core.layout.DrainProgress;
import io.tenure.core.layout.Layout;
import io.tenure.core.layout.LayoutStatus;
import io.tenure.core.layout.StopCheck;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.host.http.Role;
import io.tenure.host.http.RouteSet;
import io.tenure.host.http.Router;
import io.tenure.protocol.wire.ErrorCode;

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
        .delete("/v1/hosts/{target}", Role.OPERATOR, call -> remove(node, call.path("target")))
        .describe(
            "removeHosts", DrainProgress.class, "Takes a drained host or rack off the roster");
    router
        .get(
            "/v1/safe-to-stop/{target}",
            Role.ANYONE,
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

  private static Async<DrainProgress> remove(Node node, String target) {
    return node.layout()
        .drainProgress(target)
        .then(
            drain -> {
              if (!drain.draining() || drain.replicasLeft() > 0 || drain.stall() != null) {
                throw new Refusal(
                    ErrorCode.CONFLICT,
                    "%s is not drained, so no host was removed; `tenure remove` drains it first"
                        .formatted(drain.target()));
              }
              return node.controller().remove(drain.hosts()).map(_ -> drain);
            });
  }
}
