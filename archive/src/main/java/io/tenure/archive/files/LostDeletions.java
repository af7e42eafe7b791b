package io.tenure.archive.files;

import io.tenure.archive.bucket.Bucket;
import io.tenure.core.record.Epochs;
import io.tenure.core.wire.FeedChange;
import io.tenure.core.wire.Stamp;
import io.tenure.protocol.Ids;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds the objects that a base lacks, though the archive has no deletion of them. After a gap, a
 * feed cannot give a tombstone that has been forgotten or handed over.
 */
public record LostDeletions(Archive archive, Base base, String className) {
  private static final int MOST_IN_A_FILE = 100_000;
  private static final String OWED = ",deletions-from-";

  /** Asks the group. */
  public interface Tombstones {
    /** The generation of a name's tombstone; zero if it has an object again, or no record. */
    long generationOf(String className, String id);
  }

  /** Before the base is sealed. The note stays until an archiver has stored them. */
  public void oweSince(long gapFromMs) throws IOException {
    archive.bucket.create(Base.folder(base.beganMs()) + className + OWED + gapFromMs, new byte[0]);
  }

  /** Adds those that any sealed base owes to the {@link LastStates}. */
  public static void addOwed(Archive archive, Tombstones tombstones) throws IOException {
    List<String> notes =
        archive.bucket.list(Base.FOLDER).stream()
            .map(Bucket.Item::name)
            .filter(name -> name.contains(OWED))
            .sorted()
            .toList();
    var failures = new ArrayList<IOException>();
    for (String note : notes) {
      try {
        add(archive, note, tombstones);
      } catch (IOException failure) {
        failures.add(failure); // Another note may not need that file.
      }
    }
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
  }

  private static void add(Archive archive, String note, Tombstones tombstones) throws IOException {
    var bases = new Bases(archive);
    // A later base stands in for one that lacks a file.
    Optional<Base> base =
        bases.firstWhole(
            bases.all().stream().dropWhile(each -> !note.startsWith(Base.folder(each.beganMs()))));
    if (base.isPresent()) {
      String[] classAndTime = note.substring(note.lastIndexOf('/') + 1).split(OWED, 2);
      if (base.get().runs().containsKey(classAndTime[0])) {
        new LostDeletions(archive, base.get(), classAndTime[0])
            .addSince(Long.parseLong(classAndTime[1]), tombstones);
      }
      archive.bucket.delete(note);
    }
  }

  /** A restore or a loss is not looked across. */
  private void addSince(long gapFromMs, Tombstones tombstones) throws IOException {
    var bases = new Bases(archive);
    List<Base> ofEra =
        bases.all().stream()
            .filter(each -> each.manifest().era() == base.manifest().era())
            .filter(each -> each.beganMs() < base.beganMs())
            .toList();
    Base earlier =
        bases
            .firstWhole(
                Stream.concat(
                    ofEra.reversed().stream().filter(each -> each.cutByMs() <= gapFromMs),
                    ofEra.stream()))
            .orElse(base);
    var lastStates = new LastStates(archive, className);
    List<Gap> span = List.of(new Gap("", gapFromMs, base.cutByMs(), 0));
    Changes known = knownSince(earlier);
    Changes present = Changes.merged(runs(base));
    List<Series> all = archive.series(className);
    var found = new ArrayList<Change>();
    Change there = present.next();
    for (Change row = known.next(); row != null; ) {
      Change next = known.next();
      while (there != null && there.id().compareTo(row.id()) < 0) {
        there = present.next();
      }
      if (!row.isOfSameObject(next) && !row.isOfSameObject(there) && !row.deleted()) {
        found.add(deletionOf(row, all, tombstones));
      }
      if (found.size() >= (next == null ? 1 : MOST_IN_A_FILE)) {
        lastStates.add(found, span);
        found.clear();
      }
      row = next;
    }
  }

  private Changes knownSince(Base earlier) throws IOException {
    List<Changes> sources = runs(earlier);
    for (Series series : archive.series(className)) {
      for (Series.Piece piece : series.after(earlier.batchOf(series))) {
        sources.add(
            archive
                .read(piece.item(), null, false)
                .where(change -> earlier.precedes(change) && isBeforeCut(change, earlier)));
      }
    }
    return Changes.merged(sources);
  }

  /** No clock decides it, since an object that was made after the cut would be told as deleted. */
  private boolean isBeforeCut(Change change, Base earlier) {
    return hasFeedOf(base, change) ? !base.precedes(change) : hasFeedOf(earlier, change);
  }

  private static boolean hasFeedOf(Base base, Change change) {
    Map<Long, Long> feeds = base.manifest().feeds();
    return feeds != null && feeds.containsKey(change.feed());
  }

  private List<Changes> runs(Base of) throws IOException {
    var sources = new ArrayList<Changes>();
    for (Bucket.Item run : new Bases(archive).runs(of, className)) {
      sources.add(archive.read(run, null, false));
    }
    return sources;
  }

  /**
   * It comes last in the last generation that is known. A name that is made again gets a later one.
   */
  private Change deletionOf(Change last, List<Series> all, Tombstones tombstones)
      throws IOException {
    FeedChange.Builder change = FeedChange.newBuilder().setId(last.id());
    change
        .getStampBuilder()
        .setCause(Stamp.Cause.DELETE)
        .getEntryBuilder()
        .setDeleted(true)
        .setTimeMs(base.cutByMs())
        .setGeneration(generationOf(last, all, tombstones))
        .setSequence(Long.MAX_VALUE);
    return Change.of(change.build(), last.cluster(), List.of(), LastStates.BATCH);
  }

  /**
   * A base of 0.4.0 has none. Only a restore, which begins an era, brings back an id that was
   * minted here.
   */
  private long generationOf(Change last, List<Series> all, Tombstones tombstones)
      throws IOException {
    long generation = last.isInBase() ? last.serial() : last.generation();
    if (generation != 0) {
      return generation;
    }
    if (Ids.isMintedAnywhere(last.id()) && last.id().startsWith("~" + archive.group() + "-")) {
      return Epochs.generationOfEra(base.manifest().era() + 1) - 1;
    }
    for (Series series : all) {
      for (Series.Piece piece : series.pieces()) {
        Changes own = archive.read(piece.item(), last.id(), false);
        for (Change row = own.next(); row != null; row = own.next()) {
          if (row.batch() <= base.batchOf(series)) {
            generation = Math.max(generation, row.generation());
          }
        }
      }
    }
    // Its changes have expired, and a reader may still know their order.
    return generation != 0 ? generation : tombstones.generationOf(className, last.id());
  }
}
