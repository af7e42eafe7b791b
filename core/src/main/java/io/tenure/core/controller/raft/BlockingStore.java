package io.tenure.core.controller.raft;

import static io.tenure.core.controller.raft.RaftCodec.MODELS;

import com.google.protobuf.ByteString;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.persistence.RestoredRaftState;
import io.tenure.core.wire.VoterBallot;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Shows a {@link VoterLog} to MicroRaft as the blocking store that it expects. */
final class BlockingStore implements RaftStore {
  private final VoterLog log;

  /** By the index of their snapshot: one may be taken while a later one is arriving. */
  private final TreeMap<Long, TreeMap<Integer, SnapshotChunk>> chunks = new TreeMap<>();

  private LongConsumer beforeTruncation = _ -> {};

  BlockingStore(VoterLog log) {
    this.log = log;
  }

  /** Told just before the library drops its own entries up to an index. */
  void beforeTruncation(LongConsumer listener) {
    beforeTruncation = listener;
  }

  /** The library's first members are the snapshot's, so those and the role need no storing. */
  RestoredRaftState restore(Voter self) {
    VoterBallot ballot = log.ballot();
    VoterLog.Snapshot snapshot = log.snapshot();
    return new RestoredRaftState(
        MODELS
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(self)
            .setVoting(Voter.of(snapshot.voters()).contains(self))
            .build(),
        RaftCodec.decode(snapshot.voters().toBuilder().setIndex(0).build()),
        MODELS
            .createRaftTermPersistentStateBuilder()
            .setTerm(ballot.getTerm())
            .setVotedFor(ballot.hasVotedFor() ? Voter.of(ballot.getVotedFor()) : null)
            .build(),
        entryOf(snapshot),
        log.entries().stream().map(RaftCodec::decode).toList());
  }

  private static @Nullable SnapshotEntry entryOf(VoterLog.Snapshot snapshot) {
    int count = snapshot.chunks().size();
    if (count == 0) {
      return null;
    }
    var parts = new ArrayList<SnapshotChunk>();
    for (ByteString bytes : snapshot.chunks()) {
      parts.add(RaftCodec.chunk(snapshot.mark(), snapshot.voters(), parts.size(), count, bytes));
    }
    return MODELS
        .createSnapshotEntryBuilder()
        .setIndex(snapshot.mark().getIndex())
        .setTerm(snapshot.mark().getTerm())
        .setGroupMembersView(RaftCodec.decode(snapshot.voters()))
        .setSnapshotChunks(parts)
        .build();
  }

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    log.vote(state.getTerm(), (Voter) state.getVotedFor());
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    entries.forEach(entry -> log.append(RaftCodec.encode(entry)));
  }

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {
    var parts = chunks.computeIfAbsent(chunk.getIndex(), index -> new TreeMap<>());
    parts.put(chunk.getSnapshotChunkIndex(), chunk);
    if (parts.size() == chunk.getSnapshotChunkCount()) {
      // The library goes on to adopt it within this task, and so before the next write.
      chunks.headMap(chunk.getIndex(), true).clear();
      log.install(
          new VoterLog.Snapshot(
              Marks.of(log.era(), chunk.getTerm(), chunk.getIndex()),
              RaftCodec.encode(chunk.getGroupMembersView()),
              parts.values().stream().map(part -> (ByteString) part.getOperation()).toList()));
    }
  }

  @Override
  public void deleteSnapshotChunks(long index, int count) {
    chunks.remove(index);
  }

  @Override
  public void truncateLogEntriesFrom(long index) {
    log.truncateFrom(index);
  }

  /** Installing the snapshot has already dropped them. */
  @Override
  public void truncateLogEntriesUntil(long index) {
    beforeTruncation.accept(index);
  }

  @Override
  public void flush() {
    log.flush();
  }
}
