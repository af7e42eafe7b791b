package io.tenure.cli;

import io.tenure.core.controller.ClusterController;
import io.tenure.core.port.Release;

/** Commands rely on checks that a host before {@link Release#OLDEST_PEER} does not make. */
public final class OldHost {
  private OldHost() {}

  /** Needs an operator's rights. Such a host does not state its release. */
  public static void refuse(HostClient host) {
    if (host.get("/v1/cluster", ClusterController.Status.class).release() == null) {
      throw refusal();
    }
  }

  public static CommandFailure refusal() {
    return CommandFailure.refused(
        "that host runs a release before %s; use the tenure command of its own release until it is upgraded"
            .formatted(Release.OLDEST_PEER));
  }
}
