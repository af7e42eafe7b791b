package io.tenure.core.shard.replication;

import io.tenure.core.wire.MemoryState;
import io.tenure.core.wire.RunRemark;
import io.tenure.core.wire.ShardEntry;
import io.tenure.core.wire.ShardMember;
import io.tenure.core.wire.ShardRun;
import io.tenure.core.wire.TermStart;
import org.jspecify.annotations.Nullable;

/** What a primary has sent to, and heard from, one other member in one term. */
final class BackupProgress {
  /**
   * What the acknowledgement of one run will prove.
   *
   * @param through the position synced, or -1 if the run needed no sync
   * @param question the last read whose confirmation was asked for before the run was sent
   * @param work its part of the link's {@link Arrears}
   */
  record Sent(BackupProgress backup, long through, long question, long work) {}

  final ShardMember member;
  final Primary primary;
  private final Link link;
  private final long shard;
  private final long term;
  private final long startsAfter;
  private @Nullable TermStart unsentStart;
  private long sent;
  private long unsentWork;
  private long synced = -1;
  private long answered;
  private long toldCommitted;
  private long committedAtTick;
  private long toldHorizon;
  private long latestBatch;
  private boolean complete;
  private String objection = "";
  private MemoryState memory = MemoryState.MEMORY_ROOMY;
  private boolean queued;
  private boolean retired;

  BackupProgress(Primary primary, Link link, ShardMember member, long term, TermStart start) {
    this.primary = primary;
    this.link = link;
    this.member = member;
    this.term = term;
    shard = primary.replica().id.packed();
    unsentStart = start;
    startsAfter = start.getLast();
    sent = start.getCommitted();
    toldHorizon = start.getHorizon();
    link.retain();
    wake();
  }

  boolean joined() {
    return synced >= startsAfter;
  }

  long synced() {
    return synced;
  }

  long answered() {
    return answered;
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
    committedAtTick = primary.tail().committed();
    if (untoldForATick
        || toldHorizon < primary.replica().horizon()
        || !complete
        || !objection.isEmpty()
        || memory != MemoryState.MEMORY_ROOMY) {
      wake();
    }
  }

  /** Fills in the next run, up to about so many bytes. */
  Sent write(ShardRun.Builder run, int room) {
    queued = false;
    Tail tail = primary.tail();
    toldCommitted = tail.committed();
    run.setShard(shard).setTerm(term).setCommitted(toldCommitted);
    if (unsentStart != null) {
      run.setStart(unsentStart);
      unsentStart = null;
    }
    if (toldHorizon < primary.replica().horizon()) {
      toldHorizon = primary.replica().horizon();
      run.setHorizon(toldHorizon);
    }
    int left = room;
    while (sent < tail.last() && left > 0) {
      Tail.Change change = tail.at(++sent);
      ShardEntry entry = complete ? change.entry : change.whole;
      run.addEntries(entry);
      left -= entry.getSerializedSize();
    }
    long work = unsentWork;
    if (sent < tail.last()) {
      work = Math.min(work, room - left);
      wake();
    }
    unsentWork -= work;
    return new Sent(this, run.hasStart() || left < room ? sent : -1, primary.questions(), work);
  }

  /** The caller then advances the leader. */
  void acknowledge(long batch, Sent run, RunRemark remark) {
    if (retired) {
      return;
    }
    if (remark.getVerdict() == RunRemark.Verdict.SEALED) {
      primary.deposed();
      return;
    }
    boolean wasJoined = joined();
    boolean wasComplete = complete;
    synced = Math.max(synced, run.through());
    answered = Math.max(answered, run.question());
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
