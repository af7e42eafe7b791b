package io.tenure.core.config.change;

import io.tenure.core.port.Release;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.ConfigurationOrBuilder;
import java.util.List;
import java.util.Set;

/**
 * Whether a configuration may hold what only release 0.3.1 understands. All hosts with one version
 * agree on it, which they do not on the clusters' cards. The first change after the last host's
 * upgrade opens it, for good.
 */
public final class Gate {
  private Gate() {}

  public static boolean isOpen(ConfigurationOrBuilder configuration) {
    return configuration.getGateVersion() != 0;
  }

  /** The names of the clusters that are joined or on a list, and do not yet run that release. */
  static List<String> keptShutBy(Configuration.Builder next, Surroundings world, Release wanted) {
    Set<Long> needed = Handovers.needed(next, world::finished);
    return Seats.names(
        next.getSeatsList().stream()
            .filter(seat -> needed.contains(seat.getClusterId()))
            .filter(seat -> !world.release(seat.getClusterId()).atLeast(wanted))
            .toList());
  }

  /**
   * The next configuration has all its seats and lists. Release 0.4.1 votes for it only if each of
   * these marks that it has is of its own version.
   */
  static void openIfDue(Configuration.Builder next, Surroundings world) {
    if (isOpen(next) || keptShutBy(next, world, Release.V0_3_1).isEmpty()) {
      next.setGateVersion(next.getVersion());
    }
    if (next.getSeatsList().stream().anyMatch(seat -> seat.getClassHeirsCount() > 0)) {
      next.setClassHeirsVersion(next.getVersion());
    }
    if (next.getRebuildsList().stream().anyMatch(each -> each.getMergedTablesCount() > 0)) {
      next.setMergedVersion(next.getVersion());
    }
    // Only heirs judge records, so a stranded cluster's release does not count.
    if (Seats.clusters(Seats.joined(next)).stream()
        .allMatch(cluster -> world.release(cluster).atLeast(Release.V0_5_1))) {
      next.getRebuildsBuilderList().stream()
          .filter(rebuild -> rebuild.getFencedFrom() == 0)
          .forEach(rebuild -> rebuild.setFencedFrom(next.getVersion()));
    }
  }
}
