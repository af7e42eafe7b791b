package io.tenure.core.shard.replication;

import io.tenure.core.rpc.Refusal;
import io.tenure.core.store.Store;
import io.tenure.core.wire.MemoryState;
import io.tenure.core.wire.RunRemark;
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
      CommitMachine machine,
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
      if (!isVoid() && question > machine.answered(backup.number)) {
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

  // What the member last said of itself.
  private boolean complete;
  boolean newcomer;
  String objection = "";
  MemoryState memory = MemoryState.MEMORY_ROOMY;

  boolean retired;

  private final CommitMachine machine;
  private final int number;
  private final Link link;

  private final long term;
  private final TermStart start;
  private final long startsAfter;
  private final boolean asksFirst;
  private boolean started;

  /** Rises when all that is unanswered must be written afresh. */
  private int attempt;

  private long sent;
  private long unsentWork;

  private long toldCommitted;
  private long committedAtTick;
  private long toldHorizon;
  private boolean owesHorizon;
  private long toldUnvouched;
  private long latestBatch;
  private boolean queued;
  private boolean held;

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
    startsAfter = start.getLast();
    sent = start.getCommitted();
    toldHorizon = start.getHorizon();
    toldUnvouched = machine.vouched(number);
    link.retain();
    wake();
  }

  private boolean joined() {
    return synced() >= startsAfter;
  }

  private long synced() {
    return machine.synced(number);
  }

  boolean complete() {
    return complete;
  }

  void retire() {
    retired = true;
    link.arrears.forgive(unsentWork);
    link.release(primary.shard);
  }

  long waitNanos() {
    return link.arrears.waitNanos();
  }

  long stuckNanos() {
    return link.stuckNanos();
  }

  /** The tail has a new entry. */
  void owe(long work) {
    unsentWork += work;
    link.arrears.owe(work);
  }

  /** Has a run sent; if it is patient, by the next pulse. */
  void wake(boolean patient) {
    if (!patient) {
      wake();
    } else if (!queued && !held) {
      held = true;
      link.hold(this);
    }
  }

  void hurry() {
    if (held) {
      wake();
    }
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
    owesHorizon = toldHorizon < primary.replica.coverage().horizon();
    if (untoldForATick
        || !started
        || sent < primary.tail.last()
        || owesHorizon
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

  /** Writes the next run, with entries until the batch has about so many bytes. */
  Sent write(BatchWriter batch, int limit) {
    queued = false;
    held = false;
    Tail tail = primary.tail;
    toldCommitted = tail.committed();
    long word = isOwedWord() ? machine.vouch() : 0;
    toldUnvouched = Math.max(toldUnvouched, word);
    ShardRun rare = ShardRun.getDefaultInstance();
    boolean starts = !started;
    if (starts || owesHorizon) {
      toldHorizon = primary.replica.coverage().horizon();
      rare = rareFields(starts);
      started = true;
      owesHorizon = false;
    }
    batch.beginRun(primary.shard, term, toldCommitted, word, rare);
    long after = sent;
    long last = asksFirst && synced() < 0 ? after : tail.last();
    int from = batch.size();
    sent = addEntries(batch, after, last, complete, limit);
    long work = sent < tail.last() ? Math.min(unsentWork, batch.size() - from) : unsentWork;
    unsentWork -= work;
    if (sent < last && batch.size() >= limit) {
      wake();
    }
    long through = starts || sent > after ? sent : -1;
    return new Sent(
        this, machine, attempt, starts, after, through, word, complete, machine.questions(), work);
  }

  /** A link keeps no entries while it waits, or a host's many links could fill its heap. */
  void writeAgain(BatchWriter batch, Sent earlier) {
    if (earlier.isVoid()) {
      batch.beginRun(primary.shard, term, 0, 0, ShardRun.getDefaultInstance());
      return;
    }
    batch.beginRun(
        primary.shard,
        term,
        primary.tail.committed(),
        earlier.unvouchedFrom(),
        rareFields(earlier.starts()));
    long after = Math.max(earlier.after(), synced());
    long reached =
        addEntries(batch, after, earlier.through(), earlier.toComplete(), Integer.MAX_VALUE);
    if (reached < earlier.through()) {
      // Later runs would be turned away for good, and block the link for every other shard.
      attempt++;
      started = synced() >= 0;
      toldUnvouched = machine.vouched(number);
      sent = Math.max(synced(), start.getCommitted());
    }
  }

  private ShardRun rareFields(boolean starts) {
    ShardRun.Builder fields = ShardRun.newBuilder().setHorizon(toldHorizon);
    return (starts ? fields.setStart(start) : fields).build();
  }

  /**
   * Stops once the batch has so many bytes, or before a damaged entry that may yet be avoided.
   * Returns the position that it reached.
   */
  private long addEntries(
      BatchWriter batch, long after, long through, boolean toComplete, int limit) {
    Store.Tail onDisk = null;
    long position = after + 1;
    for (; position <= through && batch.size() < limit; position++) {
      Pending change = primary.tail.at(position);
      boolean whole = !toComplete && (change.needsBody || position <= startsAfter);
      if (change.addTo(batch, whole)) {
        continue;
      }
      onDisk = onDisk == null ? primary.replica.disk().tail() : onDisk;
      try {
        batch.add(whole ? onDisk.whole(position) : onDisk.entry(position));
      } catch (Refusal damaged) {
        if (!primary.mustDoWithoutStates()) {
          primary.cannotRead(damaged);
          break;
        }
        batch.add(onDisk.front(position).toBuilder().setBodyLost(true).build());
      }
    }
    return position - 1;
  }

  /** Says whether the primary should advance. */
  boolean acknowledge(long batch, Sent run, RunRemark remark) {
    if (run.isVoid()) {
      return false;
    }
    if (remark.getVerdict() == RunRemark.Verdict.SEALED) {
      primary.deposed();
      return false;
    }
    boolean wasJoined = joined();
    boolean wasHeard = synced() >= 0;
    long through = Math.max(run.through(), remark.getLast());
    boolean due = machine.heard(number, through, run.unvouchedFrom(), run.question());
    if (!wasJoined) {
      sent = Math.max(sent, synced());
      if ((!wasHeard && sent < primary.tail.last()) || isOwedWord()) {
        wake();
      }
    }
    boolean wasComplete = complete;
    if (batch >= latestBatch) {
      latestBatch = batch;
      complete = !remark.getIncomplete();
      newcomer = remark.getNewcomer();
      // Checked first, since storing a reference in an old object is dear even if it is the same.
      if (!objection.equals(remark.getObjection()) || memory != remark.getMemory()) {
        objection = remark.getObjection();
        memory = remark.getMemory();
      }
    }
    if (wasJoined != joined() || wasComplete != complete) {
      primary.membersChanged();
    }
    return due;
  }

  /** For {@link ShardLookahead}. */
  long peek() {
    return latestBatch + attempt;
  }
}
