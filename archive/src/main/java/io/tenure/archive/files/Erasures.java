package io.tenure.archive.files;

import io.tenure.archive.bucket.Bucket;
import io.tenure.cli.data.BackupFolder;
import io.tenure.cli.data.Erased;
import io.tenure.cli.data.Visit;
import io.tenure.core.backup.Restores;
import io.tenure.core.record.Epochs;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The objects that have been erased, each a file that is named by a keyed hash, and holds its
 * CLASS/ID.
 */
public final class Erasures implements Erased {
  static final String FOLDER = "erased/";
  private static final Pattern FILE =
      Pattern.compile(FOLDER + "([0-9a-f]+)-(\\d{1,18})-(\\d{1,18})-(\\d{1,18})");

  /** How far the erasure of a minted id reaches if it found no object. */
  public static final long EVERY_GENERATION = Epochs.generationOf(Long.MAX_VALUE);

  /** What is listed of such an id if it can never be minted again. It hides no change. */
  public static final Visit.Reach GONE = new Visit.Reach(0, 0);

  /** The same if it may yet be minted. No copy of an object can be from before that erasure. */
  public static final Visit.Reach UNMINTED = new Visit.Reach(0, 1);

  /** For {@code tenure restore}. */
  public static final class Provider implements Reader {
    @Override
    public Erased at(String place) throws IOException {
      return Archive.open(place).erasures();
    }
  }

  /** All of one name's erasures. Its changes up to a generation are erased. */
  private record Erasure(long generation, long timeMs, long mark) {
    static Erasure of(Matcher file) {
      return new Erasure(
          Long.parseLong(file.group(2)),
          Long.parseLong(file.group(3)),
          Long.parseLong(file.group(4)));
    }

    boolean covers(Change change) {
      if (!change.isInBase()) {
        // A minted id that was gone already gets no row for its erasure, so its deletion stays.
        boolean wasGone = generation == EVERY_GENERATION;
        return wasGone ? !change.deleted() : change.generation() <= generation;
      }
      // A base of 0.4.0 has only its time to go by.
      return change.serial() == 0 ? change.timeMs() <= timeMs : change.serial() <= generation;
    }

    Erasure and(Erasure other) {
      return new Erasure(
          Math.max(generation, other.generation),
          Math.max(timeMs, other.timeMs),
          Math.max(mark, other.mark));
    }
  }

  private final Bucket bucket;
  private final long archive;
  private final String group;
  private final Map<String, Erasure> byHash = new HashMap<>();

  Erasures(Bucket bucket, long archive, String group) throws IOException {
    this.bucket = bucket;
    this.group = group;
    this.archive = archive;
    for (Bucket.Item item : bucket.list(FOLDER)) {
      Matcher at = FILE.matcher(item.name());
      if (at.matches()) {
        byHash.merge(at.group(1), Erasure.of(at), Erasure::and);
      }
    }
  }

  static void add(Bucket bucket, long archive, String className, String id, Visit.Reach reach)
      throws IOException {
    bucket.create(
        FOLDER
            + hash(archive, className, id)
            + "-"
            + reach.generation()
            + "-"
            + System.currentTimeMillis()
            + "-"
            + reach.mark(),
        (className + "/" + id).getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public long archive() {
    return archive;
  }

  @Override
  public String group() {
    return group;
  }

  @Override
  public List<Restores.Erasure> named() throws IOException {
    var all = new ArrayList<Restores.Erasure>();
    for (Bucket.Item item : bucket.list(FOLDER)) {
      Matcher at = FILE.matcher(item.name());
      if (at.matches() && item.bytes() > 0) {
        String[] name = new String(bucket.read(item), StandardCharsets.UTF_8).split("/", 2);
        if (name.length < 2 || !hash(archive, name[0], name[1]).equals(at.group(1))) {
          throw new DamagedFile(item.name(), "it does not hold the name that it is of");
        }
        Erasure erasure = Erasure.of(at);
        if (UNMINTED.equals(new Visit.Reach(erasure.generation(), erasure.mark()))) {
          continue;
        }
        // With generation zero it found a minted id gone, and an older copy may be from before
        // that.
        long generation = erasure.generation() == 0 ? EVERY_GENERATION : erasure.generation();
        all.add(
            new Restores.Erasure(name[0], name[1], Epochs.eraOf(generation), erasure.mark() + 1));
      }
    }
    return all;
  }

  @Override
  public Fate fateOf(String className, String id, long mark, long askedMs, long takenMs) {
    Erasure erasure = find(className, id);
    if (erasure == null) {
      return Fate.KEPT;
    }
    if (mark > erasure.mark()) {
      return takenMs > erasure.timeMs() ? Fate.KEPT : Fate.UNSURE;
    }
    // An erasure that found nothing leaves no mark on an id that is minted after it.
    long savedMs = erasure.generation() == 0 ? takenMs : Math.min(askedMs, takenMs);
    return savedMs <= erasure.timeMs() ? Fate.ERASED : Fate.UNSURE;
  }

  /** Whether any object of that name was erased. */
  public boolean has(String className, String id) {
    return find(className, id) != null;
  }

  /** The erasure itself stays, so that consumers hear of it. */
  public boolean hide(String className, Change change) {
    Erasure erasure = find(className, change.id());
    return erasure != null && !change.kind().equals(Change.ERASE) && erasure.covers(change);
  }

  private @Nullable Erasure find(String className, String id) {
    return byHash.isEmpty() ? null : byHash.get(hash(archive, className, id));
  }

  boolean areSameAs(Erasures others) {
    return byHash.equals(others.byHash);
  }

  private static String hash(long archive, String className, String id) {
    return BackupFolder.sum(
        (archive + "/" + className + "/" + id).getBytes(StandardCharsets.UTF_8));
  }
}
