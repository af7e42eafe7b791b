package io.tenure.archive;

import io.tenure.archive.files.Archive;
import io.tenure.archive.files.Change;
import io.tenure.archive.files.Erasures;
import io.tenure.archive.files.Gap;
import io.tenure.archive.files.Series;
import io.tenure.archive.files.Timeline;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Follows one class. A series has each object's changes in order, so a change can be early only if
 * the one before it is in another: after a move, a restore or a change of parts. It then waits
 * until the others have been read far enough.
 */
final class Tail {
  private final Archive archive;
  private final String className;
  private final Consumer<Change> changes;
  private final Consumer<Gap> gaps;

  /** By series, the last batch that has been read. */
  private final Map<String, Long> read;

  private final Map<String, NavigableMap<Change, Series.Name>> waiting = new HashMap<>();
  private final Set<Gap> toldOpen = new HashSet<>();
  private long nowMs;

  /**
   * A file that has yet to be read.
   *
   * @param earliestMs of its changes; the greatest number unless other parts have files due too
   */
  private record Due(Series series, Series.Piece piece, long fromMs, long earliestMs) {}

  Tail(
      Archive archive,
      String className,
      Map<String, Long> cursor,
      Consumer<Change> changes,
      Consumer<Gap> gaps) {
    this.archive = archive;
    this.className = className;
    this.changes = changes;
    this.gaps = gaps;
    read = new TreeMap<>(cursor);
  }

  /** Sets the present, which shows a gap if every cluster is behind. */
  Tail at(long timeMs) {
    nowMs = timeMs;
    return this;
  }

  /** From here, nothing that has yet to be given is missed. */
  Map<String, Long> cursor() {
    var cursor = new TreeMap<>(read);
    waiting
        .values()
        .forEach(
            line ->
                line.forEach(
                    (change, series) ->
                        cursor.merge(series.toString(), change.batch() - 1, Math::min)));
    return cursor;
  }

  /** Gives all that the archive has now, running the listener after each file. */
  void catchUp(Runnable afterFile) throws IOException {
    Erasures erasures = archive.erasures();
    List<Series> all = archive.series(className);
    Timeline whole = archive.timeline(all);
    var seen = new Timeline();
    var due = new ArrayList<Due>();
    for (Series series : all) {
      long fromMs = 0;
      boolean overlapped =
          all.stream()
              .anyMatch(
                  other ->
                      overlap(series.name(), other.name()) && other.lastBatch() > readOf(other));
      for (Series.Piece piece : series.pieces()) {
        if (piece.last() <= readOf(series)) {
          seen.add(series.name(), piece, archive.coverage(piece.item()));
        } else {
          long earliestMs = overlapped ? archive.earliestMs(piece.item()) : Long.MAX_VALUE;
          due.add(new Due(series, piece, fromMs, earliestMs));
        }
        fromMs = archive.coverage(piece.item()).throughMs();
      }
    }
    due.sort(Comparator.comparingLong(Due::fromMs));
    toldOpen.retainAll(whole.openGaps(nowMs));
    whole.openGaps(nowMs).stream().filter(toldOpen::add).forEach(gaps);
    while (!due.isEmpty()) {
      Due next = due.removeFirst();
      Series.Name name = next.series().name();
      long after = readOf(next.series());
      whole.of(name).gaps().stream()
          .filter(gap -> gap.batch() > after && gap.batch() <= next.piece().last())
          .forEach(gaps);
      BiPredicate<Change, Series.Name> isEarly = awaitsCluster(seen, whole).or(awaitsParts(due));
      archive
          .read(next.piece().item(), null, true)
          .where(change -> change.batch() > after && !erasures.hide(className, change))
          .forEach(change -> offer(name, change, isEarly));
      read.put(name.toString(), next.piece().last());
      seen.add(name, next.piece(), archive.coverage(next.piece().item()));
      release(awaitsCluster(seen, whole).or(awaitsParts(due)));
      afterFile.run();
    }
  }

  private long readOf(Series series) {
    return read.getOrDefault(series.name().toString(), 0L);
  }

  /** A cluster that is behind has been named as a gap, and is waited for only as far as it goes. */
  private static BiPredicate<Change, Series.Name> awaitsCluster(Timeline seen, Timeline whole) {
    var passed = new HashMap<String, Long>();
    Function<String, Long> passedIn =
        cluster ->
            whole.isBehind(cluster) && seen.throughMs(cluster) == whole.throughMs(cluster)
                ? Long.MAX_VALUE
                : seen.throughMs(cluster);
    Set<String> clusters = whole.clustersSince().keySet();
    return (change, _) -> {
      BiPredicate<String, Long> awaits =
          (cluster, timeMs) ->
              !cluster.isEmpty()
                  && !cluster.equals(change.cluster())
                  && timeMs >= passed.computeIfAbsent(cluster, passedIn);
      // A restore does not know where the changes that it undoes were made.
      return awaits.test(change.previousCluster(), change.previousMs())
          || (change.kind().equals(Change.RESTORE)
              && clusters.stream().anyMatch(cluster -> awaits.test(cluster, change.timeMs())));
    };
  }

  private static BiPredicate<Change, Series.Name> awaitsParts(List<Due> unread) {
    var earliestMs = new HashMap<Series.Name, Long>();
    unread.stream()
        .filter(file -> file.earliestMs() < Long.MAX_VALUE)
        .forEach(file -> earliestMs.merge(file.series().name(), file.earliestMs(), Math::min));
    return (change, series) ->
        earliestMs.entrySet().stream()
            .anyMatch(
                other ->
                    overlap(series, other.getKey())
                        && other.getValue() <= Math.max(change.previousMs(), change.timeMs()));
  }

  /** Whether two series may have had the same shard. */
  private static boolean overlap(Series.Name one, Series.Name other) {
    return one.cluster().equals(other.cluster()) && one.parts() != other.parts();
  }

  private void offer(Series.Name series, Change change, BiPredicate<Change, Series.Name> isEarly) {
    if (waiting.containsKey(change.id()) || isEarly.test(change, series)) {
      waiting
          .computeIfAbsent(change.id(), _ -> new TreeMap<>(Change.ORDER))
          .putIfAbsent(change, series);
    } else {
      changes.accept(change);
    }
  }

  private void release(BiPredicate<Change, Series.Name> isEarly) {
    for (NavigableMap<Change, Series.Name> line : waiting.values()) {
      while (!line.isEmpty() && !isEarly.test(line.firstKey(), line.firstEntry().getValue())) {
        changes.accept(line.pollFirstEntry().getKey());
      }
    }
    waiting.values().removeIf(Map::isEmpty);
  }
}
