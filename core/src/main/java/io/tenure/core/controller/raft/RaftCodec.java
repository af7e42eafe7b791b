package io.tenure.core.controller.raft;

import com.google.protobuf.ByteString;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.tenure.core.wire.ControlBatch;
import io.tenure.core.wire.ControlEntry;
import io.tenure.core.wire.ControlMark;
import io.tenure.core.wire.RaftEnvelope;
import io.tenure.core.wire.VoterSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns MicroRaft's objects into the wire schema and back. */
final class RaftCodec {
  static final String GROUP = "controller";
  static final RaftModelFactory MODELS = new DefaultRaftModelFactory();
  private static final int APPEND_BYTES = 4 << 20;

  private RaftCodec() {}

  static ControlEntry encode(LogEntry entry) {
    var encoded = ControlEntry.newBuilder().setIndex(entry.getIndex()).setTerm(entry.getTerm());
    return entry.getOperation() instanceof UpdateRaftGroupMembersOp change
        ? encoded.setVoters(Voter.toSet(Voter.unpadded(change.getMembers()), 0)).build()
        : encoded.setBatch((ControlBatch) entry.getOperation()).build();
  }

  static LogEntry decode(ControlEntry entry) {
    return MODELS
        .createLogEntryBuilder()
        .setIndex(entry.getIndex())
        .setTerm(entry.getTerm())
        .setOperation(entry.hasVoters() ? change(Voter.of(entry.getVoters())) : entry.getBatch())
        .build();
  }

  /** The library reads the endpoint and mode only to stop a removed member, which we do. */
  static UpdateRaftGroupMembersOp change(List<Voter> voters) {
    List<RaftEndpoint> members = Voter.padded(voters);
    return MODELS
        .createUpdateRaftGroupMembersOpBuilder()
        .setMembers(members)
        .setVotingMembers(members)
        .setEndpoint(Voter.ABSENTEE)
        .setMode(MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER)
        .build();
  }

  static VoterSet encode(RaftGroupMembersView view) {
    return Voter.toSet(Voter.unpadded(view.getMembers()), view.getLogIndex());
  }

  static RaftGroupMembersView decode(VoterSet set) {
    List<RaftEndpoint> members = Voter.padded(Voter.of(set));
    return MODELS
        .createRaftGroupMembersViewBuilder()
        .setLogIndex(set.getIndex())
        .setMembers(members)
        .setVotingMembers(members)
        .build();
  }

  static SnapshotChunk chunk(
      ControlMark mark, VoterSet voters, int index, int count, ByteString bytes) {
    return MODELS
        .createSnapshotChunkBuilder()
        .setIndex(mark.getIndex())
        .setTerm(mark.getTerm())
        .setGroupMembersView(decode(voters))
        .setSnapshotChunkIndex(index)
        .setSnapshotChunkCount(count)
        .setOperation(bytes)
        .build();
  }

  /** From a leader whose log ends there, to the voter that should succeed it. */
  static RaftMessage invitation(RaftEndpoint leader, int term, int lastTerm, long lastIndex) {
    return MODELS
        .createTriggerLeaderElectionRequestBuilder()
        .setGroupId(GROUP)
        .setSender(leader)
        .setTerm(term)
        .setLastLogTerm(lastTerm)
        .setLastLogIndex(lastIndex)
        .build();
  }

  static RaftEnvelope.Builder encode(RaftMessage message) {
    var out = RaftEnvelope.newBuilder().setTerm(message.getTerm());
    return switch (message) {
      case AppendEntriesRequest m ->
          out.setAppend(encodeAppend(m))
              .setQueryNumber(m.getQuerySequenceNumber())
              .setFlowNumber(m.getFlowControlSequenceNumber());
      case AppendEntriesSuccessResponse m ->
          out.setAppendedThrough(m.getLastLogIndex())
              .setQueryNumber(m.getQuerySequenceNumber())
              .setFlowNumber(m.getFlowControlSequenceNumber());
      case AppendEntriesFailureResponse m ->
          out.setAppendFailedAt(m.getExpectedNextIndex())
              .setQueryNumber(m.getQuerySequenceNumber())
              .setFlowNumber(m.getFlowControlSequenceNumber());
      case InstallSnapshotRequest m ->
          out.setInstall(encodeInstall(m))
              .setQueryNumber(m.getQuerySequenceNumber())
              .setFlowNumber(m.getFlowControlSequenceNumber());
      case InstallSnapshotResponse m ->
          out.setChunkRequest(
                  RaftEnvelope.ChunkRequest.newBuilder()
                      .setIndex(m.getSnapshotIndex())
                      .setChunkIndex(m.getRequestedSnapshotChunkIndex()))
              .setQueryNumber(m.getQuerySequenceNumber())
              .setFlowNumber(m.getFlowControlSequenceNumber());
      case PreVoteRequest m ->
          out.setPreVoteRequest(Marks.of(0, m.getLastLogTerm(), m.getLastLogIndex()));
      case PreVoteResponse m -> out.setPreVoteGranted(m.isGranted());
      case VoteRequest m ->
          out.setVoteRequest(Marks.of(0, m.getLastLogTerm(), m.getLastLogIndex()))
              .setInvited(!m.isSticky());
      case TriggerLeaderElectionRequest m ->
          out.setStandNow(Marks.of(0, m.getLastLogTerm(), m.getLastLogIndex()));
      case VoteResponse m -> out.setVoteGranted(m.isGranted());
      default -> throw new IllegalArgumentException("no encoding for " + message);
    };
  }

