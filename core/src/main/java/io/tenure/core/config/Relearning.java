package io.tenure.core.config;

import io.tenure.core.config.change.Seats;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterCard;
import io.tenure.core.wire.ConfigBallot;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.SurveyReply;
import io.tenure.core.wire.SurveyRequest;
import io.tenure.core.wire.VoteAnswer;
import io.tenure.core.wire.VoteCommand;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a recovered controller's abstention. Sitting out the next version would stop a group of one
 * or two clusters for good, so it runs phase 1 among enough of the others to meet every majority.
 * That shows any vote of its own that mattered, and ends the ballots in which one could still.
 * Where too few others remember their votes, it asks every cluster that may have heard an outcome.
 */
final class Relearning {
  private static final Logger LOG = LoggerFactory.getLogger(Relearning.class);

  /** Far more rounds than a proposer can be ahead of what the other clusters have seen. */
  private static final long SKIPPED_ROUNDS = 1_000_000;

  private final Parts parts;
  private final Acceptor acceptor;
  private boolean running;
  private final Set<String> silent = new TreeSet<>();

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

  /** On the leader: why it still abstains, if an operator can end that; otherwise null. */
  @Nullable String obstacle() {
    return silent.isEmpty() || !acceptor.abstains()
        ? null
        : ("too few clusters remember the last vote, and %s may have heard its outcome but do not"
                + " answer; start them, or if they are off for good, run `tenure cluster recover"
                + " --ignore-silent`")
            .formatted(silent);
  }

  /** An operator's word that no silent cluster has a later version. */
  Async<Done> ignoreSilent() {
    if (!acceptor.abstains() || !parts.controller().clusterRuns(Release.V0_3_1)) {
      throw new Refusal(
          ErrorCode.INVALID, "this cluster has no rebuild that waits for other clusters' answers");
    }
    return acceptor.commit(VoteCommand.newBuilder().setIgnoreSilent(true)).map(_ -> Done.DONE);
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
    int needed = joined.size() - joined.size() / 2;
    Async<List<VoteAnswer>> enough =
        needed > answers.size()
            ? Async.refused(new Refusal(ErrorCode.UNAVAILABLE, "it is the only joined cluster"))
            : Async.first(
                needed, answers.stream().map(each -> each.map(Relearning::sure)).toList());
    return enough.recover(
        tooFew -> Async.all(answers).then(all -> askBystanders(base).map(_ -> all)));
  }

  /** Spare and retired clusters have no vote, but they hear of each version, and may be in it. */
  private Async<Done> askBystanders(Configuration base) {
    return Async.all(
            parts.knowledge().cards().all().stream()
                .filter(card -> isBystander(base, card.getId()))
                .map(card -> requireNothingLater(card, base.getVersion()))
                .toList())
        .map(_ -> Done.DONE);
  }

  private boolean isBystander(Configuration base, long cluster) {
    return cluster != parts.clusterId()
        && Seats.of(base, cluster) == null
        && base.getSeatsList().stream()
            .noneMatch(seat -> seat.getClusterId() == cluster && seat.getAbandonedVersion() != 0);
  }

  private Async<Done> requireNothingLater(ClusterCard card, long version) {
    var request = SurveyRequest.newBuilder().setTo(card.getId()).build();
    return parts
        .calls()
        .call(card.getId(), request, SurveyReply.class)
        .handle(
            reply -> {
              silent.remove(card.getName());
              if (reply.getVersion() > version) {
                acceptor.catchUp(reply.getVersion());
                throw new Refusal(ErrorCode.UNAVAILABLE, card.getName() + " has a later version");
              }
              return Async.DONE;
            },
            silence -> {
              silent.add(card.getName());
              return acceptor.state().getIgnoresSilent() ? Async.DONE : Async.refused(silence);
            });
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
