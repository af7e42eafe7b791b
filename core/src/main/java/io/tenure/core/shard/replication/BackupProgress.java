package io.tenure.core.shard.replication;

import io.tenure.core.rpc.Refusal;
import io.tenure.core.store.Store;
import io.tenure.core.wire.MemoryState;
import io.tenure.core.wire.RunRemark;
import io.tenure.core.wire.ShardEntry;
import io.tenure.core.wire.ShardMember;
import io.tenure.core.wire.ShardRun;
import io.tenure.core.wire.TermStart;

/** What a primary has sent to, and heard from, one other member in one term. */
final class BackupProgress {
  /**
   * One run: what its acknowledgement will prove, and enough to write it again.
   *
   * @param after the position that its entries follow
   * @param through the position synced, or -1 if the run needed no sync
   * @param unvouchedFrom what it raises that position to; 0 if it does not
   * @param toComplete whether it was written for a complete member
   * @param question the last read whose confirmation was asked for before the run was sent
   * @param work its part of the link's {@link Arrears}
   */
  record Sent(
      BackupProgress backup,
      int attempt,
      boolean starts,
      long after,
      long through,
      long unvouchedFrom,
      boolean toComplete,
      long question,
      long work) {
    /** A run that only vouches is no measure of its member: it follows an answer at once. */
    boolean syncs() {
      return through >= 0;
    }

    boolean waitsForDisk() {
      return syncs() || unvouchedFrom > 0;
    }

    void repeatOpenQuestion() {
      if (!isVoid() && question > backup.machine.answered(backup.number)) {
        backup.wake();
      }
    }

    /** Whether nobody waits for its answer any more. */
    boolean isVoid() {
      return backup.retired || attempt != backup.attempt;
    }
  }

  final ShardMember member;
  final Primary primary;
  private final CommitMachine machine;
  private final int number;
  private final Link link;
  private final long shard;
  private final long term;
  private final TermStart start;
  private final boolean asksFirst;
  private boolean started;

  /** Rises when all that is unanswered must be written afresh. */
  private int attempt;

  private long sent;
  private long unsentWork;

  private long toldCommitted;
  private long committedAtTick;
  private long toldHorizon;
  private long toldUnvouched;
  private long latestBatch;
  private boolean complete;
  private String objection = "";
  private MemoryState memory = MemoryState.MEMORY_ROOMY;
  private boolean queued;
  private boolean retired;

  /**
   * @param number its place among the term's members
   * @param asksFirst whether to send no entry until the member has said which it has
   */
  BackupProgress(Primary primary, Link link, int number, TermStart start, boolean asksFirst) {
    this.primary = primary;
    this.link = link;
    this.number = number;
    member = primary.term().getMembers(number);
    machine = primary.machine;
    this.start = start;
    this.asksFirst = asksFirst;
    term = primary.term().getNumber();
    shard = primary.replica.id.packed();
    sent = start.getCommitted();
    toldHorizon = start.getHorizon();
    toldUnvouched = machine.vouched(number);
    link.retain();
    wake();
  }

  private boolean joined() {
    return synced() >= start.getLast();
  }

  private long synced() {
    return machine.synced(number);
  }

  boolean complete() {
    return complete;
  }

  String objection() {
    return objection;
  }

  MemoryState memory() {
    return memory;
  }

  boolean retired() {
    return retired;
  }

  void retire() {
    retired = true;
    link.arrears().forgive(unsentWork);
    link.release();
  }

  long waitNanos() {
    return link.arrears().waitNanos();
  }

  long stuckNanos() {
    return link.stuckNanos();
  }

  /** The tail has a new entry. */
  void owe(long work) {
    unsentWork += work;
    link.arrears().owe(work);
    wake();
  }

  /** Has a run sent in the next batch. */
  void wake() {
    if (!queued) {
      queued = true;
      link.enqueue(this);
    }
  }

  /** Passes on what no entry has carried, and asks again of a member that was not in order. */
  void tick() {
    // A busy shard's next entry will carry the commit mark.
    boolean untoldForATick = toldCommitted < committedAtTick;
    committedAtTick = primary.tail.committed();
    if (untoldForATick
        || !started
        || sent < primary.tail.last()
        || toldHorizon < primary.replica.coverage().horizon()
        || isOwedWord()
        || !complete
        || !objection.isEmpty()
        || memory != MemoryState.MEMORY_ROOMY) {
      wake();
    }
  }

