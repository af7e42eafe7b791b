package io.tenure.archive.files;

import io.tenure.archive.bucket.Bucket;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * The changes that a base found to be their objects' last, and that were made during a gap. A feed
 * gives those again only if the object has not left its shard.
 */
public record LastStates(Archive archive, String className) {
  /** They came in no batch, and give way to the same change from one. */
  public static final long BATCH = Long.MAX_VALUE;

  private static final long CLOCK_ERROR_MS = Duration.ofDays(1).toMillis();

  /** A cluster's folder has no comma in its name. */
  private String folder() {
    return "changes/" + className + "/,last/";
  }

  public void add(List<Change> changes, List<Gap> gaps) throws IOException {
    String name = folder() + UUID.randomUUID();
    new Upkeep(archive)
        .createWithoutErased(
            className,
            revision -> name + "." + revision + ".parquet",
            0,
            () -> Changes.sorted(changes),
            Coverage.ofGaps(gaps, new Barrier(0, -1, archive.lastBatches(className))));
  }

  /** Whether a series has every change that came before those in the file. */
  public static boolean isCaughtUp(Coverage series, Coverage file) {
    if (series.barrier() == null || file.barrier() == null) {
      return file.gaps().stream().allMatch(gap -> gap.throughMs() <= series.coveredMs());
    }
    return series.barrier().isLaterThan(file.barrier());
  }

  public List<Bucket.Item> files() throws IOException {
    return archive.bucket.list(folder());
  }

  /** The same for every revision of a file. */
  public String idOf(Bucket.Item file) {
    return file.name().substring(folder().length()).split("\\.", 2)[0];
  }

  /** Gives those of some files that no series has, nor a later change of their object. */
  public void missingFrom(List<Series> all, List<Bucket.Item> files, Consumer<Change> each)
      throws IOException {
    var sources = new ArrayList<Changes>();
    long fromMs = Long.MAX_VALUE;
    for (Bucket.Item file : files) {
      sources.add(archive.read(file, null, true));
      for (Gap gap : archive.coverage(file).gaps()) {
        fromMs = Math.min(fromMs, gap.fromMs());
      }
    }
    for (Series series : all) {
      for (Series.Piece piece : series.pieces()) {
        if (archive.coverage(piece.item()).storedMs() >= fromMs - CLOCK_ERROR_MS) {
          sources.add(archive.read(piece.item(), null, false));
        }
      }
    }
    Changes merged = Changes.merged(sources);
    boolean wasDeleted = false;
    for (Change row = merged.next(); row != null; ) {
      Change next = merged.next();
      if (row.batch() == BATCH && !row.isOfSameObject(next) && !(wasDeleted && row.deleted())) {
        each.accept(row);
      }
      wasDeleted = row.deleted() && row.isOfSameObject(next);
      row = next;
    }
  }

  public void expire(long beforeMs) throws IOException {
    for (Bucket.Item file : files()) {
      if (file.madeMs() < beforeMs) {
        archive.bucket.delete(file.name());
      }
    }
  }
}
