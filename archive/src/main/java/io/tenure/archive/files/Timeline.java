package io.tenure.archive.files;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** How much of one class's past an archive has, going by its files' footers. */
public final class Timeline {
  /** A cluster that is further behind the others is no longer waited for. */
  public static final long BEHIND_MS = 30_000;

  private final Map<Series.Name, Coverage> bySeries = new HashMap<>();
  private final Map<Series.Name, Long> lastBatches = new HashMap<>();

  /** By cluster: its latest seat, and the highest that an end in a file of 0.4.0 can be of. */
  private final Map<String, Integer> lastSeats = new HashMap<>();

  private final Map<String, Integer> earlySeats = new HashMap<>();

  /** For each series, in order. Batches that are skipped have expired or were lost: a gap. */
  public void add(Series.Name name, Series.Piece piece, Coverage coverage) {
    Coverage before = of(name);
    if (piece.first() > lastBatches.getOrDefault(name, 0L) + 1) {
      var gap =
          new Gap(name.cluster(), before.coveredMs(), coverage.coveredMs(), piece.first() - 1);
      before = before.then(Coverage.ofGaps(List.of(gap), null));
    }
    bySeries.put(name, before.then(coverage));
    lastBatches.put(name, piece.last());
    coverage
        .seats()
        .forEach(
            (cluster, seat) -> {
              lastSeats.merge(cluster, seat.number(), Math::max);
              earlySeats.merge(cluster, seat.number() - Long.signum(seat.batch()), Math::min);
            });
  }

  /** The run that stored a batch; zero for one of 0.4.0. */
  public long runOf(Series.Name name, long batch) {
    Map.Entry<Long, Long> run = new TreeMap<>(of(name).runs()).floorEntry(batch);
    return run == null ? 0 : run.getValue();
  }

  /** The last batch that is still as it was for one who read up to that batch of that run. */
  public long sharedWith(Series.Name name, long batch, long run) {
    return Stream.concat(
            Stream.of(batch), of(name).runs().keySet().stream().map(first -> first - 1))
        .filter(last -> last <= batch && runOf(name, last) == run)
        .reduce(0L, Math::max);
  }

  public Set<Series.Name> names() {
    return Collections.unmodifiableSet(bySeries.keySet());
  }

  public Coverage of(Series.Name name) {
    return bySeries.getOrDefault(name, Coverage.NOTHING);
  }

  /** For each cluster that was ever joined, a time before it was seen to be. */
  public Map<String, Long> clustersSince() {
    return all().clustersSince();
  }

  public int classCountAt(long timeMs) {
    return all().classCountsSince().entrySet().stream()
        .filter(each -> each.getValue() < timeMs)
        .mapToInt(Map.Entry::getKey)
        .max()
        .orElse(0);
  }

  /** Every change that the cluster made before this is there, but for gaps. */
  public long throughMs(String cluster) {
    return unlessEnded(cluster, Coverage::coveredMs);
  }

  /** When its archivers last caught up. */
  public long freshMs(String cluster) {
    return unlessEnded(cluster, Coverage::freshMs);
  }

  private long unlessEnded(String cluster, ToLongFunction<Coverage> timeMs) {
    boolean retired = !latest().joined().contains(cluster);
    boolean ended =
        retired
            && wholeSets(cluster).stream()
                .anyMatch(parts -> parts.stream().allMatch(each -> endsLastSeat(cluster, each)));
    return ended ? Long.MAX_VALUE : timeMs.applyAsLong(reached(cluster, timeMs));
  }

  /** As {@link #throughMs}, whether or not the cluster has ended. */
  public long storedThroughMs(String cluster) {
    return reached(cluster, Coverage::coveredMs).coveredMs();
  }

  /** Negative if it has nothing of the cluster. */
  public int era(String cluster) {
    return reached(cluster, Coverage::coveredMs).era();
  }

  private boolean endsLastSeat(String cluster, Coverage coverage) {
    Coverage.Seat seat = coverage.seats().get(cluster);
    if (seat == null && coverage.clustersSince().containsKey(cluster) && hadOneSeat(cluster)) {
      return coverage.ended();
    }
    int ended = seat == null ? earlySeats.getOrDefault(cluster, 0) : seat.number();
    return coverage.ended() && ended == lastSeats.getOrDefault(cluster, 0);
  }

  /** That is known if every earlier seat is another cluster's latest. */
  private boolean hadOneSeat(String cluster) {
    int last = lastSeats.getOrDefault(cluster, 0);
    return lastSeats.values().stream().filter(number -> number < last).count() == last - 1;
  }

  /** What a series goes on from: its own files, or those of other parts if they reach further. */
  public Coverage startOf(Series.Name name) {
    Coverage others = reached(name.cluster(), Coverage::coveredMs);
    return others.coveredMs() > of(name).coveredMs() ? others : of(name);
  }

  /** The hindmost series in the foremost whole set of parts. */
  private Coverage reached(String cluster, ToLongFunction<Coverage> timeMs) {
    Comparator<Coverage> order = Comparator.comparingLong(timeMs);
    return wholeSets(cluster).stream()
        .map(parts -> Collections.min(parts, order))
        .max(order)
        .orElse(Coverage.NOTHING);
  }

  /** For each number of parts into which the cluster has been split, unless a part has no file. */
  public List<List<Coverage>> wholeSets(String cluster) {
    var byParts = new HashMap<Integer, List<Coverage>>();
    bySeries.forEach(
        (name, coverage) -> {
          if (name.cluster().equals(cluster)) {
            byParts.computeIfAbsent(name.parts(), _ -> new ArrayList<>()).add(coverage);
          }
        });
    byParts.entrySet().removeIf(each -> each.getValue().size() != each.getKey());
    return List.copyOf(byParts.values());
  }

  public boolean isBehind(String cluster) {
    return freshMs(cluster) < latest().freshMs() - BEHIND_MS;
  }

  /** For the clusters that are behind the others, or the present. */
  public List<Gap> openGaps(long nowMs) {
    return clustersSince().keySet().stream()
        .filter(cluster -> isBehind(cluster) || freshMs(cluster) < nowMs - BEHIND_MS)
        .sorted()
        .map(cluster -> new Gap(cluster, throughMs(cluster), Gap.OPEN, 0))
        .toList();
  }

  public List<Gap> closedGaps() {
    return all().gaps();
  }

  public List<Gap> gaps(long nowMs) {
    return Stream.concat(closedGaps().stream(), openGaps(nowMs).stream())
        .sorted(Comparator.comparingLong(Gap::throughMs))
        .toList();
  }

  private Coverage all() {
    return bySeries.values().stream().reduce(Coverage.NOTHING, Coverage::then);
  }

  Coverage latest() {
    return bySeries.values().stream()
        .max(Comparator.comparingLong(Coverage::freshMs))
        .orElse(Coverage.NOTHING);
  }
}
