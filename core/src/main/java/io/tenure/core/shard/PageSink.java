package io.tenure.core.shard;

import io.tenure.core.wire.CopyPage;
import io.tenure.core.wire.CopyRequest;
import io.tenure.core.wire.ShardEntry;

/** A replica as it asks for the pages that it lacks, and takes them. */
public record PageSink(Replica replica) {
  private static final int MAX_RANGES_ASKED = 256;

  public CopyRequest request() {
    Coverage coverage = replica.coverage();
    return CopyRequest.newBuilder()
        .setShard(replica.id.packed())
        .addAllHistory(replica.history().spans())
        .setCommitted(replica.disk().committed())
        .setHorizon(coverage.horizon())
        .addAllMissing(coverage.missing().list().stream().limit(MAX_RANGES_ASKED).toList())
        .addAllGaps(coverage.gaps().list().stream().limit(MAX_RANGES_ASKED).toList())
        .build();
  }

  /** Asks for every record in those ranges, whether or not this disk covers them. */
  public CopyRequest requestForAll(Ranges wanted) {
    return request().toBuilder()
        .clearMissing()
        .addAllMissing(wanted.list())
        .clearGaps()
        .addAllGaps(wanted.list())
        .setGathering(true)
        .build();
  }

  /** Merges a page, unless it answers a request that no longer describes this replica. */
  public boolean take(CopyRequest request, CopyPage page, Runnable synced) {
    if (!fits(request, page)) {
      return false;
    }
    relyOn(page);
    Coverage coverage = replica.coverage();
    Ranges missing = coverage.missing();
    for (ShardEntry record : page.getRecordsList()) {
      if (missing.contains(record.getPosition())) {
        replica.disk().merge(record);
      }
    }
    if (!page.hasRuin()) {
      replica.damage().mend(page);
    } else if (!coverage.gaps().contains(page.getRuin().getPosition())
        || !replica.damage().ruins.add(page.getRuin())) {
      return false;
    }
    coverage.cover(page.getRange(), synced);
    return true;
  }

  /** The same for a {@link #requestForAll}, but it closes no gap and takes no ruin. */
  public boolean takeAll(CopyRequest request, CopyPage page, Runnable synced) {
    if (!fits(request, page)) {
      return false;
    }
    relyOn(page);
    page.getRecordsList().forEach(replica.disk()::merge);
    replica.store.sync(synced);
    return true;
  }

  private boolean fits(CopyRequest request, CopyPage page) {
    return page.hasRange()
        && request.getHorizon() == replica.coverage().horizon()
        && page.getHorizon() <= replica.disk().committed()
        && new PageSource(replica).agreement(request) >= request.getCommitted()
        && (page.getRestsOn() <= request.getCommitted() || hasLogBehind(page));
  }

  /** A member always has. One that was left out, or is on another branch, may not. */
  private boolean hasLogBehind(CopyPage page) {
    return replica.history().agreement(new History(page.getHistoryList()), replica.disk().last())
        >= page.getRestsOn();
  }

  private void relyOn(CopyPage page) {
    replica.coverage().restOn(page.getRestsOn());
    replica.coverage().raiseHorizon(page.getHorizon());
  }
}
