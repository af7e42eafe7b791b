package io.tenure.archive.files;

import static java.util.Objects.requireNonNull;

import io.tenure.archive.bucket.Bucket;
import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.cli.data.Visit;
import io.tenure.cli.data.Workers;
import io.tenure.host.json.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** One group's history, in a bucket. Any number of threads and processes may use it at once. */
public final class Archive {
  private static final String LABEL = "label/archive.json";
  private static final int FORMAT = 1;
  private static final int MOST_LISTINGS = 5;
  private static final int MOST_FOOTERS = 100_000;
  private static final int READS_AT_ONCE = 16;

  final Bucket bucket;
  private final Label label;
  private final Map<Bucket.Item, Coverage> footers = new ConcurrentHashMap<>();
  final Scrubs scrubs;

  /** The id is random. Hosts give their changes to one archive only. */
  private record Label(int format, String group, long id) {}

  /** Work on files that a listing has shown. */
  public interface Reading<T> {
    T get() throws IOException;
  }

  static {
    System.setProperty("org.slf4j.simpleLogger.log.org.apache", "error");
  }

  private Archive(String place, Bucket bucket) throws IOException {
    this.bucket = bucket;
    scrubs = new Scrubs(bucket, this::erasures);
    Bucket.Item item =
        bucket.list("label/").stream()
            .filter(each -> each.name().equals(LABEL))
            .findAny()
            .orElseThrow(
                () ->
                    CommandFailure.badInput(
                        place + " is not an archive; `tenure archive` makes one"));
    label = json(item.name(), bucket.read(item), Label.class);
    if (label.format() != FORMAT) {
      throw CommandFailure.badInput(place + " was made by a later release; use that one");
    }
  }

  public static Archive open(String place) throws IOException {
    return new Archive(place, Bucket.at(place));
  }

  public static Archive openOrMake(String place, String group) throws IOException {
    Bucket bucket = Bucket.at(place);
    if (bucket.list("label/").isEmpty()) {
      bucket.create(
          LABEL, Json.write(new Label(FORMAT, group, new SecureRandom().nextLong(1, 1L << 53))));
    }
    var archive = new Archive(place, bucket);
    archive.requireGroup(group);
    // Otherwise two archivers could each replace the other's changes.
    if (bucket.create(LABEL, Json.write(archive.label))) {
      throw CommandFailure.refused(
          place + " ignores If-None-Match; use a store with conditional writes");
    }
    return archive;
  }

  public void requireGroup(@Nullable String group) {
    if (!label.group().equals(group)) {
      throw CommandFailure.badInput(
          "the archive is of group %s, and the host of %s; name another of either"
              .formatted(label.group(), group));
    }
  }

  public String group() {
    return label.group();
  }

  public long id() {
    return label.id();
  }

  /** Begins again if a file is merged into another meanwhile. */
  public static <T> T steadily(Reading<T> reading) throws IOException {
    for (int listings = 1; ; listings++) {
      try {
        return reading.get();
      } catch (NoSuchFileException merged) {
        if (listings == MOST_LISTINGS) {
          throw merged;
        }
      }
    }
  }

  public List<Series> series(String className) throws IOException {
    // A listing may show a new file and miss the one that was made before it.
    for (Set<String> holes = Set.of(); ; ) {
      List<Series> all = Series.among(bucket.list("changes/" + HostClient.encode(className) + "/"));
      Set<String> found = all.stream().flatMap(Series::holes).collect(Collectors.toSet());
      if (holes.containsAll(found)) {
        return all;
      }
      holes = found;
    }
  }

  /** By series of the class. */
  public Map<String, Long> lastBatches(String className) throws IOException {
    return series(className).stream()
        .collect(Collectors.toMap(each -> each.name().toString(), Series::lastBatch));
  }

  public Series series(Series.Name name) throws IOException {
    return Series.among(bucket.list("changes/" + name + "/")).stream()
        .findAny()
        .orElse(new Series(name, List.of(), List.of()));
  }

  /**
   * False if another archiver has stored that batch. Its name is free again once it has been merged
   * or rewritten, and a file that is made there counts for nothing.
   */
  public boolean append(Series.Name name, long batch, List<Change> changes, Coverage coverage)
      throws IOException {
    String file = name.file(batch, batch, 0);
    // Changes that were pulled before a pause may have been erased during it.
    Erasures erasures = scrubs.erasures();
    if (!create(
        file,
        Changes.sorted(changes).where(change -> !erasures.hide(name.className(), change)),
        coverage)) {
      return false;
    }
    Series series = series(name);
    Predicate<Series.Piece> isOurs = piece -> piece.item().name().equals(file);
    if (series.covered().stream().anyMatch(isOurs)) {
      bucket.delete(file);
    }
    if (!erasures.equals(scrubs.erasures())) {
      for (Series.Piece ours : series.pieces().stream().filter(isOurs).toList()) {
        new Upkeep(this).rewrite(name.className(), ours.item());
      }
    }
    return series.lastBatch() == batch && isOurs.test(series.pieces().getLast());
  }

