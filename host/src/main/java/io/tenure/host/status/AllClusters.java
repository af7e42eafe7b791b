package io.tenure.host.status;

import io.tenure.core.config.KnownCluster;
import io.tenure.core.controller.ClusterController;
import io.tenure.core.controller.ClusterController.Member;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to {@code GET /v1/clusters}: every {@link KnownCluster}, with its hosts. */
public record AllClusters(@Nullable String group, List<Entry> clusters) {
  /**
   * One cluster.
   *
   * @param leftIn the version that retired it; zero unless it has left
   * @param hosts its roster; empty unless it has answered, and has a leader
   * @param http those of them that have just said where they serve HTTP
   */
  public record Entry(
      String id,
      String name,
      String state,
      long leftIn,
      List<Member> hosts,
      List<HttpAddresses.Entry> http) {
    Entry(KnownCluster cluster, List<Member> hosts, List<HttpAddresses.Entry> http) {
      this(
          ClusterController.idText(cluster.id()),
          cluster.name(),
          cluster.state(),
          cluster.leftIn(),
          hosts,
          http);
    }

    public boolean allAnswer() {
      return !hosts.isEmpty() && http.size() >= hosts.size();
    }

    /** Tells it from a later cluster of its name. */
    public String describe() {
      return leftIn == 0 ? name : "%s (retired by version %d)".formatted(name, leftIn);
    }
  }
}
