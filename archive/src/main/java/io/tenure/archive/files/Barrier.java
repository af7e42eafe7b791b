package io.tenure.archive.files;

import java.util.Map;

/**
 * Orders series with no clock. Its archiver listed the archive, and then drained every feed. So the
 * series has, but for gaps, every change that came before one in a listed batch.
 *
 * @param beganMs when the draining began, by the archiver's clock
 * @param era the cluster's by then; negative if it was not known
 * @param batches by series, the last that was listed
 */
public record Barrier(long beganMs, int era, Map<String, Long> batches) {
  boolean includes(String series, long batch) {
    return batches.getOrDefault(series, 0L) >= batch;
  }

  boolean isLaterThan(Barrier other) {
    return batches.entrySet().stream()
        .anyMatch(each -> !other.includes(each.getKey(), each.getValue()));
  }
}
