package io.tenure.core.config.change;

import io.tenure.core.port.Release;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.ConfigurationOrBuilder;
import io.tenure.core.wire.Seat;
import java.util.List;
import java.util.stream.Stream;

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

  /** Whether an older host made the version: it copies the fields that it does not know. */
  public static boolean wasPassedBy(Configuration proposed) {
    return Stream.of(
            proposed.getUpgradedVersion(),
            proposed.getGateVersion(),
            proposed.getClassHeirsVersion(),
            proposed.getMergedVersion())
        .anyMatch(version -> version != 0 && version != proposed.getVersion());
  }

  /** The names of the clusters that keep it shut: joined or on a list, and not yet upgraded. */
  public static List<String> keptShutBy(ConfigurationOrBuilder configuration, Surroundings world) {
    return keptShutBy(configuration, world, Release.V0_3_1);
  }

  /** The same for what needs a later release. */
  static List<String> keptShutBy(
      ConfigurationOrBuilder configuration, Surroundings world, Release needed) {
    Stream<Seat> listed =
        configuration.getChainsList().stream()
            .flatMap(
                chain -> Chains.superseded(chain).stream().filter(l -> !world.finished(chain, l)))
            .flatMap(list -> list.getMembersList().stream())
            .map(member -> Seats.byId(configuration, member));
    return Seats.names(
        Stream.concat(Seats.joined(configuration).stream(), listed)
            .filter(seat -> seat.getAbandonedVersion() == 0)
            .filter(seat -> !world.release(seat.getClusterId()).atLeast(needed))
            .toList());
  }

  /** The next configuration has all its seats and lists. */
  static void openIfDue(Configuration.Builder next, Surroundings world) {
    if (isOpen(next) || keptShutBy(next, world).isEmpty()) {
      next.setGateVersion(next.getVersion());
    }
    if (next.getSeatsList().stream().anyMatch(seat -> seat.getClassHeirsCount() > 0)) {
      next.setClassHeirsVersion(next.getVersion());
    }
    if (next.getRebuildsList().stream().anyMatch(each -> each.getMergedTablesCount() > 0)) {
      next.setMergedVersion(next.getVersion());
    }
  }
}
