package io.tenure.core.controller.raft;

import com.google.protobuf.ByteString;
import io.tenure.core.port.BootMemory;
import io.tenure.core.port.Ports;
import io.tenure.core.wire.ControlEntry;
import io.tenure.core.wire.ControlMark;
import io.tenure.core.wire.VoterBallot;
import io.tenure.core.wire.VoterCheckpoint;
import io.tenure.core.wire.VoterDelta;
import io.tenure.core.wire.VoterRun;
import io.tenure.core.wire.VoterSet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * All that this host must remember as a voter. Changes show at once and reach the disk later, so
 * whatever depends on one waits in {@link #afterSync}.
 */
final class VoterLog {
  /** The snapshot that the entries follow; a new voter's is empty, and only names the voters. */
  record Snapshot(ControlMark mark, VoterSet voters, List<ByteString> chunks) {}

  private static final long SLOWEST_SYNC_NANOS = Duration.ofSeconds(4).toNanos();
  private static final int MAX_WAITERS = 4_096;

  private record Waiter(long flush, Runnable action) {}

  private final Ports ports;
  private final RaftFiles files;
  private final List<ControlEntry> entries;
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private @Nullable Voter self;
  private VoterBallot ballot;
  private Snapshot snapshot;
  private ControlMark onceReached;
  private boolean truncated;
  private boolean retired;

  private int entriesWritten;
  private boolean ballotChanged;
  private boolean checkpointDue;
  private long flushesAsked;
  private long flushesDone;
  private boolean writing;
  private long lastSyncNanos;
  private long priorSyncNanos;

  VoterLog(Ports ports, long disk) {
    this.ports = ports;
    files = new RaftFiles(ports, disk);
    VoterCheckpoint stored = files.load();
    self = stored.hasSelf() ? Voter.of(stored.getSelf()) : null;
    ballot = stored.getBallot();
    truncated = stored.getTruncated();
    onceReached = stored.getOnceReached();
    retired = stored.getRetired();
    snapshot =
        new Snapshot(
            stored.getSnapshotMark(), stored.getSnapshotVoters(), stored.getSnapshotChunksList());
    entries = new ArrayList<>(stored.getEntriesList());
    truncated |= files.endedInBadRecord() && !isSole();
    ports.disk().bootMemory().opened(BootMemory.Log.CONTROLLER, furthest().getIndex());
  }

  /** The voter whose log this is; null if there is none. */
  @Nullable Voter self() {
    return self;
  }

  long era() {
    return snapshot.mark().getEra();
  }

  VoterBallot ballot() {
    return ballot;
  }

  Snapshot snapshot() {
    return snapshot;
  }

  List<ControlEntry> entries() {
    return Collections.unmodifiableList(entries);
  }

  ControlMark last() {
    return entries.isEmpty()
        ? snapshot.mark()
        : Marks.of(era(), entries.getLast().getTerm(), entries.getLast().getIndex());
  }

  /** As of the last entry, committed or not. */
  VoterSet voters() {
    for (ControlEntry entry : entries.reversed()) {
      if (entry.hasVoters()) {
        return entry.getVoters();
      }
    }
    return snapshot.voters();
  }

  private boolean isSole() {
    return Voter.of(voters()).size() == 1;
  }

  /** Whether damage may have cost this log some entries, and none has been added since. */
  boolean truncated() {
    return truncated;
  }

  /** Where it ended before it lost entries to damage, if that is later than {@link #last}. */
  ControlMark furthest() {
    return Marks.later(last(), onceReached);
  }

  boolean retired() {
    return retired;
  }

  void retire() {
    retired = true;
    checkpointDue = true;
    flush();
  }

  long lastSyncNanos() {
    return lastSyncNanos;
  }

  /** What to allow for the next sync. One that met a pause or a full disk says nothing of it. */
  long usualSyncNanos() {
    return Math.min(Math.min(lastSyncNanos, priorSyncNanos), SLOWEST_SYNC_NANOS);
  }

  /** Whether so much waits for a stalled disk that messages had better be lost. */
  boolean backlogged() {
    return waiters.size() >= MAX_WAITERS;
  }

  /** Gives up the present log, for another voter's. */
  void restart(Voter voter, Snapshot first) {
    self = voter;
    retired = false;
    onceReached = ControlMark.getDefaultInstance();
    entries.clear();
    ballot = ballot.toBuilder().setTerm(first.mark().getTerm()).clearVotedFor().build();
    install(first);
  }

  void install(Snapshot later) {
    snapshot = later;
    truncated = false;
    entries.removeIf(entry -> entry.getIndex() <= later.mark().getIndex());
    checkpointDue = true;
    flush();
  }

  void vote(int term, @Nullable Voter votedFor) {
    var changed = ballot.toBuilder().setTerm(term).clearVotedFor();
    change(votedFor == null ? changed : changed.setVotedFor(votedFor.toId()));
  }

  void runs(Iterable<VoterRun> runs) {
    change(ballot.toBuilder().clearRuns().addAllRuns(runs));
  }

  private void change(VoterBallot.Builder changed) {
    ballot = changed.build();
    ballotChanged = true;
    flush();
  }

  void append(ControlEntry entry) {
    entries.add(entry);
    // A checkpoint keeps the list of voters from being lost with a damaged record.
    checkpointDue |= truncated || entry.hasVoters();
    truncated = false;
  }

  void truncateFrom(long index) {
    entries.removeIf(entry -> entry.getIndex() >= index);
    entriesWritten = Math.min(entriesWritten, entries.size());
  }

  void flush() {
    flushesAsked++;
    if (!writing) {
      writing = true;
      ports.scheduler().soon(this::write);
    }
  }

  /** Runs actions in order, each once every earlier flush is on the disk: at once, if they are. */
  void afterSync(Runnable action) {
    if (waiters.isEmpty() && flushesDone == flushesAsked) {
      action.run();
    } else {
      waiters.add(new Waiter(flushesAsked, action));
    }
  }

  private void write() {
    long flush = flushesAsked;
    long began = ports.scheduler().nowNanos();
    long end = last().getIndex();
    ports.disk().bootMemory().mayShrinkTo(BootMemory.Log.CONTROLLER, end);
    Runnable synced = () -> synced(flush, began, end);
    if (checkpointDue || !files.mayAppend()) {
      var state =
          VoterCheckpoint.newBuilder()
              .setBallot(ballot)
              .setTruncated(truncated)
              .setRetired(retired)
              .setSnapshotMark(snapshot.mark())
              .setSnapshotVoters(snapshot.voters())
              .addAllSnapshotChunks(snapshot.chunks())
              .addAllEntries(entries);
      if (Marks.before(last(), onceReached)) {
        state.setOnceReached(onceReached);
      }
      files.checkpoint(self == null ? state : state.setSelf(self.toId()), isSole(), synced);
    } else {
      var delta =
          VoterDelta.newBuilder()
              .setKept(entriesWritten)
              .addAllEntries(entries.subList(entriesWritten, entries.size()));
      // A sole voter has nobody to tell it of a lost record. An empty one after it shows that it
      // had synced, even if its mark is damaged too.
      var proof = VoterDelta.newBuilder().setKept(entries.size()).build();
      ControlMark last = last();
      files.append(
          (ballotChanged ? delta.setBallot(ballot) : delta).build(),
          last,
          isSole() ? () -> files.append(proof, last, synced) : synced);
    }
    entriesWritten = entries.size();
    ballotChanged = false;
    checkpointDue = false;
  }

  private void synced(long flush, long began, long end) {
    ports.disk().bootMemory().synced(BootMemory.Log.CONTROLLER, end);
    priorSyncNanos = lastSyncNanos;
    lastSyncNanos = ports.scheduler().nowNanos() - began;
    flushesDone = flush;
    writing = flushesAsked > flush;
    if (writing) {
      ports.scheduler().soon(this::write);
    }
    while (!waiters.isEmpty() && waiters.element().flush() <= flush) {
      waiters.remove().action().run();
    }
  }
}
