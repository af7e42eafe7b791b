package io.tenure.core.config.change;

import io.tenure.core.wire.ConfigurationOrBuilder;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.Rebuild;
import io.tenure.core.wire.Seat;

/**
 * A superseded list is <b>fenced</b> if a rebuilt cluster's record may have been kept without word
 * from it. None of its records is inherited before every other seat has been heard, so it makes no
 * second object. This goes by the configuration alone, and once true stays so. See
 * journal/one-invariant-for-recovery.md.
 */
public final class Fences {
  private Fences() {}

  public static boolean isFenced(
      ConfigurationOrBuilder configuration, ListChain chain, KeeperList list) {
    return configuration.getRebuildsCount() > 0
        && (mayBeExcused(configuration, list) || mayHaveBeenIgnored(configuration, chain, list));
  }

  /**
   * Whether its only copy was with a cluster that had left the group when some cluster was rebuilt.
   * A verdict does without no other list.
   */
  public static boolean mayBeExcused(ConfigurationOrBuilder configuration, KeeperList list) {
    if (configuration.getRebuildsCount() == 0 || list.getMembersCount() > 1) {
      return false;
    }
    Seat last = Seats.byId(configuration, list.getMembers(0));
    while (last.getRemovedVersion() != 0
        && Seats.byId(configuration, last.getHeir()).getClusterId() == last.getClusterId()) {
      last = Seats.byId(configuration, last.getHeir());
    }
    return last.getRemovedVersion() != 0
        && last.getRemovedVersion() < configuration.getRebuildsList().getLast().getVersion();
  }

  /**
   * Heirs before 0.5.1 took no notice of a silent seat that had ended before a rebuild, or joined
   * after it, whoever kept its records.
   */
  private static boolean mayHaveBeenIgnored(
      ConfigurationOrBuilder configuration, ListChain chain, KeeperList list) {
    Seat seat = Seats.byId(configuration, chain.getSubject());
    long supersededIn = Seats.byId(configuration, list.getMembers(0)).getRemovedVersion();
    return supersededIn != 0
        && configuration.getRebuildsList().stream()
            .filter(each -> olderHeirsMayHaveRead(each, supersededIn))
            .anyMatch(
                each ->
                    seat.getRemovedVersion() < each.getVersion()
                        || seat.getJoinedVersion() >= each.getVersion());
  }

  /** Whether an heir before 0.5.1 may have judged its records, beside a list superseded then. */
  static boolean olderHeirsMayHaveRead(Rebuild rebuild, long supersededIn) {
    long fencedFrom = rebuild.getFencedFrom();
    return fencedFrom == 0 || (fencedFrom > rebuild.getVersion() && supersededIn < fencedFrom);
  }
}
