package io.tenure.core.config;

import io.tenure.core.config.change.Seats;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ConfigBallot;
import io.tenure.core.wire.ConfigVote;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.VoteAnswer;
import io.tenure.core.wire.VoteCommand;
import io.tenure.protocol.wire.ErrorCode;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** One ballot of Paxos for the version after a base. */
final class Round {
  static final String BOUND_ELSEWHERE =
      "belongs to another group, or is founding one. If that founding failed, start the clusters"
          + " that it listed; if they are gone, form this one again from empty folders";

  private final Parts parts;
  private final Configuration base;
  private final ConfigBallot ballot;
  private final Supplier<Async<Done>> lastCheck;
  private final Async<Configuration> chosen = new Async<>();
  private long outbidBy;
  private boolean askedForVotes;

  Round(Parts parts, Configuration base, long number, Supplier<Async<Done>> lastCheck) {
    this.parts = parts;
    this.base = base;
    this.lastCheck = lastCheck;
    long attempt = parts.ports().random().nextLong();
    ballot = ConfigBallot.newBuilder().setRound(number).setAttempt(attempt).build();
  }

  /**
   * Chooses the value, or the one that some cluster has already voted for.
   *
   * @param fresh no cluster is known to have voted for the value, so it has yet to be vetted
   */
  Async<Configuration> run(Configuration value, boolean fresh) {
    List<Seat> electors = electors(value);
    Map<Integer, Async<VoteAnswer>> answers = new LinkedHashMap<>();
    electors.forEach(seat -> answers.put(seat.getId(), prepare(seat)));
    List<Seat> staying = fresh ? Seats.joined(value) : List.of();
    for (Seat seat : staying) {
      answers.computeIfAbsent(
          seat.getId(), id -> ask(seat, VoteCommand.newBuilder().setLearn(base)));
    }
    Function<Seat, Async<VoteAnswer>> answer = seat -> answers.get(seat.getId());
    quorum(electors, answer)
        .then(
            promises ->
                latestVote(promises)
                    .map(vote -> Async.of(vote.getValue()))
                    .orElseGet(() -> fresh ? vetted(value, answer) : Async.of(value)))
        .then(winner -> accept(electors, winner))
        .forwardTo(chosen);
    return chosen;
  }

  /** The round of a higher ballot that ended this one, or 0. */
  long outbidBy() {
    return outbidBy;
  }

  /** Whether a cluster may have voted in this round, whatever its outcome. */
  boolean askedForVotes() {
    return askedForVotes;
  }

  private Async<VoteAnswer> prepare(Seat seat) {
    var prepare = VoteCommand.Prepare.newBuilder().setBase(base).setBallot(ballot);
    return ask(seat, VoteCommand.newBuilder().setPrepare(prepare));
  }

  static Optional<ConfigVote> latestVote(List<VoteAnswer> promises) {
    return promises.stream()
        .filter(VoteAnswer::hasVote)
        .map(VoteAnswer::getVote)
        .max(Comparator.comparing(ConfigVote::getBallot, VoteMachine.BALLOTS));
  }

  static <T> Async<List<T>> majority(List<Seat> seats, Function<Seat, Async<T>> answer) {
    return Async.first(seats.size() / 2 + 1, seats.stream().map(answer).toList());
  }

  /** Its refusal has every cluster's reason so far, as any one of them may name the way out. */
  private static Async<List<VoteAnswer>> quorum(
      List<Seat> electors, Function<Seat, Async<VoteAnswer>> answer) {
    List<Async<VoteAnswer>> answers = electors.stream().map(answer).toList();
    return Async.first(electors.size() / 2 + 1, answers)
        .recover(
            tooFew -> {
              var reasons =
                  answers.stream()
                      .map(Async::refusal)
                      .filter(Objects::nonNull)
                      .map(Refusal::reason);
              throw new Refusal(tooFew.code(), reasons.collect(Collectors.joining("; ")), 1_000);
            });
  }

  /** The clusters joined in the base; for the first configuration, the founder alone. */
  private List<Seat> electors(Configuration value) {
    return base.getVersion() > 0
        ? Seats.joined(base)
        : Seats.joined(value).stream().filter(s -> s.getClusterId() == value.getGroup()).toList();
  }

  /** Every added cluster consents, and the new list has a live majority to make the next change. */
  private Async<Configuration> vetted(
      Configuration value, Function<Seat, Async<VoteAnswer>> answer) {
    List<Seat> joined = Seats.joined(value);
    List<Async<VoteAnswer>> consents =
        joined.stream()
            .filter(seat -> seat.getJoinedVersion() == value.getVersion())
            .map(answer)
            .toList();
    return Async.all(consents)
        .then(all -> majority(joined, answer))
        .then(enough -> lastCheck.get())
        .map(passed -> value);
  }

  private Async<Configuration> accept(List<Seat> electors, Configuration value) {
    if (chosen.isDone()) {
      return chosen;
    }
    askedForVotes = true;
    var vote = ConfigVote.newBuilder().setBallot(ballot).setValue(value).build();
    return quorum(electors, seat -> ask(seat, VoteCommand.newBuilder().setAccept(vote)))
        .map(votes -> value);
  }

  private Async<VoteAnswer> ask(Seat seat, VoteCommand.Builder command) {
    return parts
        .vote(seat.getClusterId(), command)
        .handle(
            answer -> agreed(seat, answer),
            silence -> Async.refused(objection(seat, "did not answer: " + silence.reason())));
  }

  private Async<VoteAnswer> agreed(Seat seat, VoteAnswer answer) {
    return switch (answer.getOutcome()) {
      case AGREED -> Async.of(answer);
      case AGREED_MAYBE_BY_COPY ->
          throw objection(seat, "may be a copy; run `tenure cluster recover` there");
      case OUTBID -> {
        outbidBy = Math.max(outbidBy, answer.getPromised().getRound());
        // Waiting for a dark cluster to make up the majority would only delay the next round.
        Refusal outbid = objection(seat, "is deciding another operator's change");
        chosen.refuse(outbid);
        throw outbid;
      }
      case OTHER_VERSION -> {
        Async<Done> caughtUp = parts.gossip().catchUp(answer.getVersion());
        Refusal objection = objection(seat, "is at version " + answer.getVersion());
        yield caughtUp.handle(done -> Async.refused(objection), late -> Async.refused(objection));
      }
      case OTHER_GROUP -> throw objection(seat, BOUND_ELSEWHERE);
      case ABSTAINS, UNRECOGNIZED ->
          throw objection(seat, "abstains, since its controller was recovered");
    };
  }

  static Refusal objection(Seat seat, String why) {
    return new Refusal(ErrorCode.UNAVAILABLE, seat.getCluster() + " " + why, 1_000);
  }
}
