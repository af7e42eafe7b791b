package io.tenure.archive.files;

import io.tenure.archive.bucket.Bucket;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Merges, expires and rewrites files. None goes before the one that replaces it is durable. */
public record Upkeep(Archive archive) {
  /**
   * So a look-up reads a few dozen files of a series, and a change is written four times at most.
   */
  private static final int FAN_IN = 32;

  /** At the usual interval, about 18 hours. A file expires as a whole. */
  private static final long WIDEST = FAN_IN * FAN_IN * FAN_IN;

  /** S3 takes 5 GB in one request. */
  private static final long LARGEST_BYTES = 4L << 30;

  /** Those that follow the feed need then not read a merged file for its last batches. */
  private static final int LEFT_UNMERGED = 8;

  /** Merged files stay so long for those who are reading them. */
  private static final long GRACE_MS = Duration.ofMinutes(10).toMillis();

  private static final Pattern REVISION = Pattern.compile("\\.(\\d{1,9})\\.parquet$");

  /** Keeps the latest file, which says where the series goes on. */
  public void tend(Series.Name name, long keepFromMs) throws IOException {
    for (long width = FAN_IN; width <= WIDEST; width *= FAN_IN) {
      Series series = archive.series(name);
      var groups = new TreeMap<Long, List<Series.Piece>>();
      for (Series.Piece piece : series.pieces()) {
        groups
            .computeIfAbsent(Math.ceilDiv(piece.last(), width) * width, _ -> new ArrayList<>())
            .add(piece);
      }
      for (List<Series.Piece> group :
          groups.headMap(series.lastBatch() - LEFT_UNMERGED, true).values()) {
        merge(name, group);
      }
    }
    Series series = archive.series(name);
    for (Series.Piece piece : series.covered()) {
      if (series.pieces().stream()
          .anyMatch(
              cover ->
                  cover.last() >= piece.last()
                      && cover.first() <= piece.first()
                      && cover.item().madeMs() < System.currentTimeMillis() - GRACE_MS)) {
        archive.bucket.delete(piece.item().name());
      }
    }
    for (Series.Piece piece : series.pieces()) {
      if (piece.last() == series.lastBatch()
          || archive.coverage(piece.item()).storedMs() >= keepFromMs) {
        break;
      }
      for (Series.Piece under : series.covered()) {
        if (under.last() <= piece.last()) {
          archive.bucket.delete(under.item().name());
        }
      }
      archive.bucket.delete(piece.item().name());
    }
  }

  private void merge(Series.Name name, List<Series.Piece> group) throws IOException {
    long first = group.getFirst().first();
    long last = group.getLast().last();
    // A file that is missing must go on showing as a gap.
    boolean whole =
        group.stream().mapToLong(piece -> piece.last() - piece.first() + 1).sum()
            == last - first + 1;
    if (group.size() == 1
        || !whole
        || group.stream().mapToLong(piece -> piece.item().bytes()).sum() > LARGEST_BYTES) {
      return;
    }
    Coverage coverage = Coverage.NOTHING;
    for (Series.Piece piece : group) {
      coverage = coverage.then(archive.coverage(piece.item()));
    }
    Archive.Reading<Changes> all =
        () -> {
          var sources = new ArrayList<Changes>();
          for (Series.Piece piece : group) {
            sources.add(archive.read(piece.item(), null, true));
          }
          return Changes.merged(sources);
        };
    createWithoutErased(
        name.className(), revision -> name.file(first, last, revision), 0, all, coverage);
  }

  /** An erasure that comes meanwhile may not see the new file, so that is then made again. */
  void createWithoutErased(
      String className,
      IntFunction<String> names,
      int revision,
      Archive.Reading<Changes> changes,
      Coverage coverage)
      throws IOException {
    Erasures erasures = archive.erasures();
    String name = names.apply(revision);
    archive.create(
        name, changes.get().where(change -> !erasures.hide(className, change)), coverage);
    if (!erasures.areSameAs(archive.erasures())) {
      for (Bucket.Item item : archive.bucket.list(name.substring(0, name.lastIndexOf('/') + 1))) {
        if (item.name().equals(name)) {
          rewrite(className, item);
        }
      }
    }
  }

  void rewrite(String className, Bucket.Item item) throws IOException {
    createWithoutErased(
        className,
        revision -> REVISION.matcher(item.name()).replaceFirst("." + revision + ".parquet"),
        revision(item) + 1,
        () -> archive.read(item, null, true),
        archive.footer(item));
    archive.bucket.delete(item.name());
  }

  static int revision(Bucket.Item item) {
    Matcher at = REVISION.matcher(item.name());
    return at.find() ? Integer.parseInt(at.group(1)) : -1;
  }

  /** Rewrites the files that have erased changes of these objects, until it finds none. */
  public void scrub(String className, List<String> ids) throws IOException {
    archive.scrubs.announce();
    boolean found = true;
    while (found) {
      found = Archive.steadily(() -> scrubOnce(className, ids));
    }
    for (Bucket.Item left : archive.bucket.list(Bucket.PARTIAL)) {
      archive.bucket.delete(left.name());
    }
    archive.bucket.sync();
  }

  /** Whether any file has a row of the object. */
  public boolean knows(String className, String id) throws IOException {
    return Archive.steadily(
        () -> {
          for (Bucket.Item item : filesOf(className)) {
            if (archive.read(item, id, false).next() != null) {
              return true;
            }
          }
          return false;
        });
  }

  List<Bucket.Item> filesOf(String className) throws IOException {
    var items = new ArrayList<>(archive.bucket.list("changes/" + className + "/"));
    archive.bucket.list(Base.FOLDER).stream()
        .filter(item -> item.name().matches("bases/\\d+/" + Pattern.quote(className) + "/.*"))
        .forEach(items::add);
    items.removeIf(item -> revision(item) < 0);
    return items;
  }

  private boolean scrubOnce(String className, List<String> ids) throws IOException {
    Erasures erasures = archive.erasures();
    boolean found = false;
    for (Bucket.Item item : filesOf(className)) {
      for (String id : ids) {
        if (archive.read(item, id, false).where(change -> erasures.hide(className, change)).next()
            != null) {
          rewrite(className, item);
          found = true;
          break;
        }
      }
    }
    return found;
  }
}
