package io.tenure.core.config.change;

import io.tenure.core.wire.ConfigurationOrBuilder;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.Rebuild;
import io.tenure.core.wire.Seat;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;

/**
 * A superseded list is <b>fenced</b> if a rebuilt cluster's record may have been kept without word
 * from it. None of its records is inherited before every other seat has been heard, so it makes no
 * second object. This goes by the configuration alone, and once true stays so. See
 * journal/one-invariant-for-recovery.md.
 */
public final class Fences {
  /** Some superseded lists of a chain. */
  public record Awaited(ListChain chain, List<KeeperList> lists) {}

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
    long leftIn = leftIn(configuration, list);
    return leftIn != 0 && leftIn < configuration.getRebuildsList().getLast().getVersion();
  }

  /**
   * Whether one fenced seat's verdict may do without another that is stranded. If both could have
   * the object, just one of them may, or both verdicts could commit.
   */
  public static boolean mayGoFirst(
      ConfigurationOrBuilder configuration, Awaited own, Awaited other) {
    var byEnd = Comparator.comparingLong(Seat::getRemovedVersion).thenComparingInt(Seat::getId);
    return !mayShareAnObject(configuration, List.of(own, other))
        || byEnd.compare(subject(configuration, other.chain()), subject(configuration, own.chain()))
            < 0;
  }

  /**
   * A second object comes of a rebuild that did without one holder, and can have reached the other
   * only if that had yet to leave. Or one of them has itself forgotten sending it.
   */
  private static boolean mayShareAnObject(
      ConfigurationOrBuilder configuration, List<Awaited> both) {
    var left = new LongSummaryStatistics();
    for (Awaited each : both) {
      for (KeeperList list : each.lists()) {
        if (!mayBeExcused(configuration, list)
            || !Rebuilds.since(configuration, each.chain(), list).isEmpty()) {
          return true;
        }
        left.accept(leftIn(configuration, list));
      }
    }
    return both.stream().anyMatch(each -> each.lists().isEmpty())
        || configuration.getRebuildsList().stream()
            .anyMatch(
                rebuild ->
                    olderHeirsMayHaveRead(rebuild, left.getMin())
                        || (left.getMin() < rebuild.getVersion()
                            && rebuild.getVersion() <= left.getMax()));
  }

  /** The version in which the holder's cluster left the group; zero if it has not. */
  private static long leftIn(ConfigurationOrBuilder configuration, KeeperList list) {
    Seat last = Seats.byId(configuration, list.getMembers(0));
    while (last.getRemovedVersion() != 0
        && Seats.byId(configuration, last.getHeir()).getClusterId() == last.getClusterId()) {
      last = Seats.byId(configuration, last.getHeir());
    }
    return last.getRemovedVersion();
  }

  private static Seat subject(ConfigurationOrBuilder configuration, ListChain chain) {
    return Seats.byId(configuration, chain.getSubject());
  }

  /**
   * Heirs before 0.5.1 took no notice of a silent seat that had ended before a rebuild, or joined
   * after it, whoever kept its records.
   */
  private static boolean mayHaveBeenIgnored(
      ConfigurationOrBuilder configuration, ListChain chain, KeeperList list) {
    Seat seat = subject(configuration, chain);
    long supersededIn = Seats.byId(configuration, list.getMembers(0)).getRemovedVersion();
    return supersededIn != 0
        && configuration.getRebuildsList().stream()
            .filter(each -> olderHeirsMayHaveRead(each, supersededIn))
            .anyMatch(
                each ->
                    seat.getRemovedVersion() < each.getVersion()
                        || seat.getJoinedVersion() >= each.getVersion());
  }

  /**
   * Whether a record that these rebuilds doubt may be one of two that an older heir left of one id.
   * The other then looks just like the end of a forgotten move.
   */
  public static boolean mayMeetASecondObject(
      ConfigurationOrBuilder configuration, List<Rebuild> doubting) {
    return configuration.getRebuildsList().stream()
        .filter(earlier -> earlier.getFencedFrom() != earlier.getVersion())
        .anyMatch(
            earlier ->
                doubting.stream().anyMatch(each -> each.getVersion() > earlier.getVersion()));
  }

  /** Whether an heir before 0.5.1 may have judged its records, beside a list superseded then. */
  static boolean olderHeirsMayHaveRead(Rebuild rebuild, long supersededIn) {
    long fencedFrom = rebuild.getFencedFrom();
    return fencedFrom == 0 || (fencedFrom > rebuild.getVersion() && supersededIn < fencedFrom);
  }
}
