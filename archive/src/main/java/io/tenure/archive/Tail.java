package io.tenure.archive;

import io.tenure.archive.bucket.Bucket;
import io.tenure.archive.files.Archive;
import io.tenure.archive.files.Change;
import io.tenure.archive.files.Erasures;
import io.tenure.archive.files.Gap;
import io.tenure.archive.files.LastStates;
import io.tenure.archive.files.Series;
import io.tenure.archive.files.Timeline;
import io.tenure.core.record.Epochs;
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
import java.util.TreeSet;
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

  /** By series, the run that stored that batch. */
  private final Map<String, Long> runs;

  private final Set<String> lastStatesRead;
  private List<Series> all = List.of();
  private Timeline whole = new Timeline();

  private final Map<String, NavigableMap<Change, Series.Name>> waiting = new HashMap<>();
  private final Set<Gap> toldOpen = new HashSet<>();
  private long nowMs;

  /**
   * A file that has yet to be read.
   *
   * @param earliestMs of its changes; the greatest number unless other parts have files due too
   * @param backdated by id, its first change that is dated before {@code fromMs}, as after a clock
   *     was set back. No time tells that these are still to come
   */
  private record Due(
      Series series,
      Series.Piece piece,
      long fromMs,
      long earliestMs,
      Map<String, Change> backdated) {}

  /** How far a reader has come. One of 0.4.0 has only batches. */
  record Position(Map<String, Long> batches, Map<String, Long> runs, Set<String> lastStates) {
    static final Position START = new Position(Map.of(), Map.of(), Set.of());
  }

  Tail(
      Archive archive,
      String className,
      Position cursor,
      Consumer<Change> changes,
      Consumer<Gap> gaps) {
    this.archive = archive;
    this.className = className;
    this.changes = changes;
    this.gaps = gaps;
    read = new TreeMap<>(cursor.batches());
    runs = new TreeMap<>(cursor.runs());
    lastStatesRead = new TreeSet<>(cursor.lastStates());
  }

  /** Sets the present, which shows a gap if every cluster is behind. */
  Tail at(long timeMs) {
    nowMs = timeMs;
    return this;
  }

  /** From here, nothing that has yet to be given is missed. */
  Position cursor() {
    var cursor = new TreeMap<>(read);
    waiting
        .values()
        .forEach(
            line ->
                line.forEach(
                    (change, series) ->
                        cursor.merge(series.toString(), change.batch() - 1, Math::min)));
    return new Position(cursor, runsAt(cursor), new TreeSet<>(lastStatesRead));
  }

  private Map<String, Long> runsAt(Map<String, Long> batches) {
    var found = new TreeMap<>(runs);
    for (Series series : all) {
      String name = series.name().toString();
      found.put(name, whole.runOf(series.name(), batches.getOrDefault(name, 0L)));
    }
    return found;
  }

  /** Goes back if batches that have been read are others now, as when the archive was put back. */
  private void list() throws IOException {
    runs.putAll(runsAt(read));
    List<Series> listed = archive.series(className);
    whole = archive.timeline(listed);
    all = listed;
    for (Series series : all) {
      Long run = runs.get(series.name().toString());
      if (run != null) {
        read.put(series.name().toString(), whole.sharedWith(series.name(), readOf(series), run));
      }
    }
  }

  /** Gives all that the archive has now, running the listener after each file. */
  void catchUp(Runnable afterFile) throws IOException {
    Erasures erasures = archive.erasures();
    list();
    Timeline seen = archive.timeline(all.stream().map(each -> each.through(readOf(each))).toList());
    var due = new ArrayList<Due>();
    for (Series series : all) {
      long fromMs = seen.of(series.name()).throughMs();
      boolean overlapped =
          all.stream()
              .anyMatch(
                  other ->
                      overlap(series.name(), other.name()) && other.lastBatch() > readOf(other));
      for (Series.Piece piece : series.after(readOf(series))) {
        long earliestMs = overlapped ? archive.earliestMs(piece.item()) : Long.MAX_VALUE;
        due.add(new Due(series, piece, fromMs, earliestMs, backdated(series, piece, fromMs)));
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
      BiPredicate<Change, Series.Name> isEarly = isEarly(seen, due);
      archive
          .read(next.piece().item(), null, true)
          .where(change -> change.batch() > after && !erasures.hide(className, change))
          .forEach(change -> offer(name, change, isEarly));
      read.put(name.toString(), next.piece().last());
      seen.add(name, next.piece(), archive.coverage(next.piece().item()));
      release(isEarly(seen, due));
      afterFile.run();
    }
    giveLastStates(erasures, afterFile);
  }

  private Map<String, Change> backdated(Series series, Series.Piece piece, long fromMs)
      throws IOException {
    if (all.stream().allMatch(other -> other.name().cluster().equals(series.name().cluster()))
        || archive.earliestMs(piece.item()) >= fromMs) {
      return Map.of();
    }
    long after = readOf(series);
    var firsts = new HashMap<String, Change>();
    archive
        .read(piece.item(), null, false)
        .where(change -> change.batch() > after && change.timeMs() < fromMs)
        .forEach(change -> firsts.putIfAbsent(change.id(), change));
    return firsts;
  }

  /** Each file waits until the changes from before its gaps' ends have been given. */
  private void giveLastStates(Erasures erasures, Runnable afterFile) throws IOException {
    var lastStates = new LastStates(archive, className);
    List<Bucket.Item> files = lastStates.files();
    lastStatesRead.retainAll(files.stream().map(lastStates::idOf).toList());
    long reachedMs =
        whole.clustersSince().keySet().stream()
            .filter(cluster -> !whole.isBehind(cluster))
            .mapToLong(whole::throughMs)
            .min()
            .orElse(0);
    var due = new ArrayList<Bucket.Item>();
    for (Bucket.Item file : files) {
      if (!lastStatesRead.contains(lastStates.idOf(file))
          && archive.coverage(file).gaps().stream().allMatch(gap -> gap.throughMs() <= reachedMs)) {
        due.add(file);
      }
    }
    if (!due.isEmpty()) {
      lastStates.missingFrom(
          all,
          due,
          change -> {
            if (!erasures.hide(className, change)) {
              changes.accept(change);
            }
          });
      due.forEach(file -> lastStatesRead.add(lastStates.idOf(file)));
      afterFile.run();
    }
  }

  private long readOf(Series series) {
    return read.getOrDefault(series.name().toString(), 0L);
  }

  private BiPredicate<Change, Series.Name> isEarly(Timeline seen, List<Due> unread) {
    return awaitsCluster(seen, unread).or(awaitsParts(unread)).or(awaitsBackdated(unread));
  }

  /**
   * One that has ended, or is behind and so named as a gap, is waited for only as far as it goes.
   */
  private BiPredicate<Change, Series.Name> awaitsCluster(Timeline seen, List<Due> unread) {
    // New parts may have been read further than the old ones that they went on from.
    var unreadFromMs = new HashMap<String, Long>();
    unread.forEach(
        file -> unreadFromMs.merge(file.series().name().cluster(), file.fromMs(), Math::min));
    var passed = new HashMap<String, Long>();
    Function<String, Long> passedIn =
        cluster ->
            (whole.isBehind(cluster) || whole.throughMs(cluster) == Long.MAX_VALUE)
                    && seen.storedThroughMs(cluster) == whole.storedThroughMs(cluster)
                ? Long.MAX_VALUE
                : seen.storedThroughMs(cluster);
    var eras = new HashMap<String, Integer>();
    whole.clustersSince().keySet().forEach(cluster -> eras.put(cluster, seen.era(cluster)));
    List<Gap> closedGaps = whole.closedGaps();
    return (change, _) -> {
      BiPredicate<String, Long> awaits =
          (cluster, timeMs) ->
              !cluster.isEmpty()
                  && !cluster.equals(change.cluster())
                  && timeMs
                      >= Math.min(
                          passed.computeIfAbsent(cluster, passedIn),
                          unreadFromMs.getOrDefault(cluster, Long.MAX_VALUE));
      return awaits.test(change.previousCluster(), change.previousMs())
          || (followsGap(change, closedGaps)
              && eras.keySet().stream()
                  .anyMatch(cluster -> awaits.test(cluster, change.previousMs())))
          || eras.entrySet().stream()
              .anyMatch(
                  era ->
                      mayFollowAny(change, era.getValue())
                          && awaits.test(era.getKey(), change.timeMs()));
    };
  }

  /** The change that told of a move may be among those that are missing. */
  private static boolean followsGap(Change change, List<Gap> gaps) {
    return gaps.stream()
        .anyMatch(
            gap ->
                gap.cluster().equals(change.previousCluster())
                    && gap.contains(change.previousMs()));
  }

  /**
   * A restore does not know where the changes that it undoes were made. Nor does a change after a
   * loss, which begins an era: the one before it may have had others after it.
   */
  private static boolean mayFollowAny(Change change, int eraRead) {
    return change.kind().equals(Change.RESTORE)
        || change.generation() >= Epochs.generationOfEra(Math.max(0, eraRead) + 1);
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

  private static BiPredicate<Change, Series.Name> awaitsBackdated(List<Due> unread) {
    List<Due> files = unread.stream().filter(file -> !file.backdated().isEmpty()).toList();
    return (change, series) ->
        files.stream()
            .filter(file -> !file.series().name().equals(series))
            .map(file -> file.backdated().get(change.id()))
            .anyMatch(other -> other != null && Change.ORDER.compare(other, change) < 0);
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
