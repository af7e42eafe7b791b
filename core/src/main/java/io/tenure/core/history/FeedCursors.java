package io.tenure.core.history;

import io.tenure.core.wire.FeedChange;
import io.tenure.core.wire.FeedPage;
import io.tenure.core.wire.FeedPages;
import io.tenure.core.wire.FeedPosition;
import io.tenure.core.wire.FeedPull;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An archiver's place in the feeds of one class, cluster and part. It is only in memory: the shards
 * know what is stored, so an archiver that begins again only repeats what was not confirmed. If
 * they say that more is stored than the archive has, that is a gap.
 */
public final class FeedCursors {
  private final FeedPull blank;
  private final Map<Integer, Shard> shards = new TreeMap<>();

  /** By feed, the last serial that the archive is known to have, but for gaps. */
  private final Map<Long, Long> archived = new TreeMap<>();

  private FeedPages group = FeedPages.getDefaultInstance();
  private long storedThroughMs;
  private long endStoredIn;
  private int era;
  private long gapThroughMs;
  private int endedSeat;

  /** Changes from between these times may be missing. */
  public record Gap(long fromMs, long throughMs) {}

  private static final class Shard {
    final FeedPull.Cursor.Builder cursor = FeedPull.Cursor.newBuilder();
    String host = "";
    long throughMs;
    long gapThroughMs;
    long endedIn;

    /** What it has passed over as stored, though that is not known here; and when it said so. */
    @Nullable FeedPosition skipped;

    long skippedMs;

    Shard(long throughMs) {
      this.throughMs = throughMs;
    }
  }

  /**
   * Goes on from what the archive has.
   *
   * @param era negative if it has nothing
   */
  public FeedCursors(FeedPull blank, long storedThroughMs, int era) {
    this.blank = blank;
    this.storedThroughMs = storedThroughMs;
    this.era = era;
  }

  /** A shard that has just come to the host has no cursor in it, and begins at what is stored. */
  public FeedPull pull(String host, boolean onlyConfirms) {
    FeedPull.Builder pull =
        blank.toBuilder().setOnlyConfirms(onlyConfirms).setEndStoredIn(endStoredIn);
    shards.values().stream()
        .filter(shard -> shard.host.equals(host))
        .forEach(shard -> pull.addCursors(shard.cursor));
    return pull.build();
  }

  /** Gives the changes that are new. */
  public List<FeedChange> accept(String host, FeedPages pages) {
    var fresh = new ArrayList<FeedChange>();
    for (FeedPage page : pages.getPagesList()) {
      Shard shard = shards.computeIfAbsent(page.getShard(), _ -> new Shard(storedThroughMs));
      FeedPull.Cursor.Builder cursor = shard.cursor;
      if (cursor.getFeed() != page.getRead().getFeed()) {
        cursor.clear().setFeed(page.getRead().getFeed());
      }
      page.getChangesList().stream()
          .filter(
              change -> change.getStamp().getEntry().getPosition().getSerial() > cursor.getRead())
          .forEach(fresh::add);
      cursor
          .setShard(page.getShard())
          .setRead(Math.max(cursor.getRead(), page.getRead().getSerial()));
      if (page.hasNoted() && !isArchived(page.getNoted())) {
        shard.skipped = page.getNoted();
        shard.skippedMs = pages.getNowMs();
      }
      shard.host = host;
      boolean isWhole = page.getRead().getSerial() >= endOf(page, pages);
      // It falls if the host's clock has been set back.
      shard.throughMs = Math.min(Math.max(shard.throughMs, page.getThroughMs()), pages.getNowMs());
      shard.endedIn = isWhole ? pages.getEndedIn() : 0;
      shard.gapThroughMs = page.getGapThroughMs();
      boolean missesNothing = page.getGapIsBlankStart() && followsTheEnd(pages);
      if (shard.gapThroughMs != cursor.getGapStoredMs() && !missesNothing) {
        gapThroughMs = Math.max(gapThroughMs, shard.gapThroughMs);
      }
    }
    if (pages.getPagesCount() > 0 && pages.getEra() >= era) {
      // An era begins when objects are lost or put back, which no feed tells of.
      if (pages.getEra() > era && era >= 0) {
        gapThroughMs = Math.max(gapThroughMs, pages.getNowMs());
      }
      era = pages.getEra();
      group = pages.toBuilder().clearPages().build();
      // A cluster that is formed anew may have fewer.
      shards.keySet().removeIf(index -> index >= pages.getShardCount());
    }
    return fresh;
  }

