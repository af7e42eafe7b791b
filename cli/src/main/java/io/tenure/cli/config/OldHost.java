package io.tenure.cli.config;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.core.controller.ClusterController;

/**
 * A change is checked by the host that is asked for it. One before 0.3.1 would stop saves without
 * force, write off what is only out of sight, and end a wait on no evidence.
 */
final class OldHost {
  private OldHost() {}

  static void refuse(HostClient host) {
    // The host answers this by itself.
    var cluster = host.get("/v1/cluster", ClusterController.Status.class);
    if (cluster.release() == null) {
      throw CommandFailure.refused(
          "that host runs release %1$s, which cannot check this change; name an upgraded one with --host, or if there is none, use the tenure command of %1$s"
              .formatted(cluster.releaseOfItsHost()));
    }
  }
}
