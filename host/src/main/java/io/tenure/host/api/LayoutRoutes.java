package io.tenure.host.api;

import io.tenure.core.Node;
import io.tenure.core.layout.Layout;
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
    router.post(drain, Role.OPERATOR, call -> layout.drain(call.path("target")));
    router.get(drain, Role.OPERATOR, call -> layout.drainProgress(call.path("target")));
    router.delete(drain, Role.OPERATOR, call -> layout.undrain(call.path("target")));
    router.get(
        "/v1/safe-to-stop/{target}", Role.OPERATOR, call -> layout.safeToStop(call.path("target")));
    router.get("/v1/repair", Role.OPERATOR, _ -> layout.status());
    router.post("/v1/repair/pause", Role.OPERATOR, _ -> layout.pause(true));
    router.post("/v1/repair/resume", Role.OPERATOR, _ -> layout.pause(false));
    router.post(
        "/v1/repair/throttle",
        Role.OPERATOR,
        Rate.class,
        (_, rate) -> layout.throttle(rate.bytesPerSecond()));
  }
}
