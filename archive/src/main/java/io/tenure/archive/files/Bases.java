package io.tenure.archive.files;

import io.tenure.archive.bucket.Bucket;
import io.tenure.host.json.Json;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The bases of an archive. Each class of one is in sorted runs, which a reader merges. */
public record Bases(Archive archive) {
  private static final Pattern RUN = Pattern.compile("(.*/\\d+)\\.(\\d{1,9})\\.parquet");

  /** Oldest first. */
  public List<Base> all() throws IOException {
    var bases = new ArrayList<Base>();
    for (Bucket.Item item : sealed()) {
      bases.add(read(item));
    }
    return bases;
  }

  public @Nullable Base latest() throws IOException {
    List<Bucket.Item> sealed = sealed();
    return sealed.isEmpty() ? null : read(sealed.getLast());
  }

  private List<Bucket.Item> sealed() throws IOException {
    return archive.bucket.list(Base.FOLDER).stream()
        .filter(item -> item.name().endsWith("/" + Base.FILE))
        .sorted(Comparator.comparing(Bucket.Item::name))
        .toList();
  }

  private Base read(Bucket.Item item) throws IOException {
    byte[] json = archive.bucket.read(item);
    Checksums.check(item.name(), json);
    return Archive.json(item.name(), json, Base.class);
  }

  public void addRun(long beganMs, String className, int run, List<Change> objects)
      throws IOException {
    new Upkeep(archive)
        .createWithoutErased(
            className,
            revision -> Base.folder(beganMs) + className + "/" + run + "." + revision + ".parquet",
            0,
            () -> Changes.sorted(objects),
            Coverage.NOTHING);
  }

  public void seal(Base base) throws IOException {
    archive.bucket.create(
        Base.folder(base.beganMs()) + Base.FILE, Checksums.addToJson(Json.write(base)));
  }

  /** For one that will not be sealed. */
  public void discard(long beganMs) throws IOException {
    for (Bucket.Item item : archive.bucket.list(Base.folder(beganMs))) {
      archive.bucket.delete(item.name());
    }
  }

  /** The latest revision of each. */
  public List<Bucket.Item> runs(Base base, String className) throws IOException {
    String folder = Base.folder(base.beganMs()) + className + "/";
    var latest = new HashMap<String, Bucket.Item>();
    for (Bucket.Item item : archive.bucket.list(folder)) {
      Matcher at = RUN.matcher(item.name());
      if (at.matches()) {
        latest.merge(
            at.group(1), item, BinaryOperator.maxBy(Comparator.comparingInt(Upkeep::revision)));
      }
    }
    if (latest.size() != base.runs().getOrDefault(className, 0)) {
      throw new NoSuchFileException(folder, null, "the base lacks a file");
    }
    return List.copyOf(latest.values());
  }

  /** False if a file of it has been deleted. */
  public boolean isWhole(Base base) throws IOException {
    try {
      for (String className : base.runs().keySet()) {
        runs(base, className);
      }
      return true;
    } catch (NoSuchFileException lacking) {
      return false;
    }
  }

  /** The first of these that is whole. */
  public Optional<Base> firstWhole(Stream<Base> some) throws IOException {
    for (Base base : some.toList()) {
      if (isWhole(base)) {
        return Optional.of(base);
      }
    }
    return Optional.empty();
  }

  /** Those that began before a time, and unfinished ones, unless they are the latest. */
  public void expire(long beforeMs) throws IOException {
    List<String> sealed =
        sealed().stream().map(item -> item.name().replace(Base.FILE, "")).toList();
    for (Bucket.Item item : archive.bucket.list(Base.FOLDER)) {
      String name = item.name();
      if (!sealed.isEmpty()
          && name.compareTo(sealed.getLast()) < 0
          && (name.compareTo(Base.folder(beforeMs)) < 0
              || sealed.stream().noneMatch(name::startsWith))) {
        archive.bucket.delete(name);
      }
    }
  }
}
