package io.tenure.archive.files;

import java.time.Instant;

/**
 * Changes that a cluster made between these times may be missing.
 *
 * @param batch of the file that tells of it
 */
public record Gap(String cluster, long fromMs, long throughMs, long batch) {
  /** The end of one that goes on. The changes may yet come. */
  public static final long OPEN = Long.MAX_VALUE;

  public boolean contains(long timeMs) {
    return fromMs <= timeMs && timeMs <= throughMs;
  }

  public String describe() {
    return "changes in %s may be missing%s%s"
        .formatted(
            cluster,
            fromMs == 0 ? "" : " from " + Instant.ofEpochMilli(fromMs),
            throughMs == OPEN
                ? ", as no archiver has had all of its shards since, or history is off"
                : " until " + Instant.ofEpochMilli(throughMs));
  }
}
