package io.tenure.archive.files;

import io.tenure.archive.bucket.Bucket;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Tells archivers that an erasure has begun to rewrite files, and so may miss their next. The list
 * of erasures is too long to read for each batch.
 */
final class Scrubs {
  private static final String FOLDER = "scrubs/";

  private final Bucket bucket;
  private final Archive.Reading<Erasures> list;
  private volatile @Nullable Known known;

  private record Known(Set<Bucket.Item> marks, Erasures erasures) {}

  Scrubs(Bucket bucket, Archive.Reading<Erasures> list) {
    this.bucket = bucket;
    this.list = list;
  }

  void announce() throws IOException {
    List<Bucket.Item> earlier = bucket.list(FOLDER);
    bucket.create(FOLDER + UUID.randomUUID(), new byte[0]);
    for (Bucket.Item mark : earlier) {
      bucket.delete(mark.name());
    }
  }

  /** At least those that have been announced. It is the same object until there is another. */
  Erasures erasures() throws IOException {
    Set<Bucket.Item> marks = Set.copyOf(bucket.list(FOLDER));
    Known last = known;
    if (last == null || !last.marks().equals(marks)) {
      last = new Known(marks, list.get());
      known = last;
    }
    return last.erasures();
  }
}
