package io.tenure.cli.config;

import io.tenure.cli.CommandFailure;
import io.tenure.core.config.GroupStatus;
import io.tenure.core.config.GroupStatus.Handover;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Decides when {@code --wait} is over, and whether it has ended well. */
final class Ending {
  /** A cluster looks dark during an election, too. */
  private static final Duration DARK_FOR = Duration.ofSeconds(10);

  /** Time for an archiver that stands by to take over. */
  private static final Duration ARCHIVER_TIME = Duration.ofMinutes(1);

  private final List<String> joinedBefore;
  private final List<String> unarchivedBefore;
  private final Map<String, Duration> unarchivedSince = new HashMap<>();
  private final Set<Object> strandedBefore = new HashSet<>();
  private final Map<Object, Duration> strandedSince = new HashMap<>();

  Ending(GroupStatus before) {
    joinedBefore = named(before, "joined");
    unarchivedBefore = before.unarchived();
    before.stranded().forEach(list -> strandedBefore.add(identity(list)));
  }

  /** Must be shown every status, in order. */
  boolean reached(GroupStatus status, long version, Duration waited) {
    List<Object> stranded = status.stranded().stream().map(Ending::identity).toList();
    strandedSince.keySet().retainAll(stranded);
    // One that has moved since is no longer excused by the look from before the change.
    status.unfinished().stream()
        .map(Ending::identity)
        .filter(list -> !stranded.contains(list))
        .forEach(strandedBefore::remove);
    newlyStranded(status).forEach(list -> strandedSince.putIfAbsent(identity(list), waited));
    unarchivedSince.keySet().retainAll(status.unarchived());
    newlyUnarchived(status).forEach(cluster -> unarchivedSince.putIfAbsent(cluster, waited));
    return status.version() >= version
        && (status.settled() || status.version() > version)
        && status.unfinished().size() == stranded.size()
        && strandedSince.values().stream()
            .allMatch(since -> waited.minus(since).compareTo(DARK_FOR) >= 0)
        && unarchivedSince.values().stream()
            .allMatch(since -> waited.minus(since).compareTo(ARCHIVER_TIME) >= 0)
        && retired(status).stream().allMatch(cluster -> isDecided(status, cluster));
  }

  /**
   * Whether each cluster that a change has added is still joined, and none that it has removed.
   *
   * @param made the clusters that were joined right after it
   */
  boolean stillHolds(GroupStatus status, List<String> made) {
    List<String> joined = named(status, "joined");
    return Stream.concat(joinedBefore.stream(), made.stream())
        .filter(cluster -> joinedBefore.contains(cluster) != made.contains(cluster))
        .allMatch(cluster -> joined.contains(cluster) == made.contains(cluster));
  }

  /** A script that goes on to switch a retired cluster off must stop here. */
  void requireNothingLeftBehind(GroupStatus status) {
    List<String> retired = retired(status);
    if (newlyStranded(status).anyMatch(list -> !Collections.disjoint(list.from(), retired))) {
      throw CommandFailure.refused(
          "the handover cannot finish until a dark cluster returns; switch no retired cluster off"
              + " until `tenure status` calls it safe");
    }
    List<String> unarchived = newlyUnarchived(status);
    if (!unarchived.isEmpty()) {
      throw CommandFailure.refused(unarchived.getFirst() + " " + GroupStatus.AWAITS_ARCHIVER);
    }
  }

  private List<String> newlyUnarchived(GroupStatus status) {
    return status.unarchived().stream().filter(each -> !unarchivedBefore.contains(each)).toList();
  }

  private Stream<Handover> newlyStranded(GroupStatus status) {
    return status.stranded().stream().filter(list -> !strandedBefore.contains(identity(list)));
  }

  /** Between the end of its last list and the verdict, the news is on its way to the disks. */
  private static boolean isDecided(GroupStatus status, String cluster) {
    return status.safeToSwitchOff().contains(cluster)
        || status.unarchived().contains(cluster)
        || status.unfinished().stream().anyMatch(list -> list.from().contains(cluster));
  }

  private static List<String> retired(GroupStatus status) {
    return named(status, "retired");
  }

  private static List<String> named(GroupStatus status, String state) {
    return status.clusters().stream()
        .filter(cluster -> cluster.state().equals(state))
        .map(GroupStatus.Cluster::name)
        .toList();
  }

  private static Object identity(Handover list) {
    return List.of(list.what(), list.from());
  }
}
