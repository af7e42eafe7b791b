package io.tenure.core.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.core.port.Probe;
import io.tenure.core.store.Store;
import io.tenure.core.wire.CopyPage;
import io.tenure.core.wire.CopyRequest;
import io.tenure.core.wire.PositionRange;
import io.tenure.core.wire.ReplicaMeta;
import io.tenure.core.wire.Ruin;
import io.tenure.core.wire.ShardEntry;
import io.tenure.core.wire.TermStart;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This host's copy of one shard, and what it knows of that copy.
 *
 * <p>A disk <i>covers</i> a committed position if it has that entry's record or the key was changed
 * again later. So a disk that covers them all has the latest of every record, whichever disks it
 * took them from. That holds only while those later changes stay in its log, so it takes a page
 * only if its log has all that the page <i>rests on</i>, and never cuts its tail below that.
 *
 * <p>Tombstones up to the <i>horizon</i> are forgotten. A disk that missed one of them cannot learn
 * what to remove, so on meeting a later horizon it gives up everything below it.
 */
public final class Replica {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
  private static final int FORMAT = 1;
  private static final int MAX_RANGES_ASKED = 256;

  /** Their positions stay in the configuration. */
  private static final int MOST_FORGONE_AT_ONCE = 256;

  public final ShardId id;
  private final Store store;
  private final Probe probe;
  private Store.Replica disk;
  private long term;
  private History history;
  private Ranges gaps;
  private Ruins ruins;
  private List<Long> soughtInVain = List.of();
  private Ranges heard;
  private ShortRecords shortRecords;
  private long horizon;
  private long unvouchedFrom;
  private long pagesRestOn;
  private boolean inDoubt;
  private boolean mayLackWord;
  private long promised;
  private long joinsAt;
  private long expectedBytes;
  private int unsyncedPages;

  Replica(Store store, Store.Replica disk, Probe probe) {
    this.store = store;
    this.disk = disk;
    this.probe = probe;
    id = ShardId.unpack(disk.id());
    ReplicaMeta meta = parse(id, disk.meta());
    term = meta.getTerm();
    promised = term;
    history = new History(meta.getHistoryList());
    ruins = new Ruins(meta.getRuinsList());
    gaps = Ranges.of(meta.getGapsList()).minus(ruins.addTo(Ranges.NONE));
    heard = Ranges.of(meta.getHeardList());
    shortRecords = new ShortRecords(meta.getShortKeys());
    horizon = meta.getHorizon();
    unvouchedFrom = meta.getUnvouchedFrom();
    pagesRestOn = meta.getRestsOn();
    inDoubt = meta.getInDoubt();
    mayLackWord = meta.getMayLackWord();
    if (horizon > 0) {
      disk.forgetTombstones(horizon);
    }
  }

  public Store.Replica disk() {
    return disk;
  }

  /** The last term whose starting tail this disk took. */
  public long term() {
    return term;
  }

  /** Earlier terms are sealed here. It need not be durable: a restart seals them all. */
  public long promised() {
    return promised;
  }

  /** Whether it has some of the promised term's starting tail still to take. */
  public boolean joining() {
    return term != promised;
  }

  /** Whether it may lack entries of its {@link #term} that it acknowledged. */
  public boolean inDoubt() {
    return inDoubt;
  }

  /** Lasts until its next term, through restarts that find nothing wrong with the log. */
  void doubt() {
    inDoubt = true;
    disk.setMeta(meta());
  }

  /** Whether it has a whole record for which it may have lost the word that vouched. */
  public boolean mayLackWord() {
    return mayLackWord;
  }

  /** Its host's last write may be gone. This lasts until a new term says what is vouched for. */
  void doubtLastWord() {
    if (firstUnvouched() <= disk.last()) {
      probe.count("shard_word_doubted");
      mayLackWord = true;
      disk.setMeta(meta());
    }
  }

  public long horizon() {
    return horizon;
  }

  /** No whole record from here on has committed with this member; 0 if that is not known. */
  public long unvouchedFrom() {
    return unvouchedFrom;
  }

  /** Notes that every member has the entries before the position. Says whether that is news. */
  public boolean vouchBefore(long position) {
    if (position <= unvouchedFrom) {
      return false;
    }
    writeWord(position);
    return true;
  }

