package io.tenure.core.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.core.port.Probe;
import io.tenure.core.store.Store;
import io.tenure.core.wire.ReplicaMeta;
import io.tenure.core.wire.TermStart;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This host's copy of one shard, and the terms that it has taken part in. What else it knows of the
 * copy is in its {@link Coverage}, {@link Damage}, {@link Vouch} and {@link ShortRecords}, which
 * are all stored in its metadata.
 */
public final class Replica {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
  private static final int FORMAT = 1;

  public final ShardId id;
  final Store store;
  final Probe probe;
  private final Vouch vouch;
  private final Coverage coverage;
  private final Damage damage;
  private Store.Replica disk;
  private long term;
  private History history;
  private ShortRecords shortRecords;
  private boolean inDoubt;
  private long promised;
  private long joinsAt;
  private long expectedBytes;

  Replica(Store store, Store.Replica disk, Probe probe) {
    this.store = store;
    this.disk = disk;
    this.probe = probe;
    id = ShardId.unpack(disk.id());
    ReplicaMeta meta = parse(id, disk.meta());
    term = meta.getTerm();
    promised = term;
    history = new History(meta.getHistoryList());
    shortRecords = new ShortRecords(meta.getShortKeys());
    inDoubt = meta.getInDoubt();
    var ruins = new Ruins(meta.getRuinsList());
    vouch = new Vouch(this, meta);
    coverage = new Coverage(this, ruins, meta);
    damage = new Damage(this, ruins);
    if (meta.getHorizon() > 0) {
      disk.forgetTombstones(meta.getHorizon());
    }
  }

  public Store.Replica disk() {
    return disk;
  }

  public Coverage coverage() {
    return coverage;
  }

  public Damage damage() {
    return damage;
  }

  public Vouch vouch() {
    return vouch;
  }

  /** A change to them is durable from the next {@link #lead}. */
  public ShortRecords shortRecords() {
    return shortRecords;
  }

  History history() {
    return history;
  }

  /** See {@link History#savedThrough}. */
  public long savedThrough(long endedTerm) {
    return history.savedThrough(endedTerm);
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
    save();
  }

  /** Whether the disk durably covers every committed position, with nothing damaged. */
  public boolean complete() {
    return coverage.isWhole() && disk.damaged().isEmpty();
  }

  /** Whether it has copied nothing yet. */
  public boolean isNew() {
    return coverage().gaps().contains(1);
  }

  public long bytesToCome() {
    return Math.max(0, expectedBytes - disk.bytes());
  }

  /** No term after that one has opened, or will. It is durable from the next {@link #lead}. */
  public void noteLastOpened(long opened) {
    history = history.unopenedAfter(opened);
  }

  void forgetTermsBefore(long position) {
    history = history.from(position);
  }

  /** Starts a term as its primary, whose own tail is the term's. */
  public TermStart lead(long newTerm, boolean shortHanded, boolean vouching) {
    history = history.end(term, vouch.savedThrough());
    // The heads before it may have committed, and an incomplete member gets them as whole records.
    vouch.startAt(vouching ? vouch.firstUnvouched() : 0);
    promised = newTerm;
    term = newTerm;
    inDoubt = false;
    history = history.begin(newTerm, disk.committed(), disk.last(), shortHanded);
    save();
    TermStart.Builder start = TermStart.newBuilder();
    if (!shortRecords.isEmpty()) {
      start.setShortKeys(shortRecords.stored());
    }
    return start
        .addAllHistory(history.spans())
        .setCommitted(disk.committed())
        .setLast(disk.last())
        .setHorizon(coverage.horizon())
        .setUnvouchedFrom(vouch.unvouchedFrom())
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
    if (agreed < coverage.knownCommitted()) {
      startOver(start);
    } else {
      disk.commit(Math.min(agreed, start.getCommitted()));
      if (agreed < disk.last()) {
        probe.count("shard_tail_dropped");
      }
    }
    long committed = Math.max(disk.committed(), start.getCommitted());
    coverage.skipTo(committed, theirs);
    history = theirs;
    vouch.startAt(start.getUnvouchedFrom());
    shortRecords = new ShortRecords(start.getShortKeys());
    expectedBytes = start.getBytes();
    disk.reset(meta(), committed, Math.max(committed, Math.min(agreed, disk.last())));
    coverage.raiseHorizon(start.getHorizon());
  }

  /** Takes the promised term as its own, if it has just come to have all of the starting tail. */
  public boolean finishJoining() {
    if (!joining() || disk.last() < joinsAt) {
      return false;
    }
    term = promised;
    inDoubt = false;
    save();
    return true;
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
    coverage.clear();
    damage.clear();
  }

  void save() {
    disk.setMeta(meta());
  }

  ByteString meta() {
    ReplicaMeta.Builder meta = ReplicaMeta.newBuilder();
    if (!shortRecords.isEmpty()) {
      meta.setShortKeys(shortRecords.stored());
    }
    coverage.addTo(meta);
    vouch.addTo(meta);
    return meta.setFormat(FORMAT)
        .setTerm(term)
        .addAllHistory(history.spans())
        .setInDoubt(inDoubt)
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
