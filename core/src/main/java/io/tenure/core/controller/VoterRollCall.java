package io.tenure.core.controller;

import io.tenure.core.controller.raft.Consensus;
import io.tenure.core.controller.raft.Voter;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Delays;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.work.Timings;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the voters that a quorum can count on. That a voter's host is up says too little: it may
 * have lost its log, or have restarted and not vote yet.
 */
record VoterRollCall(Scheduler scheduler, Consensus consensus) {
  private static final long PATIENCE_NANOS = 2 * Timings.BEAT_NANOS;

  Async<Map<String, Boolean>> call() {
    return Delays.until(scheduler, PATIENCE_NANOS, () -> consensus.settledVoters() != null)
        .then(_ -> call(voters()));
  }

  private Async<Map<String, Boolean>> call(List<Voter> voters) {
    long since = scheduler.nowNanos();
    // The silence of one that has never answered counts from when it is first looked up.
    voters.forEach(consensus::silenceNanos);
    return consensus
        .confirmLeadership()
        .then(
            _ ->
                Delays.until(
                    scheduler, PATIENCE_NANOS, () -> !answers(voters, since).containsValue(false)))
        .then(
            _ ->
                voters.equals(consensus.settledVoters())
                    ? Async.of(answers(voters, since))
                    : call());
  }

  private Map<String, Boolean> answers(List<Voter> voters, long sinceNanos) {
    var answers = new TreeMap<String, Boolean>();
    for (Voter voter : voters) {
      long waited = scheduler.nowNanos() - sinceNanos;
      answers.put(
          voter.name(),
          voter.serial() == consensus.serial() || consensus.silenceNanos(voter) < waited);
    }
    return answers;
  }

  private List<Voter> voters() {
    List<Voter> voters = consensus.settledVoters();
    if (voters == null) {
      throw new Refusal(ErrorCode.UNAVAILABLE, "the controller's voters are changing", 500);
    }
    return voters;
  }
}