  /** As {@link #vouchBefore}, but it takes a write even if it is no news. */
  public void writeWord(long position) {
    unvouchedFrom = Math.max(unvouchedFrom, position);
    disk.setMeta(meta());
  }

  /**
   * After a rebuild: cuts the tail at the first whole record that the lost members may have lacked.
   * They may have shown the state before it, and cannot have shown this one.
   */
  public void dropUnvouched() {
    long first = firstUnvouched();
    if (first <= disk.last()) {
      probe.count("shard_unvouched_dropped");
      disk.reset(meta(), disk.committed(), first - 1);
    }
  }

  /** The first whole record that cannot have committed; the next position if there is none. */
  private long firstUnvouched() {
    if (unvouchedFrom == 0 || mayLackWord) {
      return disk.last() + 1;
    }
    long at = Math.max(unvouchedFrom, knownCommitted() + 1);
    Store.Tail tail = disk.tail();
    while (at <= disk.last() && tail.front(at).getKind() != ShardEntry.Kind.PUT) {
      at++;
    }
    return Math.min(at, disk.last() + 1);
  }

  /** A page shows how far its source had committed, which may be into this disk's tail. */
  private long knownCommitted() {
    return Math.max(disk.committed(), Math.min(pagesRestOn, disk.last()));
  }

  /** The latest change that may have replaced a record at a position that this disk covers. */
  private long restsOn() {
    return Math.max(pagesRestOn, Ranges.NONE.plus(0, disk.committed()).minus(gaps).last());
  }

  /** A change to them is durable from the next {@link #lead}. */
  public ShortRecords shortRecords() {
    return shortRecords;
  }

  public Ranges gaps() {
    return gaps;
  }

