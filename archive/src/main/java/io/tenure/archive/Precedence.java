package io.tenure.archive;

import io.tenure.archive.files.Change;
import io.tenure.archive.files.Coverage;
import io.tenure.archive.files.Gap;
import io.tenure.archive.files.LastStates;
import io.tenure.archive.files.Series;
import io.tenure.archive.files.Timeline;
import io.tenure.core.record.Epochs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Tells whether a change is early: whether its object may have an earlier one that a tail has yet
 * to read. A series has each object's changes in order, so that one would be in another series.
 *
 * <p>A change names the one before it, which is stored once some series has reached its position,
 * and read once no unread file can have its stamp. Where that one is unknown or may be missing, the
 * change waits for the other series' {@linkplain io.tenure.archive.files.Barrier barriers}. Neither
 * rule needs a clock to be right. Only files from before 0.5.0, which have no barrier, go by time.
 */
final class Precedence {
  /**
   * A series with files that are yet to be read.
   *
   * @param read what those before them cover
   * @param earliestMs the least stamp in them
   */
  record Unread(Series.Name name, Coverage read, long earliestMs) {}

  private record Told(Gap gap, String series) {}

  private final List<Unread> unread;
  private final Map<Long, Long> positions;
  private final List<Told> gaps = new ArrayList<>();

  /** By cluster that is waited for, the latest files of each whole set of parts. */
  private final Map<String, List<List<Coverage>>> stored = new HashMap<>();

  private final Map<Series.Name, String> keys = new HashMap<>();

  /**
   * Judges by one listing.
   *
   * @param awaited the clusters that may yet store an earlier change
   * @param positions by feed, the last serial that is stored
   */
  Precedence(Timeline listed, Set<String> awaited, Map<Long, Long> positions, List<Unread> unread) {
    this.unread = unread;
    this.positions = positions;
    for (Series.Name name : listed.names()) {
      listed.of(name).gaps().forEach(gap -> gaps.add(new Told(gap, name.toString())));
    }
    awaited.forEach(cluster -> stored.put(cluster, listed.wholeSets(cluster)));
    // Most gaps are long past, and need not be tried for each change.
    List<Coverage> fronts =
        Stream.concat(
                unread.stream().map(Unread::read),
                stored.values().stream().flatMap(List::stream).flatMap(List::stream))
            .toList();
    gaps.removeIf(
        told ->
            fronts.stream()
                .allMatch(each -> each.hasBarrierPast(told.series(), told.gap().batch())));
  }

  boolean isEarly(Change change, Series.Name series) {
    String key = keys.computeIfAbsent(series, Series.Name::toString);
    return change.batch() != LastStates.BATCH
        && (awaitsPrevious(change, series, key) || awaitsAny(change, series, key));
  }

  private boolean awaitsPrevious(Change change, Series.Name series, String key) {
    String cluster = change.previousCluster();
    // A feed that has ended, or that lost the change in a gap, may never reach the position.
    boolean isStored =
        cluster.equals(series.cluster())
            || positions.getOrDefault(change.previousFeed(), -1L) >= change.previousSerial()
            || hasStored(
                cluster, files -> files.hasAllBefore(key, change.batch(), change.previousMs()));
    return !isStored
        || unreadHas(
            series,
            other ->
                other.name().cluster().equals(cluster)
                    && other.earliestMs() <= change.previousMs()
                    && !other.read().hasBarrierPast(key, change.batch()));
  }

  /**
   * A restore does not know where the changes that it undoes were made. Nor does a change after a
   * loss, which begins an era: the one before it may have had others after it.
   */
  private boolean awaitsAny(Change change, Series.Name series, String key) {
    boolean isRestore = change.kind().equals(Change.RESTORE);
    int era = Epochs.eraOf(change.generation());
    List<Told> crossed =
        gaps.stream()
            .filter(told -> followsByTime(change, told.gap()) || mayFollow(change, key, told))
            .toList();
    if (!isRestore && era == 0 && crossed.isEmpty()) {
      return false;
    }
    long timeMs = Math.max(change.timeMs(), change.previousMs());
    Predicate<Coverage> suffice =
        files ->
            files.hasAllBefore(key, change.batch(), timeMs)
                || (!isRestore
                    && Math.max(0, files.drainedEra()) >= era
                    && crossed.stream().allMatch(told -> arePast(files, told, change)));
    return unreadHas(series, other -> !suffice.test(other.read()))
        || stored.keySet().stream()
            .anyMatch(cluster -> !cluster.equals(series.cluster()) && !hasStored(cluster, suffice));
  }

  /** The change that told of a move may be missing, or made while history was off. */
  private static boolean followsByTime(Change change, Gap gap) {
    return change.previousMs() == 0
        ? gap.fromMs() > 0 && !change.kind().equals(Change.CREATE)
        : gap.cluster().equals(change.previousCluster()) && gap.contains(change.previousMs());
  }

  /** A clock that was stepped during the gap can have dated a lost change outside it. */
  private static boolean mayFollow(Change change, String key, Told told) {
    Gap gap = told.gap();
    return gap.fromMs() > 0
        && gap.cluster().equals(change.previousCluster())
        && (!gap.cluster().equals(change.cluster())
            || (told.series().equals(key) && change.batch() >= gap.batch()));
  }

  private static boolean arePast(Coverage files, Told told, Change change) {
    return files.barrier() == null
        ? !followsByTime(change, told.gap())
        : files.hasBarrierPast(told.series(), told.gap().batch());
  }

  private boolean hasStored(String cluster, Predicate<Coverage> suffice) {
    List<List<Coverage>> sets = stored.get(cluster);
    return sets == null || sets.stream().anyMatch(parts -> parts.stream().allMatch(suffice));
  }

  /** Of the series that may have had an object of this one. */
  private boolean unreadHas(Series.Name series, Predicate<Unread> test) {
    for (Unread other : unread) {
      Series.Name name = other.name();
      boolean isDisjoint =
          name.cluster().equals(series.cluster()) && name.parts() == series.parts();
      if (!isDisjoint && test.test(other)) {
        return true;
      }
    }
    return false;
  }
}