  private static RaftEnvelope.Append.Builder encodeAppend(AppendEntriesRequest request) {
    var append =
        RaftEnvelope.Append.newBuilder()
            .setPrevious(Marks.of(0, request.getPreviousLogTerm(), request.getPreviousLogIndex()))
            .setCommitIndex(request.getCommitIndex());
    // The library counts entries, not bytes. It sends again whatever is left off here.
    int bytes = 0;
    for (LogEntry entry : request.getLogEntries()) {
      ControlEntry encoded = encode(entry);
      append.addEntries(encoded);
      bytes += encoded.getSerializedSize();
      if (bytes >= APPEND_BYTES) {
        break;
      }
    }
    return append;
  }

  private static RaftEnvelope.Install.Builder encodeInstall(InstallSnapshotRequest request) {
    var install =
        RaftEnvelope.Install.newBuilder()
            .setMark(Marks.of(0, request.getSnapshotTerm(), request.getSnapshotIndex()))
            .setVoters(encode(request.getGroupMembersView()))
            .setChunkCount(request.getTotalSnapshotChunkCount())
            .setFromLeader(request.isSenderLeader());
    SnapshotChunk chunk = request.getSnapshotChunk();
    return chunk == null
        ? install
        : install
            .setChunkIndex(chunk.getSnapshotChunkIndex())
            .setChunk((ByteString) chunk.getOperation());
  }

  /** Null for a kind of message that this release does not know. */
  static @Nullable RaftMessage decode(RaftEnvelope in) {
    Voter sender = Voter.of(in.getFrom());
    return switch (in.getBodyCase()) {
      case APPEND ->
          MODELS
              .createAppendEntriesRequestBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(in.getTerm())
              .setPreviousLogTerm(in.getAppend().getPrevious().getTerm())
              .setPreviousLogIndex(in.getAppend().getPrevious().getIndex())
              .setCommitIndex(in.getAppend().getCommitIndex())
              .setLogEntries(
                  in.getAppend().getEntriesList().stream().map(RaftCodec::decode).toList())
              .setQuerySequenceNumber(in.getQueryNumber())
              .setFlowControlSequenceNumber(in.getFlowNumber())
              .build();
      case APPENDED_THROUGH ->
          MODELS
              .createAppendEntriesSuccessResponseBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(in.getTerm())
              .setLastLogIndex(in.getAppendedThrough())
              .setQuerySequenceNumber(in.getQueryNumber())
              .setFlowControlSequenceNumber(in.getFlowNumber())
              .build();
      case APPEND_FAILED_AT ->
          MODELS
              .createAppendEntriesFailureResponseBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(in.getTerm())
              .setExpectedNextIndex(in.getAppendFailedAt())
              .setQuerySequenceNumber(in.getQueryNumber())
              .setFlowControlSequenceNumber(in.getFlowNumber())
              .build();
      case INSTALL -> decodeInstall(sender, in);
      case CHUNK_REQUEST ->
          MODELS
              .createInstallSnapshotResponseBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(in.getTerm())
              .setSnapshotIndex(in.getChunkRequest().getIndex())
              .setRequestedSnapshotChunkIndex(in.getChunkRequest().getChunkIndex())
              .setQuerySequenceNumber(in.getQueryNumber())
              .setFlowControlSequenceNumber(in.getFlowNumber())
              .build();
      case PRE_VOTE_REQUEST ->
          MODELS
              .createPreVoteRequestBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(in.getTerm())
              .setLastLogTerm(in.getPreVoteRequest().getTerm())
              .setLastLogIndex(in.getPreVoteRequest().getIndex())
              .build();
      case PRE_VOTE_GRANTED ->
          MODELS
              .createPreVoteResponseBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(in.getTerm())
              .setGranted(in.getPreVoteGranted())
              .build();
      case VOTE_REQUEST ->
          MODELS
              .createVoteRequestBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(in.getTerm())
              .setLastLogTerm(in.getVoteRequest().getTerm())
              .setLastLogIndex(in.getVoteRequest().getIndex())
              .setSticky(!in.getInvited())
              .build();
      case STAND_NOW ->
          invitation(sender, in.getTerm(), in.getStandNow().getTerm(), in.getStandNow().getIndex());
      case VOTE_GRANTED ->
          MODELS
              .createVoteResponseBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(in.getTerm())
              .setGranted(in.getVoteGranted())
              .build();
      case BODY_NOT_SET -> null;
    };
  }

  private static RaftMessage decodeInstall(Voter sender, RaftEnvelope in) {
    RaftEnvelope.Install install = in.getInstall();
    return MODELS
        .createInstallSnapshotRequestBuilder()
        .setGroupId(GROUP)
        .setSender(sender)
        .setTerm(in.getTerm())
        .setSenderLeader(install.getFromLeader())
        .setSnapshotTerm(install.getMark().getTerm())
        .setSnapshotIndex(install.getMark().getIndex())
        .setTotalSnapshotChunkCount(install.getChunkCount())
        .setSnapshotChunk(
            install.hasChunk()
                ? chunk(
                    install.getMark(),
                    install.getVoters(),
                    install.getChunkIndex(),
                    install.getChunkCount(),
                    install.getChunk())
                : null)
        .setSnapshottedMembers(List.of(sender))
        .setGroupMembersView(decode(install.getVoters()))
        .setQuerySequenceNumber(in.getQueryNumber())
        .setFlowControlSequenceNumber(in.getFlowNumber())
        .build();
  }
}
