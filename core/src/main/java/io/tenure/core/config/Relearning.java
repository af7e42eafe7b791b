package io.tenure.core.config;

import io.tenure.core.config.change.Seats;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ConfigBallot;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.VoteAnswer;
import io.tenure.core.wire.VoteCommand;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a recovered controller's abstention. Sitting out the next version would stop a group of one
 * or two clusters for good, so it runs phase 1 among enough of the others to meet every majority.
 * That shows any vote of its own that mattered, and ends the ballots in which one could still.
 */
final class Relearning {
  private static final Logger LOG = LoggerFactory.getLogger(Relearning.class);

  /** Far more rounds than a proposer can be ahead of what the other clusters have seen. */
  private static final long SKIPPED_ROUNDS = 1_000_000;

  private final Parts parts;
  private final Acceptor acceptor;
  private boolean running;

  Relearning(Parts parts, Acceptor acceptor) {
    this.parts = parts;
    this.acceptor = acceptor;
    acceptor.onChange(this::review);
    parts.controller().onLeadership(this::review);
  }

  void review() {
    Configuration base = acceptor.configuration();
    if (running
        || !acceptor.abstains()
        || !parts.controller().leading()
        || parts.held().version() > base.getVersion()) {
      return;
    }
    running = true;
    LOG.info("abstaining on configuration {} until others are asked", base.getVersion() + 1);
    poll(base, ConfigBallot.getDefaultInstance())
        .then(answers -> fence(base, answers))
        .always(() -> running = false);
  }

  private Async<VoteAnswer> fence(Configuration base, List<VoteAnswer> seen) {
    long highest = seen.stream().mapToLong(each -> each.getPromised().getRound()).max().orElse(0);
    var ballot =
        ConfigBallot.newBuilder()
            .setRound(highest + SKIPPED_ROUNDS)
            .setAttempt(parts.ports().random().nextLong())
            .build();
    return poll(base, ballot)
        .then(
            answers -> {
              var found = VoteCommand.Relearn.newBuilder().setVersion(base.getVersion() + 1);
              found.setPromised(
                  answers.stream()
                      .map(VoteAnswer::getPromised)
                      .reduce(ballot, (a, b) -> VoteMachine.BALLOTS.compare(a, b) < 0 ? b : a));
              Round.latestVote(answers).ifPresent(found::setVote);
              parts.count("configuration_vote_relearned");
              return acceptor.commit(VoteCommand.newBuilder().setRelearn(found));
            });
  }

  /** Enough clusters that have forgotten nothing; failing that, every one that there is. */
  private Async<List<VoteAnswer>> poll(Configuration base, ConfigBallot ballot) {
    List<Seat> joined = Seats.joined(base);
    List<Async<VoteAnswer>> answers =
        joined.stream()
            .filter(seat -> seat.getClusterId() != parts.clusterId())
            .map(seat -> prepare(seat, base, ballot))
            .toList();
    int needed = Math.min(answers.size(), joined.size() - joined.size() / 2);
    return Async.first(needed, answers.stream().map(each -> each.map(Relearning::sure)).toList())
        .recover(tooFew -> Async.all(answers));
  }

  private Async<VoteAnswer> prepare(Seat seat, Configuration base, ConfigBallot ballot) {
    var prepare = VoteCommand.Prepare.newBuilder().setBase(base).setBallot(ballot);
    var command = VoteCommand.newBuilder().setTo(seat.getClusterId()).setPrepare(prepare).build();
    return parts
        .calls()
        .call(seat.getClusterId(), command, VoteAnswer.class)
        .map(
            answer -> {
              if (answer.getVersion() != base.getVersion()) {
                acceptor.catchUp(answer.getVersion());
                throw Round.objection(seat, "is at version " + answer.getVersion());
              }
              return answer;
            });
  }

  private static VoteAnswer sure(VoteAnswer answer) {
    if (answer.getOutcome() == VoteAnswer.Outcome.ABSTAINS) {
      throw new Refusal(ErrorCode.UNAVAILABLE, "it was recovered too");
    }
    return answer;
  }
}
