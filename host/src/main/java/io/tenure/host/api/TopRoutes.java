package io.tenure.host.api;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.host.http.Call;
import io.tenure.host.http.Role;
import io.tenure.host.http.Router;
import io.tenure.host.monitor.ClusterTop;
import io.tenure.host.monitor.Top;
import io.tenure.protocol.wire.ErrorCode;
import java.util.Objects;

/** What a host or a cluster has been slowest at, and busiest with. */
public record TopRoutes(ClusterTop top) {
  public void addTo(Router router) {
    router
        .get("/v1/top", Role.OPERATOR, this::answer)
        .describe(
            "top",
            Top.class,
            "Lists the slowest calls and the hottest objects",
            "all",
            "cluster",
            "seconds");
  }

  private Async<Top> answer(Call call) {
    String seconds = Objects.requireNonNullElse(call.query("seconds"), "60");
    if (!seconds.matches("[1-9]\\d{0,3}") || Integer.parseInt(seconds) > ClusterTop.KEPT_SECONDS) {
      throw new Refusal(
          ErrorCode.INVALID,
          "hosts can look back for 1 to " + ClusterTop.KEPT_SECONDS + " seconds");
    }
    long spanMs = 1_000L * Integer.parseInt(seconds);
    String cluster = call.query("cluster");
    if (cluster != null) {
      return top.of(cluster, spanMs);
    }
    return call.flag("all") ? top.ofAll(spanMs) : top.own(spanMs);
  }
}
