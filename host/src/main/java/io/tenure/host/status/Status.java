package io.tenure.host.status;

import io.tenure.core.config.GroupStatus;
import io.tenure.core.controller.ClusterController;
import io.tenure.core.handover.HandoverTally.Progress;
import io.tenure.core.layout.LayoutStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to {@code GET /v1/status}. The parts about the group are those of {@link GroupStatus}.
 *
 * @param host the host that was asked
 * @param release that host's; one before 0.3.1 gives none
 * @param problem why that host grants nothing; null if it does
 * @param group the id of its group; null while it is in none
 */
public record Status(
    String host,
    @Nullable String release,
    @Nullable String problem,
    @Nullable String group,
    long version,
    boolean settled,
    List<Cluster> clusters,
    List<String> lagging,
    List<GroupStatus.Handover> unfinished,
    List<GroupStatus.Handover> stranded,
    List<String> unprotected,
    List<String> protectedClasses,
    List<String> safeToSwitchOff,
    @Nullable List<String> unarchived) {

  /** A cluster that is dark, or was never joined, lists no hosts unless it is the one asked. */
  public record Cluster(
      String name,
      String state,
      boolean dark,
      long version,
      int hostCount,
      int hostsUpToDate,
      @Nullable Long roundTripMs,
      List<String> notes,
      @Nullable String leader,
      int votersWanted,
      List<ClusterController.Member> hosts,
      @Nullable LayoutStatus layout,
      List<Progress> handover) {}
}
