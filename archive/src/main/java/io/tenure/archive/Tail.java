package io.tenure.archive;

import io.tenure.archive.bucket.Bucket;
import io.tenure.archive.files.Archive;
import io.tenure.archive.files.Change;
import io.tenure.archive.files.Coverage;
import io.tenure.archive.files.DamagedFile;
import io.tenure.archive.files.Erasures;
import io.tenure.archive.files.Gap;
import io.tenure.archive.files.LastStates;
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
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Follows one class. It holds a change back while {@link Precedence} calls it early, and the
 * object's later changes behind it.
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

  /** By the last file of each series, the positions that it has reached. */
  private Map<Bucket.Item, Map<Long, Long>> positions = Map.of();

  /**
   * A file that has yet to be read.
   *
   * @param fromMs about when it begins. Reading by that only keeps few changes waiting
   * @param earliestMs the least stamp in it
   */
  private record Due(Series series, Series.Piece piece, long fromMs, long earliestMs) {}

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
    boolean lastStateWaits =
        waiting.values().stream()
            .flatMap(line -> line.keySet().stream())
            .anyMatch(change -> change.batch() == LastStates.BATCH);
    return new Position(
        cursor, runsAt(cursor), lastStateWaits ? Set.of() : new TreeSet<>(lastStatesRead));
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
      long fromMs = seen.of(series.name()).coveredMs();
      for (Series.Piece piece : series.after(readOf(series))) {
        long earliestMs = all.size() > 1 ? archive.earliestMs(piece.item()) : 0;
        due.add(new Due(series, piece, fromMs, earliestMs));
        fromMs = Math.max(fromMs, archive.coverage(piece.item()).coveredMs());
      }
    }
    due.sort(Comparator.comparingLong(Due::fromMs));
    toldOpen.retainAll(whole.openGaps(nowMs));
    whole.openGaps(nowMs).stream().filter(toldOpen::add).forEach(gaps);
    Set<String> awaited = awaitedClusters();
    Map<Long, Long> stored = storedPositions();
    Supplier<Precedence> precedence =
        () -> new Precedence(whole, awaited, stored, unread(seen, due));
    release(precedence.get());
    while (!due.isEmpty()) {
      Due next = due.removeFirst();
      Series.Name name = next.series().name();
      long after = readOf(next.series());
      whole.of(name).gaps().stream()
          .filter(gap -> gap.batch() > after && gap.batch() <= next.piece().last())
          .forEach(gaps);
      Precedence order = precedence.get();
      archive
          .read(next.piece().item(), null, true)
          .where(change -> change.batch() > after && !erasures.hide(className, change))
          .forEach(change -> offer(name, change, order));
      read.put(name.toString(), next.piece().last());
      seen.add(name, next.piece(), archive.coverage(next.piece().item()));
      release(precedence.get());
      afterFile.run();
    }
    giveLastStates(erasures, awaited, afterFile);
  }

  /**
   * Those that have not ended. One that is behind is named as a gap, and is given up only if this
   * reader's clock agrees, since another archiver's may just be ahead.
   */
  private Set<String> awaitedClusters() {
    var awaited = new HashSet<>(whole.clustersSince().keySet());
    awaited.removeIf(
        cluster ->
            whole.throughMs(cluster) == Long.MAX_VALUE
                || (whole.isBehind(cluster)
                    && (nowMs == 0 || whole.freshMs(cluster) < nowMs - Timeline.BEHIND_MS)));
    return awaited;
  }

  /** By feed, the last serial that some series has. */
  private Map<Long, Long> storedPositions() throws IOException {
    var latest = new HashMap<Bucket.Item, Map<Long, Long>>();
    var stored = new HashMap<Long, Long>();
    for (Series series : all) {
      Bucket.Item last = series.pieces().getLast().item();
      try {
        Map<Long, Long> known = positions.get(last);
        Map<Long, Long> reached = known != null ? known : archive.positions(series);
        latest.put(last, reached);
        reached.forEach((feed, serial) -> stored.merge(feed, serial, Math::max));
      } catch (DamagedFile skipped) {
        // The series' next file has them too.
      }
    }
    positions = latest;
    return stored;
  }

  private static List<Precedence.Unread> unread(Timeline seen, List<Due> due) {
    var earliestMs = new HashMap<Series.Name, Long>();
    due.forEach(file -> earliestMs.merge(file.series().name(), file.earliestMs(), Math::min));
    return earliestMs.entrySet().stream()
        .map(each -> new Precedence.Unread(each.getKey(), seen.of(each.getKey()), each.getValue()))
        .toList();
  }

  /** Each file waits until the changes from before it have been read. */
  private void giveLastStates(Erasures erasures, Set<String> awaited, Runnable afterFile)
      throws IOException {
    var lastStates = new LastStates(archive, className);
    List<Bucket.Item> files = lastStates.files();
    lastStatesRead.retainAll(files.stream().map(lastStates::idOf).toList());
    var due = new ArrayList<Bucket.Item>();
    for (Bucket.Item file : files) {
      if (!lastStatesRead.contains(lastStates.idOf(file))
          && areCaughtUp(awaited, archive.coverage(file))) {
        due.add(file);
      }
    }
    if (!due.isEmpty()) {
      lastStates.missingFrom(
          all,
          due,
          change -> {
            if (!erasures.hide(className, change)) {
              giveInTurn(change);
            }
          });
      due.forEach(file -> lastStatesRead.add(lastStates.idOf(file)));
      afterFile.run();
    }
  }

  private boolean areCaughtUp(Set<String> clusters, Coverage lastStates) {
    Predicate<Coverage> isCaughtUp = series -> LastStates.isCaughtUp(series, lastStates);
    return clusters.stream()
        .map(whole::wholeSets)
        .allMatch(sets -> sets.stream().anyMatch(parts -> parts.stream().allMatch(isCaughtUp)));
  }

  private void giveInTurn(Change lastState) {
    NavigableMap<Change, Series.Name> line = waiting.get(lastState.id());
    if (line == null) {
      changes.accept(lastState);
    } else {
      line.putIfAbsent(lastState, line.firstEntry().getValue());
    }
  }

  private long readOf(Series series) {
    return read.getOrDefault(series.name().toString(), 0L);
  }

  private void offer(Series.Name series, Change change, Precedence order) {
    if (waiting.containsKey(change.id()) || order.isEarly(change, series)) {
      waiting
          .computeIfAbsent(change.id(), _ -> new TreeMap<>(Change.ORDER))
          .putIfAbsent(change, series);
    } else {
      changes.accept(change);
    }
  }

  private void release(Precedence order) {
    for (NavigableMap<Change, Series.Name> line : waiting.values()) {
      while (!line.isEmpty() && !order.isEarly(line.firstKey(), line.firstEntry().getValue())) {
        changes.accept(line.pollFirstEntry().getKey());
      }
    }
    waiting.values().removeIf(Map::isEmpty);
  }
}
