package io.tenure.archive.files;

import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a file's footer says of the time that it covers. Times are by the hosts' clocks.
 *
 * @param storedMs when its last batch was stored, by the archiver's
 * @param throughMs the highest that {@link #coveredMs} has been. Readers of 0.4.1 need it never to
 *     fall
 * @param ended the cluster is retired, and has no more to give
 * @param clustersSince for each cluster that was joined meanwhile, a time before it was seen to be
 * @param classCountsSince the same for each number of classes
 * @param seats of each cluster that has ever joined. Files of 0.4.0 lack this and what follows
 * @param runs by its first batch, a random number for each run of an archiver. An archive that is
 *     put back uses batches again, but in another run
 * @param positions by feed, the last serial that it and the files before it have
 * @param setBackMs how far the hosts' clocks have been set back since {@code throughMs}. Files from
 *     before 0.5.0 lack this and what follows
 * @param barrier the latest that holds
 */
public record Coverage(
    long storedMs,
    long throughMs,
    boolean ended,
    int era,
    List<String> joined,
    List<Gap> gaps,
    Map<String, Long> clustersSince,
    Map<Integer, Long> classCountsSince,
    Map<String, Seat> seats,
    Map<Long, Long> runs,
    Map<Long, Long> positions,
    @Nullable Long setBackMs,
    @Nullable Barrier barrier,
    List<Skew> skews) {
  public static final Coverage NOTHING = ofGaps(List.of(), null);

  /**
   * A cluster's latest seat. It gets another each time that it joins.
   *
   * @param batch the file's last in whose time the cluster was joined; zero if none
   */
  public record Seat(int number, long batch) {
    private Seat or(Seat other) {
      return new Seat(Math.max(number, other.number), Math.max(batch, other.batch));
    }
  }

  public Coverage {
    seats = Objects.requireNonNullElse(seats, Map.of());
    runs = Objects.requireNonNullElse(runs, Map.of());
    positions = Objects.requireNonNullElse(positions, Map.of());
    skews = Objects.requireNonNullElse(skews, List.of());
  }

  /** It and the files before it have every earlier change, but for gaps. */
  public long coveredMs() {
    return throughMs - Objects.requireNonNullElse(setBackMs, 0L);
  }

  /** When its archiver last caught up. No host's clock decides that, unless the file is old. */
  long freshMs() {
    return barrier == null ? throughMs : barrier.beganMs();
  }

  /** It and the files before it have every change from before this era, but for gaps. */
  public int drainedEra() {
    return barrier == null ? era : barrier.era();
  }

  public boolean hasBarrierPast(String series, long batch) {
    return barrier != null && barrier.includes(series, batch);
  }

  /**
   * Whether it and the files before it have all that came before a change of that batch and time.
   */
  public boolean hasAllBefore(String series, long batch, long timeMs) {
    return barrier == null ? throughMs > timeMs : barrier.includes(series, batch);
  }

  public static Map<Long, Long> newRun(long firstBatch) {
    return Map.of(firstBatch, new SecureRandom().nextLong(1, 1L << 53));
  }

  static Coverage ofGaps(List<Gap> gaps, @Nullable Barrier barrier) {
    return new Coverage(
        0, 0, false, -1, List.of(), gaps, Map.of(), Map.of(), Map.of(), Map.of(), Map.of(), null,
        barrier, List.of());
  }

  /** Positions are most of a footer, and only a series' last file is asked for them. */
  Coverage withoutPositions() {
    return new Coverage(
        storedMs,
        throughMs,
        ended,
        era,
        joined,
        gaps,
        clustersSince,
        classCountsSince,
        seats,
        runs,
        Map.of(),
        setBackMs,
        barrier,
        skews);
  }

  Coverage then(Coverage later) {
    return new Coverage(
        later.storedMs,
        later.throughMs,
        later.ended,
        later.era,
        later.joined,
        Stream.concat(gaps.stream(), later.gaps.stream()).toList(),
        union(clustersSince, later.clustersSince, Math::min),
        union(classCountsSince, later.classCountsSince, Math::min),
        union(seats, later.seats, Seat::or),
        union(runs, later.runs, (_, run) -> run),
        later.positions.isEmpty() ? positions : later.positions,
        later.setBackMs,
        later.barrier,
        Skew.concat(skews, later.skews));
  }

  private static <K, V> Map<K, V> union(Map<K, V> some, Map<K, V> more, BinaryOperator<V> ofBoth) {
    var all = new HashMap<>(some);
    more.forEach((key, value) -> all.merge(key, value, ofBoth));
    return all;
  }
}