  public boolean hasGaps() {
    return !gaps.isEmpty();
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
   * been a member, it has all that its own last term acknowledged. A disk in doubt may have lost
   * its last write, but the word that vouches for a record is a later write than the record's.
   *
   * @param agreed how far the two logs are the same
   */
  private Ranges heardOf(History theirs, long agreed, long committed) {
    long memberOf = disk.committed() > 0 && (!inDoubt || unvouchedFrom > 0) ? term : 0;
    return Ranges.NONE
        .plus(0, committed)
        .minus(theirs.savedAfter(memberOf).minus(0, agreed))
        .minus(unheard());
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
    List<Long> needed = disk.stillMissing(ruins.list()).stream().map(Ruin::getPosition).toList();
    ruins.remove(at -> !needed.contains(at));
    List<Long> own = damaged();
    if (!ruins.addAll(
        disk.stillMissing(unread).stream()
            .filter(each -> !own.contains(each.getPosition()))
            .toList())) {
      return;
    }
    probe.count("shard_gaps_forgone");
    gaps = Ranges.NONE;
    disk.setMeta(meta());
    raiseHorizon(disk.committed());
  }

  /** Whether the disk durably covers every committed position, with nothing damaged. */
  public boolean complete() {
    return gaps.isEmpty() && unsyncedPages == 0 && ruins.isEmpty() && disk.damaged().isEmpty();
  }

  public Ranges missing() {
    Ranges missing = ruins.addTo(gaps);
    for (long position : disk.damaged()) {
      missing = missing.plus(position - 1, position);
    }
    return missing;
  }

  /** The positions of the records that it cannot read, ascending. */
  public List<Long> damaged() {
    return Stream.concat(disk.damaged().stream(), ruins.list().stream().map(Ruin::getPosition))
        .sorted()
        .toList();
  }

  /** Throws if the disk's answer for the key would be an outdated one. */
  public void requireKnown(ByteString key) {
    if (ruins.hide(disk, key)) {
      throw Store.damage();
    }
  }

  /** Throws if a pass over the disk's keys would miss a record. */
  public void requireAllKnown() {
    if (!ruins.isEmpty()) {
      throw Store.damage();
    }
  }

  /** Every host that may have a copy of the shard has answered, and has none of these records. */
  public void soughtInVain(List<Long> positions) {
    soughtInVain = positions;
  }

  /** The first few damaged records that no replica can mend. */
  public List<Long> beyondRepair() {
    return soughtInVain.isEmpty()
        ? List.of()
        : damaged().stream().filter(soughtInVain::contains).limit(MOST_FORGONE_AT_ONCE).toList();
  }

  /** Of the keys of these damaged records. */
  public List<Ruin> digests(List<Long> positions) {
    return positions.isEmpty()
        ? List.of()
        : Stream.concat(disk.digestsOfDamaged().stream(), ruins.list().stream())
            .filter(each -> positions.contains(each.getPosition()))
            .toList();
  }

  /**
   * Removes those of these records that it cannot read, which an operator has given up. They leave
   * no tombstone, so the horizon passes them: a disk that missed one may have an older record.
   */
  public boolean forgo(List<Long> givenUp) {
    List<Long> due =
        givenUp.isEmpty()
            ? List.of()
            : damaged().stream().filter(givenUp::contains).filter(this::cleanThrough).toList();
    if (due.isEmpty()) {
      return false;
    }
    raiseHorizon(due.getLast());
    disk.damaged().stream().filter(due::contains).forEach(disk::forgo);
    disk.replacedBy(ruins.remove(due::contains)).forEach(disk::forgo);
    disk.setMeta(meta());
    probe.count("shard_record_forgone");
    return true;
  }

  public long bytesToCome() {
    return Math.max(0, expectedBytes - disk.bytes());
  }

  /** No term after that one has opened, or will. It is durable from the next {@link #lead}. */
  public void noteLastOpened(long opened) {
    history = history.unopenedAfter(opened);
  }

  /** Starts a term as its primary, whose own tail is the term's. */
  public TermStart lead(long newTerm, boolean shortHanded, boolean vouching) {
    // The heads before it may have committed, and an incomplete member gets them as whole records.
    unvouchedFrom = vouching ? firstUnvouched() : 0;
    mayLackWord = false;
    promised = newTerm;
    term = newTerm;
    inDoubt = false;
    history = history.begin(newTerm, disk.committed(), disk.last(), shortHanded);
    disk.setMeta(meta());
    TermStart.Builder start = TermStart.newBuilder();
    if (!shortRecords.isEmpty()) {
      start.setShortKeys(shortRecords.stored());
    }
    return start
        .addAllHistory(history.spans())
        .setCommitted(disk.committed())
        .setLast(disk.last())
        .setHorizon(horizon)
        .setUnvouchedFrom(unvouchedFrom)
        .setBytes(disk.bytes())
        .build();
  }

  /**
   * Seals earlier terms, and cuts the log back to what it shares with the new primary's. The rest
   * of the starting tail is then appended as it comes, since it may not fit in the heap.
   *
   * <p>Until it is all here the disk claims only its earlier term. That stays true: the primary has
   * every committed entry, so none is cut, and whatever is added is the start of a log with them
   * all.
   */
  public void startJoining(long newTerm, TermStart start) {
    promised = newTerm;
    joinsAt = start.getLast();
    var theirs = new History(start.getHistoryList());
    long agreed = history.agreement(theirs, Math.min(disk.last(), start.getLast()));
    if (agreed < knownCommitted()) {
      startOver(start);
    } else {
      disk.commit(Math.min(agreed, start.getCommitted()));
      if (agreed < disk.last()) {
        probe.count("shard_tail_dropped");
      }
    }
    long committed = Math.max(disk.committed(), start.getCommitted());
    heard = heardOf(theirs, disk.committed(), committed);
    history = theirs;
    unvouchedFrom = start.getUnvouchedFrom();
    mayLackWord = false;
    shortRecords = new ShortRecords(start.getShortKeys());
    gaps = gaps.plus(disk.committed(), committed);
    expectedBytes = start.getBytes();
    disk.reset(meta(), committed, Math.max(committed, Math.min(agreed, disk.last())));
    raiseHorizon(start.getHorizon());
  }

  /** Takes the promised term as its own, if it has just come to have all of the starting tail. */
  public boolean finishJoining() {
    if (!joining() || disk.last() < joinsAt) {
      return false;
    }
    term = promised;
    inDoubt = false;
    disk.setMeta(meta());
    return true;
  }

  public void raiseHorizon(long position) {
    if (position <= horizon) {
      return;
    }
    boolean clean = cleanThrough(position);
    horizon = position;
    history = history.from(position);
    if (clean) {
      disk.setMeta(meta());
      disk.forgetTombstones(position);
    } else {
      if (disk.records() > 0) {
        probe.count("shard_behind_horizon");
      }
      heard = heard.minus(0, position);
      gaps = gaps.plus(0, position);
      ruins.remove(at -> at <= position);
      disk.discard(meta(), position);
    }
  }

  public CopyRequest copyRequest() {
    return CopyRequest.newBuilder()
        .setShard(id.packed())
        .addAllHistory(history.spans())
        .setCommitted(disk.committed())
        .setHorizon(horizon)
        .addAllMissing(missing().list().stream().limit(MAX_RANGES_ASKED).toList())
        .addAllGaps(gaps.list().stream().limit(MAX_RANGES_ASKED).toList())
        .build();
  }

  /** Asks for every record in those ranges, whether or not this disk covers them. */
  public CopyRequest requestForAll(Ranges wanted) {
    return copyRequest().toBuilder()
        .clearMissing()
        .addAllMissing(wanted.list())
        .clearGaps()
        .addAllGaps(wanted.list())
        .setGathering(true)
        .build();
  }

  /** How far this log, its tail included, holds what the asker knows to be committed. */
  public long agreement(CopyRequest request) {
    return history.agreement(
        new History(request.getHistoryList()), Math.min(disk.last(), request.getCommitted()));
  }

  /** The first stretch of what the asker lacks that this disk covers. */
  public CopyPage offer(CopyRequest request, int maxBytes) {
    CopyPage page = firstStretch(request, maxBytes);
    if (!page.hasRange()) {
      return page;
    }
    long restsOn = restsOn();
    return page.toBuilder()
        .setRestsOn(restsOn)
        .addAllHistory(restsOn > request.getCommitted() ? history.spans() : List.of())
        .build();
  }

  private CopyPage firstStretch(CopyRequest request, int maxBytes) {
    long agreed = agreement(request);
    if (agreed < Math.min(knownCommitted(), request.getCommitted())) {
      return CopyPage.getDefaultInstance();
    }
    // A former member may never have heard that the end of its tail was committed.
    disk.commit(agreed);
    Ranges withheld = gaps.plus(agreed, Long.MAX_VALUE);
    // A ruin below the horizon was given up, and this disk may still have the record before it.
    boolean behind = !cleanThrough(request.getHorizon()) || ruins.anyThrough(request.getHorizon());
    if (behind) {
      withheld = withheld.plus(0, request.getHorizon());
    }
    Ranges sound = new Ranges(request.getMissingList()).minus(withheld).minus(missing());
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
        heardOf(new History(request.getHistoryList()), agreed, request.getCommitted())
            .minus(0, behind ? request.getHorizon() : 0);
    return CopyPage.newBuilder().addAllHeard(given.list()).build();
  }

  /**
   * A gap keeps its disk from serving any record, where a damaged record costs only itself. The
   * asker goes on looking for a sound copy.
   */
  private CopyPage offerDamaged(Ranges wanted) {
    for (ShardEntry head : wanted.isEmpty() ? List.<ShardEntry>of() : disk.headsOfDamaged()) {
      if (wanted.contains(head.getPosition())) {
        ShardEntry record = head.toBuilder().setKind(ShardEntry.Kind.PUT).setBodyLost(true).build();
        return page(head.getPosition() - 1, head.getPosition(), List.of(record));
      }
    }
    for (Ruin ruin : wanted.isEmpty() ? List.<Ruin>of() : allRuins()) {
      if (wanted.contains(ruin.getPosition())) {
        CopyPage empty = page(ruin.getPosition() - 1, ruin.getPosition(), List.of());
        return empty.toBuilder().setRuin(ruin).build();
      }
    }
    return CopyPage.getDefaultInstance();
  }

  private List<Ruin> allRuins() {
    return Stream.concat(disk.ruins().stream(), ruins.list().stream()).toList();
  }

  private CopyPage page(long after, long through, List<ShardEntry> records) {
    return CopyPage.newBuilder()
        .setRange(Ranges.range(after, through))
        .addAllRecords(records)
        .setHorizon(horizon)
        .build();
  }

  /** Merges a page, unless it answers a request that no longer describes this replica. */
  public boolean take(CopyRequest request, CopyPage page, Runnable synced) {
    if (!fits(request, page)) {
      return false;
    }
    relyOn(page);
    Ranges missing = missing();
    for (ShardEntry record : page.getRecordsList()) {
      if (missing.contains(record.getPosition())) {
        disk.merge(record);
      }
    }
    if (!page.hasRuin()) {
      mendRuins(page);
    } else if (!gaps.contains(page.getRuin().getPosition()) || !ruins.add(page.getRuin())) {
      return false;
    }
    gaps = gaps.minus(page.getRange().getAfter(), page.getRange().getThrough());
    disk.setMeta(meta());
    unsyncedPages++;
    store.sync(
        () -> {
          unsyncedPages--;
          synced.run();
        });
    return true;
  }

  /** The same for a {@link #requestForAll}, but it closes no gap and takes no ruin. */
  public boolean takeAll(CopyRequest request, CopyPage page, Runnable synced) {
    if (!fits(request, page)) {
      return false;
    }
    relyOn(page);
    page.getRecordsList().forEach(disk::merge);
    store.sync(synced);
    return true;
  }

  private boolean fits(CopyRequest request, CopyPage page) {
    return page.hasRange()
        && request.getHorizon() == horizon
        && page.getHorizon() <= disk.committed()
        && agreement(request) >= request.getCommitted()
        && (page.getRestsOn() <= request.getCommitted() || hasLogBehind(page));
  }

  /** A member always has. One that was left out, or is on another branch, may not. */
  private boolean hasLogBehind(CopyPage page) {
    return history.agreement(new History(page.getHistoryList()), disk.last()) >= page.getRestsOn();
  }

  /** Comes before the page's records, since a crash may keep only some of them. */
  private void relyOn(CopyPage page) {
    if (page.getRestsOn() > pagesRestOn) {
      pagesRestOn = page.getRestsOn();
      disk.setMeta(meta());
    }
    raiseHorizon(page.getHorizon());
  }

  /** Each that the page covers has come with its key, or was replaced, or was given up. */
  private void mendRuins(CopyPage page) {
    List<Ruin> covered = ruins.remove(Ranges.of(List.of(page.getRange()))::contains);
    disk.replacedBy(
            covered.stream().filter(ruin -> ruin.getPosition() <= page.getHorizon()).toList())
        .forEach(disk::forgo);
  }

  /** Whether this disk has applied every removal up to the position. */
  private boolean cleanThrough(long position) {
    PositionRange gap = gaps.first();
    return position <= Math.max(horizon, gap == null ? disk.committed() : gap.getAfter());
  }

  private void startOver(TermStart start) {
    if (disk.committed() < start.getHorizon()) {
      probe.count("shard_behind_horizon");
    } else {
      probe.count("shard_fork_discarded");
      LOG.error(
          "Shard {} went on without changes that this disk has up to position {}, as can happen"
              + " after a recovery or two restored disks. Replacing this copy.",
          id,
          disk.committed());
    }
    disk.drop();
    disk = store.replica(id.packed());
    term = 0;
    gaps = Ranges.NONE;
    ruins = new Ruins(List.of());
    soughtInVain = List.of();
    horizon = 0;
    pagesRestOn = 0;
  }

  private ByteString meta() {
    ReplicaMeta.Builder meta = ReplicaMeta.newBuilder();
    if (!shortRecords.isEmpty()) {
      meta.setShortKeys(shortRecords.stored());
    }
    return meta.setFormat(FORMAT)
        .setTerm(term)
        .addAllHistory(history.spans())
        .addAllGaps(ruins.addTo(gaps).list())
        .addAllRuins(ruins.list())
        .addAllHeard(hasGaps() ? heard.list() : List.of())
        .setHorizon(horizon)
        .setUnvouchedFrom(unvouchedFrom)
        .setRestsOn(pagesRestOn)
        .setInDoubt(inDoubt)
        .setMayLackWord(mayLackWord)
        .build()
        .toByteString();
  }

  private static ReplicaMeta parse(ShardId id, ByteString bytes) {
    try {
      ReplicaMeta meta = ReplicaMeta.parseFrom(bytes);
      if (meta.getFormat() > FORMAT) {
        throw new IllegalStateException(
            "shard %s is on disk in format %d, and this version reads up to %d: run a later version"
                .formatted(id, meta.getFormat(), FORMAT));
      }
      return meta;
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("shard " + id + " has unreadable metadata", e);
    }
  }
}
