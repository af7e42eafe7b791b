package io.tenure.archive.files;

import io.tenure.archive.bucket.Bucket;
import io.tenure.cli.data.BackupFolder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The objects that have been erased, each an empty file that is named by a keyed hash. */
public final class Erasures {
  private static final String FOLDER = "erased/";
  private static final Pattern FILE =
      Pattern.compile(FOLDER + "([0-9a-f]+)-(\\d{1,18})-(\\d{1,18})");

  /** Its changes up to a generation are erased, and it is in the bases that began by a time. */
  private record Erasure(long generation, long timeMs) {}

  private final long archive;
  private final Map<String, Erasure> byHash = new HashMap<>();

  Erasures(Bucket bucket, long archive) throws IOException {
    this.archive = archive;
    for (Bucket.Item item : bucket.list(FOLDER)) {
      Matcher at = FILE.matcher(item.name());
      if (at.matches()) {
        byHash.merge(
            at.group(1),
            new Erasure(Long.parseLong(at.group(2)), Long.parseLong(at.group(3))),
            BinaryOperator.maxBy(Comparator.comparingLong(Erasure::generation)));
      }
    }
  }

  static void add(Bucket bucket, long archive, String className, String id, long generation)
      throws IOException {
    bucket.create(
        FOLDER + hash(archive, className, id) + "-" + generation + "-" + System.currentTimeMillis(),
        new byte[0]);
  }

  /** Whether the object was erased at that time or later. */
  public boolean has(String className, String id, long sinceMs) {
    Erasure erasure = byHash.get(hash(archive, className, id));
    return erasure != null && erasure.timeMs() >= sinceMs;
  }

  /** The erasure itself stays, so that consumers hear of it. */
  public boolean hide(String className, Change change) {
    Erasure erasure = byHash.isEmpty() ? null : byHash.get(hash(archive, className, change.id()));
    return erasure != null
        && !change.kind().equals(Change.ERASE)
        && (change.isInBase()
            ? change.timeMs() <= erasure.timeMs()
            : change.generation() <= erasure.generation());
  }

  boolean areSameAs(Erasures others) {
    return byHash.equals(others.byHash);
  }

  private static String hash(long archive, String className, String id) {
    return BackupFolder.sum(
        (archive + "/" + className + "/" + id).getBytes(StandardCharsets.UTF_8));
  }
}
