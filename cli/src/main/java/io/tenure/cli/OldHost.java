package io.tenure.cli;

import io.tenure.core.controller.ClusterController;
import io.tenure.core.port.Release;
import org.jspecify.annotations.Nullable;

/** Commands rely on checks that a host before {@link Release#OLDEST_PEER} does not make. */
public final class OldHost {
  private OldHost() {}

  /** Needs an operator's rights. */
  public static void refuse(HostClient host) {
    refuse(host.get("/v1/cluster", ClusterController.Status.class).release());
  }

  /** The earliest hosts do not state their release. */
  public static void refuse(@Nullable String release) {
    if (release == null || Release.CURRENT.refuses(Release.parse(release))) {
      throw refusal();
    }
  }

  public static CommandFailure refusal() {
    return CommandFailure.refused(
        "that host runs a release before %s; use the tenure command of its own release until it is upgraded"
            .formatted(Release.OLDEST_PEER));
  }
}
