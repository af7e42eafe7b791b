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

/**
 * Finds the minted objects that a base lacks, though the archive has no deletion of them. Hosts
 * soon forget such a tombstone, so a feed cannot give it after a gap.
 */
public record LostDeletions(Archive archive, Base base, String className) {
  private static final int MOST_IN_A_FILE = 100_000;

  /** Adds them to the {@link LastStates}. A restore or a loss is not looked across. */
  public void addSince(long gapFromMs) throws IOException {
    List<Base> ofEra =
        new Bases(archive)
            .all().stream().filter(each -> each.manifest().era() == base.manifest().era()).toList();
    Base earlier =
        ofEra.reversed().stream()
            .filter(each -> each.cutByMs() <= gapFromMs)
            .findFirst()
            .orElse(ofEra.getFirst());
    var lastStates = new LastStates(archive, className);
    List<Gap> span = List.of(new Gap("", gapFromMs, base.cutByMs(), 0));
    Changes known = knownSince(earlier);
    Changes present = Changes.merged(runs(base));
    var found = new ArrayList<Change>();
    Change there = present.next();
    for (Change row = known.next(); row != null; ) {
      Change next = known.next();
      while (there != null && there.id().compareTo(row.id()) < 0) {
        there = present.next();
      }
      if (!row.isOfSameObject(next)
          && !row.isOfSameObject(there)
          && !row.deleted()
          && isMinted(row.id())) {
        found.add(deletionOf(row));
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

  private boolean isMinted(String id) {
    return Ids.minted(Long.parseLong(archive.group(), Character.MAX_RADIX), id).isPresent();
  }

  /** It comes last in its era, since only a restore makes that id again. */
  private Change deletionOf(Change last) {
    FeedChange.Builder change = FeedChange.newBuilder().setId(last.id());
    change
        .getStampBuilder()
        .setCause(Stamp.Cause.DELETE)
        .getEntryBuilder()
        .setDeleted(true)
        .setTimeMs(base.cutByMs())
        .setGeneration(Epochs.generationOfEra(base.manifest().era() + 1) - 1);
    return Change.of(change.build(), last.cluster(), List.of(), LastStates.BATCH);
  }
}