  boolean create(String file, Changes changes, Coverage coverage) throws IOException {
    return ParquetOut.create(bucket, file, changes, Json.TOLERANT.writeValueAsString(coverage));
  }

  public Coverage coverage(Bucket.Item item) throws IOException {
    Coverage known = footers.get(item);
    return known != null ? known : footer(item).withoutPositions();
  }

  /** By feed, the last serial that a series names. An archiver of 0.4.0 may have gone on since. */
  public Map<Long, Long> positions(Series series) throws IOException {
    for (Series.Piece piece : series.pieces().reversed()) {
      if (!coverage(piece.item()).runs().isEmpty()) {
        return footer(piece.item()).positions();
      }
    }
    return Map.of();
  }

  Coverage footer(Bucket.Item item) throws IOException {
    return noteFooter(item, new ParquetIn(bucket, item, null, false));
  }

  private Coverage noteFooter(Bucket.Item item, ParquetIn file) throws IOException {
    if (footers.size() > MOST_FOOTERS) {
      footers.clear();
    }
    Coverage coverage =
        json(item.name(), file.note().getBytes(StandardCharsets.UTF_8), Coverage.class);
    footers.put(item, coverage.withoutPositions());
    return coverage;
  }

  /** The least time that a change in the file has. */
  public long earliestMs(Bucket.Item item) throws IOException {
    return new ParquetIn(bucket, item, null, false).earliestMs();
  }

  /** A file with a damaged footer counts as missing, so that only its own readers fail. */
  public Timeline timeline(List<Series> all) throws IOException {
    var timeline = new Timeline();
    for (Series series : all) {
      for (Series.Piece piece : series.pieces()) {
        try {
          timeline.add(series.name(), piece, coverage(piece.item()));
        } catch (DamagedFile skipped) {
          // The next file shows the gap.
        }
      }
    }
    return timeline;
  }

  /** With what has been erased. */
  public Changes read(Bucket.Item item, @Nullable String onlyId, boolean bodies)
      throws IOException {
    var file = new ParquetIn(bucket, item, onlyId, bodies);
    if (!footers.containsKey(item)) {
      noteFooter(item, file);
    }
    return file;
  }

  /** One object's changes in order, and the gaps in which it may have had others. */
  public record Past(List<Change> changes, List<Gap> gaps) {}

  public Past past(String className, String id, long sinceMs, long untilMs, boolean bodies)
      throws IOException {
    Erasures erasures = erasures();
    Predicate<Change> wanted =
        change ->
            change.timeMs() >= sinceMs
                && change.timeMs() <= untilMs
                && !erasures.hide(className, change);
    return steadily(
        () -> {
          List<Series> all = series(className);
          var found = new ConcurrentSkipListSet<>(Change.ORDER);
          var workers = new Workers(READS_AT_ONCE);
          try {
            Stream.concat(
                    all.stream()
                        .flatMap(series -> series.pieces().stream())
                        .map(Series.Piece::item),
                    new LastStates(this, className).files().stream())
                .forEach(item -> workers.run(() -> collect(item, id, bodies, wanted, found)));
            workers.finish();
          } catch (UncheckedIOException failed) {
            throw requireNonNull(failed.getCause());
          }
          return new Past(
              List.copyOf(found),
              timeline(all).gaps(System.currentTimeMillis()).stream()
                  .filter(gap -> gap.throughMs() >= sinceMs && gap.fromMs() <= untilMs)
                  .toList());
        });
  }

  private void collect(
      Bucket.Item item, String id, boolean bodies, Predicate<Change> wanted, Set<Change> into) {
    try {
      read(item, id, bodies).where(wanted).forEach(into::add);
    } catch (IOException failed) {
      throw new UncheckedIOException(failed);
    }
  }

  public Erasures erasures() throws IOException {
    return new Erasures(bucket, id(), group());
  }

  public void noteErased(String className, String objectId, Visit.Reach reach) throws IOException {
    Erasures.add(bucket, id(), className, objectId, reach);
  }

  static <T> T json(String file, byte[] bytes, Class<T> type) throws IOException {
    try {
      return Json.bind(Json.TOLERANT, bytes, type);
    } catch (JacksonException damage) {
      throw new IOException(file + " is damaged: " + Json.explain(damage), damage);
    }
  }
}
