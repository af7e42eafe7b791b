package io.tenure.cli.config;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.core.controller.ClusterController;

/**
 * A change is checked by the host that is asked for it. One of release 0.2 would lower replicas
 * without force, and join a cluster that is older than the group.
 */
final class OldHost {
  private OldHost() {}

  static void refuse(HostClient host) {
    // The host answers this by itself, and every later one names a release for each member.
    var cluster = host.get("/v1/cluster", ClusterController.Status.class);
    if (cluster.hosts().stream().anyMatch(member -> member.release() == null)) {
      throw CommandFailure.refused(
          "that host runs release 0.2.0, which cannot check this change; name an upgraded one with --host, or if there is none, use the tenure command of 0.2.0");
    }
  }
}