  private boolean isOwedWord() {
    return joined() && toldUnvouched < machine.vouch();
  }

  /** Fills in the next run, up to about so many bytes. */
  Sent write(ShardRun.Builder run, int room) {
    queued = false;
    Tail tail = primary.tail;
    toldCommitted = tail.committed();
    run.setShard(shard).setTerm(term).setCommitted(toldCommitted);
    if (!started) {
      run.setStart(start);
      started = true;
    }
    if (toldHorizon < primary.replica.coverage().horizon()) {
      toldHorizon = primary.replica.coverage().horizon();
      run.setHorizon(toldHorizon);
    }
    if (isOwedWord()) {
      toldUnvouched = machine.vouch();
      run.setUnvouchedFrom(toldUnvouched);
    }
    long after = sent;
    long last = asksFirst && synced() < 0 ? after : tail.last();
    int bytes = addEntries(run, after, last, complete, room);
    sent += run.getEntriesCount();
    long work = unsentWork;
    if (sent < tail.last()) {
      work = Math.min(work, bytes);
    }
    if (sent < last && bytes >= room) {
      wake();
    }
    unsentWork -= work;
    long through = run.hasStart() || sent > after ? sent : -1;
    return new Sent(
        this,
        attempt,
        run.hasStart(),
        after,
        through,
        run.getUnvouchedFrom(),
        complete,
        machine.questions(),
        work);
  }

  /** A link keeps no entries while it waits, or a host's many links could fill its heap. */
  ShardRun writeAgain(Sent earlier) {
    ShardRun.Builder run = ShardRun.newBuilder().setShard(shard).setTerm(term);
    if (earlier.isVoid()) {
      return run.build();
    }
    run.setCommitted(primary.tail.committed()).setHorizon(toldHorizon);
    run.setUnvouchedFrom(earlier.unvouchedFrom());
    if (earlier.starts()) {
      run.setStart(start);
    }
    long after = Math.max(earlier.after(), synced());
    addEntries(run, after, earlier.through(), earlier.toComplete(), Integer.MAX_VALUE);
    if (after + run.getEntriesCount() < earlier.through()) {
      // Later runs would be turned away for good, and block the link for every other shard.
      attempt++;
      started = synced() >= 0;
      toldUnvouched = machine.vouched(number);
      sent = Math.max(synced(), start.getCommitted());
    }
    return run.build();
  }

  /**
   * Stops once the room is used, or before a damaged entry that may yet be avoided. Returns the
   * bytes added.
   */
  private int addEntries(
      ShardRun.Builder run, long after, long through, boolean toComplete, int room) {
    Store.Tail onDisk = null;
    int bytes = 0;
    for (long position = after + 1; position <= through && bytes < room; position++) {
      Pending change = primary.tail.at(position);
      boolean whole = !toComplete && (change.needsBody || position <= start.getLast());
      ShardEntry entry = change.entry;
      if (entry == null || (whole && entry.getKind() == ShardEntry.Kind.HEAD)) {
        onDisk = onDisk == null ? primary.replica.disk().tail() : onDisk;
        try {
          entry = whole ? onDisk.whole(position) : onDisk.entry(position);
        } catch (Refusal damaged) {
          if (!primary.mustDoWithoutStates()) {
            primary.cannotRead(damaged);
            break;
          }
          entry = onDisk.front(position).toBuilder().setBodyLost(true).build();
        }
      }
      run.addEntries(entry);
      bytes += entry.getSerializedSize();
    }
    return bytes;
  }

  /** The caller then advances the primary. */
  void acknowledge(long batch, Sent run, RunRemark remark) {
    if (run.isVoid()) {
      return;
    }
    if (remark.getVerdict() == RunRemark.Verdict.SEALED) {
      primary.deposed();
      return;
    }
    boolean wasJoined = joined();
    boolean wasComplete = complete;
    boolean wasHeard = synced() >= 0;
    machine.heard(
        number, Math.max(run.through(), remark.getLast()), run.unvouchedFrom(), run.question());
    sent = Math.max(sent, synced());
    if ((!wasHeard && sent < primary.tail.last()) || isOwedWord()) {
      wake();
    }

    if (batch >= latestBatch) {
      latestBatch = batch;
      complete = !remark.getIncomplete();
      objection = remark.getObjection();
      memory = remark.getMemory();
    }
    if (wasJoined != joined() || wasComplete != complete) {
      primary.membersChanged();
    }
  }
}