  /** The archive has all that the cluster ever gave, up to the end of that seat. */
  public void noteEndOf(int seat) {
    endedSeat = seat;
  }

  /** Whether the cluster has had at most one seat since, so that no stay of it has been missed. */
  private boolean followsTheEnd(FeedPages pages) {
    List<String> seats = pages.getSeatsList();
    return endedSeat > 0
        && endedSeat <= seats.size()
        && Collections.frequency(seats.subList(endedSeat, seats.size()), seats.get(endedSeat - 1))
            <= 1;
  }

  /** No change from before the pull is past this serial. A host of 0.4.1 shows it only by time. */
  public static long endOf(FeedPage page, FeedPages pages) {
    if (page.hasEnd()) {
      return page.getEnd();
    }
    return page.getThroughMs() >= pages.getNowMs() ? page.getRead().getSerial() : Long.MAX_VALUE;
  }

  /** Takes in the {@link #positions} that a file names, which another archiver may have stored. */
  public void learn(Map<Long, Long> positions) {
    positions.forEach((feed, serial) -> archived.merge(feed, serial, Math::max));
  }

  /** What the archive has of each feed, once all that has been given is stored. */
  public Map<Long, Long> positions() {
    var positions = new TreeMap<Long, Long>(hasEveryShard() ? Map.of() : archived);
    shards
        .values()
        .forEach(
            shard -> positions.merge(shard.cursor.getFeed(), shard.cursor.getRead(), Math::max));
    return positions;
  }

  /** Whether a shard has passed over changes that the archive is not known to have. */
  public boolean hasHole() {
    return holeThroughMs() > 0;
  }

  private long holeThroughMs() {
    return shards.values().stream()
        .filter(shard -> shard.skipped != null && !isArchived(shard.skipped))
        .mapToLong(shard -> shard.skippedMs)
        .max()
        .orElse(0);
  }

  private boolean isArchived(FeedPosition position) {
    return archived.getOrDefault(position.getFeed(), -1L) >= position.getSerial();
  }

  /** What a host last said of its cluster and group. */
  public FeedPages group() {
    return group;
  }

  public int era() {
    return era;
  }

  /** Every change from before this time has been given, but for gaps. */
  public long throughMs() {
    long least = shards.values().stream().mapToLong(shard -> shard.throughMs).min().orElse(0);
    return hasEveryShard() ? least : storedThroughMs;
  }

  /** Whether the cluster is retired, and has given all that it ever will. */
  public boolean ended() {
    return endedIn() > 0;
  }

  private long endedIn() {
    return hasEveryShard()
        ? shards.values().stream().mapToLong(shard -> shard.endedIn).min().orElse(0)
        : 0;
  }

  /** The cluster was out of the group from what is stored until then, so no gap begins sooner. */
  public void skipTo(long timeMs) {
    storedThroughMs = Math.max(storedThroughMs, timeMs);
    shards.values().forEach(shard -> shard.throughMs = Math.max(shard.throughMs, timeMs));
  }

  /** One that has yet to be stored. */
  public @Nullable Gap gap() {
    long endMs = Math.max(gapThroughMs, holeThroughMs());
    return endMs == 0
        ? null
        : new Gap(Math.min(storedThroughMs, endMs), Math.max(storedThroughMs, endMs));
  }

  /** Whether a shard waits to hear that more is stored, though it may have given no change. */
  public boolean hasUnconfirmed() {
    return endedIn() > endStoredIn
        || shards.values().stream()
            .anyMatch(shard -> shard.cursor.getRead() > shard.cursor.getStored());
  }

  /** All that has been given is durable, with the {@link #gap} and the {@link #positions}. */
  public void stored() {
    storedThroughMs = throughMs();
    endStoredIn = Math.max(endStoredIn, endedIn());
    gapThroughMs = 0;
    learn(positions());
    for (Shard shard : shards.values()) {
      shard
          .cursor
          .setStored(shard.cursor.getRead())
          .setGapStoredMs(shard.gapThroughMs)
          .setNoted(true);
      shard.skipped = null;
    }
  }

  private boolean hasEveryShard() {
    return areAllShards(shards.keySet());
  }

  public boolean areAllShards(Set<Integer> indexes) {
    return !indexes.isEmpty()
        && indexes.size()
            >= Math.ceilDiv(group.getShardCount() - blank.getPart(), blank.getParts());
  }
}
