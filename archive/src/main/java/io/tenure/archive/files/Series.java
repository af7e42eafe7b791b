package io.tenure.archive.files;

import io.tenure.archive.bucket.Bucket;
import io.tenure.cli.HostClient;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The files of one class, cluster and part, as one listing found them. Each has a range of batches.
 * One that is merged or rewritten gets a new name, and the files that it covers then count no more.
 */
public record Series(Name name, List<Piece> pieces, List<Piece> covered) {
  private static final Pattern FILE =
      Pattern.compile(
          "changes/([^/]+)/([^/]+)/(\\d{1,6})-of-(\\d{1,6})/(\\d{12})-(\\d{12})\\.(\\d{1,9})\\.parquet");

  /** Parts count from 1. */
  public record Name(String className, String cluster, int part, int parts) {
    String file(long first, long last, int revision) {
      return String.format(
          Locale.ROOT, "changes/%s/%012d-%012d.%d.parquet", this, first, last, revision);
    }

    @Override
    public String toString() {
      return className + "/" + HostClient.encode(cluster) + "/" + part + "-of-" + parts;
    }
  }

  /** One file. */
  public record Piece(Bucket.Item item, long first, long last, int revision) {}

  static List<Series> among(List<Bucket.Item> items) {
    var byName = new TreeMap<Name, List<Piece>>(Comparator.comparing(Name::toString));
    for (Bucket.Item item : items) {
      Matcher at = FILE.matcher(item.name());
      if (at.matches()) {
        var name =
            new Name(
                at.group(1),
                URLDecoder.decode(at.group(2), StandardCharsets.UTF_8),
                Integer.parseInt(at.group(3)),
                Integer.parseInt(at.group(4)));
        byName
            .computeIfAbsent(name, _ -> new ArrayList<>())
            .add(
                new Piece(
                    item,
                    Long.parseLong(at.group(5)),
                    Long.parseLong(at.group(6)),
                    Integer.parseInt(at.group(7))));
      }
    }
    return byName.entrySet().stream().map(each -> of(each.getKey(), each.getValue())).toList();
  }

  private static Series of(Name name, List<Piece> all) {
    all.sort(
        Comparator.comparingLong(Piece::first)
            .thenComparing(
                Comparator.comparingLong(Piece::last)
                    .thenComparingInt(Piece::revision)
                    .reversed()));
    var series = new Series(name, new ArrayList<>(), new ArrayList<>());
    all.forEach(
        piece -> (piece.last() > series.lastBatch() ? series.pieces : series.covered).add(piece));
    return series;
  }

  /** Zero if there is none. */
  public long lastBatch() {
    return pieces.isEmpty() ? 0 : pieces.getLast().last();
  }

  /** Names each batch that follows missing ones, unless those have expired. */
  Stream<String> holes() {
    return IntStream.range(1, pieces.size())
        .filter(at -> pieces.get(at).first() > pieces.get(at - 1).last() + 1)
        .mapToObj(at -> name + "/" + pieces.get(at).first());
  }

  /** As it was when that batch was its last. */
  public Series through(long batch) {
    return new Series(
        name, pieces.stream().filter(piece -> piece.last() <= batch).toList(), List.of());
  }

  public List<Piece> after(long batch) {
    return pieces.stream().filter(piece -> piece.last() > batch).toList();
  }
}
