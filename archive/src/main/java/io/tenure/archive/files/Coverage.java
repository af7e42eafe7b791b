package io.tenure.archive.files;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What a file's footer says of the time that it covers. Times are by the hosts' clocks.
 *
 * @param storedMs when its last batch was stored, by the archiver's
 * @param throughMs it and the files before it have every earlier change, but for gaps
 * @param ended the cluster is retired, and has no more to give
 * @param clustersSince for each cluster that was joined meanwhile, a time before it was seen to be
 * @param classCountsSince the same for each number of classes
 */
public record Coverage(
    long storedMs,
    long throughMs,
    boolean ended,
    int era,
    List<String> joined,
    List<Gap> gaps,
    Map<String, Long> clustersSince,
    Map<Integer, Long> classCountsSince) {
  public static final Coverage NOTHING =
      new Coverage(0, 0, false, -1, List.of(), List.of(), Map.of(), Map.of());

  Coverage then(Coverage later) {
    return new Coverage(
        later.storedMs,
        later.throughMs,
        later.ended,
        later.era,
        later.joined,
        Stream.concat(gaps.stream(), later.gaps.stream()).toList(),
        earliest(clustersSince, later.clustersSince),
        earliest(classCountsSince, later.classCountsSince));
  }

  private static <K> Map<K, Long> earliest(Map<K, Long> some, Map<K, Long> more) {
    var all = new HashMap<>(some);
    more.forEach((key, timeMs) -> all.merge(key, timeMs, Math::min));
    return all;
  }
}
