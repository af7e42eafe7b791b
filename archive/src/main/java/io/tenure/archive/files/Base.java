package io.tenure.archive.files;

import io.tenure.cli.data.BackupFolder;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A backup of the classes with history, from which moments are built. Its objects lie in Parquet
 * files, and this is written last.
 *
 * @param beganMs before its cut
 * @param batches for each series, one that came before the cut
 * @param classCount how many classes the group had, with history or not
 * @param runs how many files each class has
 * @param owing the clusters that had left, whose last changes may yet come; null from 0.4.0
 */
public record Base(
    long beganMs,
    BackupFolder.Manifest manifest,
    Map<String, Long> batches,
    int classCount,
    Map<String, Integer> runs,
    @Nullable Set<String> owing) {
  static final String FOLDER = "bases/";
  static final String FILE = "base.json";

  static String folder(long beganMs) {
    return FOLDER + beganMs + "/";
  }

  public long cutByMs() {
    return Instant.parse(manifest.taken()).toEpochMilli();
  }

  public long batchOf(Series series) {
    return batches.getOrDefault(series.name().toString(), 0L);
  }

  /**
   * Only a feed that ended before the cut or began after it has no position. If its cluster may
   * have both kinds, the seat tells which, or in older files a clock.
   */
  public boolean precedes(Change change) {
    Map<Long, Long> feeds = manifest.feeds();
    Long atCut = feeds == null ? null : feeds.get(change.feed());
    if (atCut != null) {
      return change.serial() > atCut;
    }
    Integer seats = manifest.seats();
    boolean hadLeft = owing != null && owing.contains(change.cluster()) && !has(change.cluster());
    if (seats != null && change.seat() != 0 && (hadLeft || change.seat() > seats)) {
      return change.seat() > seats;
    }
    return change.timeMs() > beganMs
        || (owing != null && !owing.contains(change.cluster()) && !has(change.cluster()));
  }

  public boolean has(String cluster) {
    return manifest.parts().stream().anyMatch(part -> part.cluster().equals(cluster));
  }
}
