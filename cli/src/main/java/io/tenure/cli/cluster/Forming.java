package io.tenure.cli.cluster;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.core.config.GroupStatus;
import io.tenure.core.controller.ClusterController;
import io.tenure.core.controller.ClusterController.Member;
import io.tenure.host.api.ClusterRoutes;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Gets new hosts ready to be joined. Each method is asked until it finds no obstacle. */
public final class Forming {
  private Forming() {}

  /**
   * Forms the host's cluster if it has none. Waits for every host, since shards placed on the first
   * to arrive would have to move again.
   */
  public static @Nullable String obstacle(
      HostClient host, String cluster, int hosts, @Nullable Integer shards) {
    var found = host.get("/v1/cluster", ClusterController.Status.class);
    requireShards(cluster, shards, found.shards());
    if (!found.formed()) {
      try {
        host.post("/v1/cluster/init", new ClusterRoutes.Init(shardsFor(hosts, shards)), Map.class);
      } catch (CommandFailure refused) {
        // Another run has formed it, and this host is about to hear of that.
        if (refused.code() == ErrorCode.CONFLICT) {
          return refused.getMessage();
        }
        throw refused;
      }
    }
    long up = found.hosts().stream().filter(Member::up).count();
    return up >= hosts && found.voters().size() >= found.votersWanted()
        ? null
        : "%d of %d hosts are up in %s, and %d vote"
            .formatted(up, hosts, cluster, found.voters().size());
  }

  /** A cluster is formed from the hosts that are up so far, which may be too few to go by. */
  static @Nullable Integer shardsFor(int hosts, @Nullable Integer chosen) {
    int usual = ClusterController.usualShards(hosts);
    return chosen == null && usual > ClusterController.usualShards(1)
        ? Integer.valueOf(usual)
        : chosen;
  }

  /** Refuses only if both numbers are known. */
  public static void requireShards(
      String cluster, @Nullable Integer wanted, @Nullable Integer formedWith) {
    if (wanted != null && formedWith != null && !wanted.equals(formedWith)) {
      throw CommandFailure.of(
          ErrorCode.CONFLICT,
          ("%s was formed with %d shards, which cannot be changed; write that, or leave 'shards' out."
                  + " A cluster that has never joined can be wiped, and formed again")
              .formatted(cluster, formedWith));
    }
  }

  /**
   * Directory slots are shared out by the clusters' sizes, so the host must know those.
   *
   * @param hosts how many each cluster should have
   */
  public static @Nullable String unheardOf(HostClient host, Map<String, Integer> hosts) {
    List<GroupStatus.Cluster> known = host.get("/v1/config/status", GroupStatus.class).clusters();
    for (Map.Entry<String, Integer> wanted : hosts.entrySet()) {
      String name = wanted.getKey();
      int found =
          known.stream()
              .filter(cluster -> cluster.name().equals(name))
              .mapToInt(GroupStatus.Cluster::hosts)
              .max()
              .orElse(0);
      if (found == 0) {
        return "%s does not hear from %s; check that the --join of %s's hosts names a host of the other clusters"
            .formatted(host.url(), name, name);
      }
      if (found < wanted.getValue()) {
        return "%s has %d of %d hosts".formatted(name, found, wanted.getValue());
      }
    }
    return null;
  }
}
