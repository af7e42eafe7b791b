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
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Follows one class. A cluster's files have each object's changes in order, so only the first
 * change after a move can be early. That waits until the cluster which it left has been read far
 * enough.
 */
final class Tail {
  private final Archive archive;
  private final String className;
  private final Consumer<Change> changes;
  private final Consumer<Gap> gaps;

  /** By series, the last batch that has been read. */
  private final Map<String, Long> read;

  private final Map<String, NavigableMap<Change, String>> waiting = new HashMap<>();
  private final Set<Gap> toldOpen = new HashSet<>();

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

  /** From here, nothing that has yet to be given is missed. */
  Map<String, Long> cursor() {
    var cursor = new TreeMap<>(read);
    waiting
        .values()
        .forEach(
            line ->
                line.forEach(
                    (change, series) -> cursor.merge(series, change.batch() - 1, Math::min)));
    return cursor;
  }

  /** Gives all that the archive has now, running the listener after each file. */
  void catchUp(Runnable afterFile) throws IOException {
    record Due(Series series, Series.Piece piece, long fromMs) {}
    Erasures erasures = archive.erasures();
    List<Series> all = archive.series(className);
    Timeline whole = archive.timeline(all);
    var seen = new Timeline();
    var due = new ArrayList<Due>();
    for (Series series : all) {
      long fromMs = 0;
      for (Series.Piece piece : series.pieces()) {
        if (piece.last() <= readOf(series)) {
          seen.add(series.name(), piece, archive.coverage(piece.item()));
        } else {
          due.add(new Due(series, piece, fromMs));
        }
        fromMs = archive.coverage(piece.item()).throughMs();
      }
    }
    due.sort(Comparator.comparingLong(Due::fromMs));
    toldOpen.retainAll(whole.openGaps());
    whole.openGaps().stream().filter(toldOpen::add).forEach(gaps);
    for (Due next : due) {
      Series.Name name = next.series().name();
      long after = readOf(next.series());
      whole.of(name).gaps().stream()
          .filter(gap -> gap.batch() > after && gap.batch() <= next.piece().last())
          .forEach(gaps);
      Predicate<Change> isEarly = isEarly(seen, whole);
      archive
          .read(next.piece().item(), null, true)
          .where(change -> change.batch() > after && !erasures.hide(className, change))
          .forEach(change -> offer(name, change, isEarly));
      read.put(name.toString(), next.piece().last());
      seen.add(name, next.piece(), archive.coverage(next.piece().item()));
      release(isEarly(seen, whole));
      afterFile.run();
    }
  }

  private long readOf(Series series) {
    return read.getOrDefault(series.name().toString(), 0L);
  }

  /** A cluster that is behind has been named as a gap, and is waited for only as far as it goes. */
  private static Predicate<Change> isEarly(Timeline seen, Timeline whole) {
    var passed = new HashMap<String, Long>();
    Function<String, Long> passedIn =
        cluster ->
            whole.isBehind(cluster) && seen.throughMs(cluster) == whole.throughMs(cluster)
                ? Long.MAX_VALUE
                : seen.throughMs(cluster);
    return change ->
        !change.previousCluster().isEmpty()
            && !change.previousCluster().equals(change.cluster())
            && change.previousMs() >= passed.computeIfAbsent(change.previousCluster(), passedIn);
  }

  private void offer(Series.Name series, Change change, Predicate<Change> isEarly) {
    if (waiting.containsKey(change.id()) || isEarly.test(change)) {
      waiting
          .computeIfAbsent(change.id(), _ -> new TreeMap<>(Change.ORDER))
          .putIfAbsent(change, series.toString());
    } else {
      changes.accept(change);
    }
  }

  private void release(Predicate<Change> isEarly) {
    for (NavigableMap<Change, String> line : waiting.values()) {
      while (!line.isEmpty() && !isEarly.test(line.firstKey())) {
        changes.accept(line.pollFirstEntry().getKey());
      }
    }
    waiting.values().removeIf(Map::isEmpty);
  }
}
