package io.tenure.core.shard;

import io.tenure.core.store.Store;
import io.tenure.core.wire.PositionRange;
import io.tenure.core.wire.ReplicaMeta;
import io.tenure.core.wire.Ruin;
import java.util.List;

/**
 * Which committed positions a replica's disk lacks.
 *
 * <p>A disk <i>covers</i> a committed position if it has that entry's record or the key was changed
 * again later. So a disk that covers them all has the latest of every record, whichever disks it
 * took them from. That holds only while those later changes stay in its log, so it takes a page
 * only if its log has all that the page <i>rests on</i>, and never cuts its tail below that.
 *
 * <p>Tombstones up to the <i>horizon</i> are forgotten. A disk that missed one of them cannot learn
 * what to remove, so on meeting a later horizon it gives up everything below it.
 */
public final class Coverage {
  private final Replica replica;
  private final Ruins ruins;
  private Ranges gaps;
  private Ranges heard;
  private long horizon;
  private long pagesRestOn;
  private int unsyncedPages;

  Coverage(Replica replica, Ruins ruins, ReplicaMeta meta) {
    this.replica = replica;
    this.ruins = ruins;
    gaps = Ranges.of(meta.getGapsList()).minus(ruins.addTo(Ranges.NONE));
    heard = Ranges.of(meta.getHeardList());
    horizon = meta.getHorizon();
    pagesRestOn = meta.getRestsOn();
  }

  public Ranges gaps() {
    return gaps;
  }

  public boolean hasGaps() {
    return !gaps.isEmpty();
  }

  public long horizon() {
    return horizon;
  }

  boolean isWhole() {
    return gaps.isEmpty() && unsyncedPages == 0 && ruins.isEmpty();
  }

  /** Its gaps, and the positions of the records that it cannot read. */
  public Ranges missing() {
    Ranges missing = ruins.addTo(gaps);
    for (long position : replica.disk().damaged()) {
      missing = missing.plus(position - 1, position);
    }
    return missing;
  }

  /** A page shows how far its source had committed, which may be into this disk's tail. */
  long knownCommitted() {
    Store.Replica disk = replica.disk();
    return Math.max(disk.committed(), Math.min(pagesRestOn, disk.last()));
  }

  /** The latest change that may have replaced a record at a position that this disk covers. */
  long restsOn() {
    return Math.max(
        pagesRestOn, Ranges.NONE.plus(0, replica.disk().committed()).minus(gaps).last());
  }

  /** Comes before a page's records, since a crash may keep only some of them. */
  void restOn(long position) {
    if (position > pagesRestOn) {
      pagesRestOn = position;
      replica.save();
    }
  }

  /** The disk has been given all the records of the range. It counts once they have synced. */
  void cover(PositionRange range, Runnable synced) {
    gaps = gaps.minus(range.getAfter(), range.getThrough());
    replica.save();
    unsyncedPages++;
    replica.store.sync(
        () -> {
          unsyncedPages--;
          synced.run();
        });
  }

  /** The replica is about to go on from that position, in a log with that history. */
  void skipTo(long committed, History theirs) {
    long own = replica.disk().committed();
    heard = heardOf(theirs, own, committed);
    gaps = gaps.plus(own, committed);
  }

  /**
   * Where a whole record may have been acknowledged, and this disk has neither it nor a later one
   * of its key. A position that it covers counts too, since the later change may be in a gap.
   */
  public Ranges unheard() {
    return Ranges.NONE.plus(0, gaps.last()).minus(heard);
  }

  /**
   * Where nothing is {@link #unheard}, in a log that goes on from this one by that history. Having
   * been a member, it has all that its own last term acknowledged, unless it was put back: the
   * history shows that, or if an older release wrote it, only the machine may. A disk in doubt may
   * have lost its last write, but a record's vouch is a later write than the record's. One that has
   * committed nothing could be of any log, unless the history names its term.
   *
   * @param agreed how far the two logs are the same
   */
  Ranges heardOf(History theirs, long agreed, long committed) {
    boolean hasItsTerm =
        (replica.disk().committed() > 0 || theirs.has(replica.term()))
            && !replica.vouch().mayBeOlder()
            && (!replica.inDoubt() || replica.vouch().unvouchedFrom() > 0);
    Ranges saved =
        theirs
            .savedAfter(hasItsTerm ? replica.term() : 0)
            .plus(0, theirs.savedThrough(replica.term()));
    return Ranges.NONE.plus(0, committed).minus(saved.minus(0, agreed)).minus(unheard());
  }

  /**
   * After a rebuild: does without its gaps, once it has what was {@link #unheard}. A survivor that
   * never came back lacks the same, and the layers above allow for that. The horizon passes them,
   * so that no other disk counts on a change that is now forgotten.
   *
   * @param unread what the disks that it took from had only as ruins. With too many it keeps its
   *     gaps
   */
  public void forgoGaps(List<Ruin> unread) {
    if (replica.damage().adopt(unread)) {
      replica.probe.count("shard_gaps_forgone");
      gaps = Ranges.NONE;
      replica.save();
      raiseHorizon(replica.disk().committed());
    }
  }

  public void raiseHorizon(long position) {
    if (position <= horizon) {
      return;
    }
    Store.Replica disk = replica.disk();
    boolean clean = isCleanThrough(position);
    horizon = position;
    replica.forgetTermsBefore(position);
    if (clean) {
      replica.save();
      disk.forgetTombstones(position);
    } else {
      if (disk.records() > 0) {
        replica.probe.count("shard_behind_horizon");
      }
      heard = heard.minus(0, position);
      gaps = gaps.plus(0, position);
      ruins.remove(at -> at <= position);
      disk.discard(replica.meta(), position);
    }
  }

  /** Whether this disk has applied every removal up to the position. */
  boolean isCleanThrough(long position) {
    PositionRange gap = gaps.first();
    return position <= Math.max(horizon, gap == null ? replica.disk().committed() : gap.getAfter());
  }

  /** The disk has been emptied. */
  void clear() {
    gaps = Ranges.NONE;
    horizon = 0;
    pagesRestOn = 0;
  }

  void addTo(ReplicaMeta.Builder meta) {
    meta.addAllGaps(ruins.addTo(gaps).list())
        .addAllRuins(ruins.list())
        .addAllHeard(hasGaps() ? heard.list() : List.of())
        .setHorizon(horizon)
        .setRestsOn(pagesRestOn);
  }
}
