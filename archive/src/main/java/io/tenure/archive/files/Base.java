package io.tenure.archive.files;

import io.tenure.cli.data.BackupFolder;
import java.time.Instant;
import java.util.Map;

/**
 * A backup of the classes with history, from which moments are built. Its objects lie in Parquet
 * files, and this is written last.
 *
 * @param beganMs before its cut
 * @param batches for each series, one that came before the cut
 * @param classCount how many classes the group had, with history or not
 * @param runs how many files each class has
 */
public record Base(
    long beganMs,
    BackupFolder.Manifest manifest,
    Map<String, Long> batches,
    int classCount,
    Map<String, Integer> runs) {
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

  /** Only a feed that ended before the cut or began after it has no position. */
  public boolean precedes(Change change) {
    Map<Long, Long> feeds = manifest.feeds();
    Long atCut = feeds == null ? null : feeds.get(change.feed());
    return atCut == null ? change.timeMs() > beganMs : change.serial() > atCut;
  }
}
