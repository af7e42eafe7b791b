package io.tenure.core.shard;

import io.tenure.core.store.Store;
import io.tenure.core.wire.CopyPage;
import io.tenure.core.wire.CopyRequest;
import io.tenure.core.wire.PositionRange;
import io.tenure.core.wire.Ruin;
import io.tenure.core.wire.ShardEntry;
import java.util.List;

/** A replica as another's source of pages. */
public record PageSource(Replica replica) {
  /** How far this log, its tail included, holds what the asker knows to be committed. */
  public long agreement(CopyRequest request) {
    return replica
        .history()
        .agreement(
            new History(request.getHistoryList()),
            Math.min(replica.disk().last(), request.getCommitted()));
  }

  /** The first stretch of what the asker lacks that this disk covers. */
  public CopyPage offer(CopyRequest request, int maxBytes) {
    CopyPage page = firstStretch(request, maxBytes);
    if (!page.hasRange()) {
      return page;
    }
    long restsOn = replica.coverage().restsOn();
    return page.toBuilder()
        .setRestsOn(restsOn)
        .addAllHistory(restsOn > request.getCommitted() ? replica.history().spans() : List.of())
        .build();
  }

  private CopyPage firstStretch(CopyRequest request, int maxBytes) {
    Store.Replica disk = replica.disk();
    Coverage coverage = replica.coverage();
    long agreed = agreement(request);
    if (agreed < Math.min(coverage.knownCommitted(), request.getCommitted())) {
      return CopyPage.getDefaultInstance();
    }
    // A former member may never have heard that the end of its tail was committed.
    disk.commit(agreed);
    Ranges withheld = coverage.gaps().plus(agreed, Long.MAX_VALUE);
    // A ruin below the horizon was given up, and this disk may still have the record before it.
    boolean behind =
        !coverage.isCleanThrough(request.getHorizon())
            || replica.damage().ruins.anyThrough(request.getHorizon());
    if (behind) {
      withheld = withheld.plus(0, request.getHorizon());
    }
    Ranges sound = new Ranges(request.getMissingList()).minus(withheld).minus(coverage.missing());
    for (PositionRange range : sound.list()) {
      Store.Page page = disk.copy(range.getAfter(), range.getThrough(), maxBytes);
      if (page.through() > range.getAfter()) {
        return page(range.getAfter(), page.through(), page.records());
      }
    }
    CopyPage damaged = offerDamaged(new Ranges(request.getGapsList()).minus(withheld));
    if (damaged.hasRange() || !request.getGathering()) {
      return damaged;
    }
    Ranges given =
        coverage
            .heardOf(new History(request.getHistoryList()), agreed, request.getCommitted())
            .minus(0, behind ? request.getHorizon() : 0);
    return CopyPage.newBuilder().addAllHeard(given.list()).build();
  }

  /**
   * A gap keeps its disk from serving any record, where a damaged record costs only itself. The
   * asker goes on looking for a sound copy.
   */
  private CopyPage offerDamaged(Ranges wanted) {
    if (wanted.isEmpty()) {
      return CopyPage.getDefaultInstance();
    }
    for (ShardEntry head : replica.disk().headsOfDamaged()) {
      if (wanted.contains(head.getPosition())) {
        ShardEntry record = head.toBuilder().setKind(ShardEntry.Kind.PUT).setBodyLost(true).build();
        return page(head.getPosition() - 1, head.getPosition(), List.of(record));
      }
    }
    for (Ruin ruin : replica.damage().keyless()) {
      if (wanted.contains(ruin.getPosition())) {
        CopyPage empty = page(ruin.getPosition() - 1, ruin.getPosition(), List.of());
        return empty.toBuilder().setRuin(ruin).build();
      }
    }
    return CopyPage.getDefaultInstance();
  }

  private CopyPage page(long after, long through, List<ShardEntry> records) {
    return CopyPage.newBuilder()
        .setRange(Ranges.range(after, through))
        .addAllRecords(records)
        .setHorizon(replica.coverage().horizon())
        .build();
  }
}
