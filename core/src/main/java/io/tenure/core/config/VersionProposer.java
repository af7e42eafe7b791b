package io.tenure.core.config;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.core.config.change.Seats;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Delays;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.VoteAnswer;
import io.tenure.core.wire.VoteCommand;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Runs rounds of Paxos until a version is decided, and hands the decision to gossip. */
final class VersionProposer {
  private static final int MAX_ROUNDS = 6;
  private static final long BACKOFF_NANOS = MILLISECONDS.toNanos(500);

  private final Parts parts;
  private final VersionAcceptor acceptor;
  private final List<Round> underWay = new ArrayList<>();

  VersionProposer(Parts parts, VersionAcceptor acceptor) {
    this.parts = parts;
    this.acceptor = acceptor;
  }

  /**
   * Completes with the value's version, or a later one, which may well not be that value. Refused
   * as {@code UNKNOWN} if the value may yet be chosen.
   *
   * @param lastCheck must pass in each round, between its promises and its votes for the value
   */
  Async<Configuration> propose(
      Configuration base, Configuration value, Supplier<Async<Done>> lastCheck) {
    return new Attempt(base, value, true, lastCheck).start();
  }

  /** The same for a value that some cluster has voted for, and so was vetted when proposed. */
  Async<Configuration> finish(Configuration base, Configuration voted) {
    return new Attempt(base, voted, false, () -> Async.DONE).start();
  }

  /** Whether answers that are on their way could yet tell this host that a value is chosen. */
  boolean isCountingVotes() {
    return underWay.stream().anyMatch(Round::askedForVotes);
  }

  /** Completes once a majority of the configuration's clusters have committed it. */
  Async<Done> secure(Configuration decided) {
    return Round.majority(Seats.joined(decided), seat -> teach(seat, decided))
        .then(enough -> acceptor.catchUp(decided.getVersion()));
  }

  private Async<VoteAnswer> teach(Seat seat, Configuration decided) {
    return parts
        .vote(seat.getClusterId(), VoteCommand.newBuilder().setLearn(decided))
        .require(
            answer -> answer.getOutcome() == VoteAnswer.Outcome.AGREED,
            () -> Round.objection(seat, "is in another group"));
  }

  private final class Attempt {
    private final Configuration base;
    private final Configuration value;
    private final boolean fresh;
    private final Supplier<Async<Done>> lastCheck;
    private boolean mayBeChosen;

    Attempt(
        Configuration base, Configuration value, boolean fresh, Supplier<Async<Done>> lastCheck) {
      this.base = base;
      this.value = value;
      this.fresh = fresh;
      this.lastCheck = lastCheck;
    }

    Async<Configuration> start() {
      return run(acceptor.state().getPromised().getRound() + 1, 1);
    }

    private Async<Configuration> run(long number, int rounds) {
      if (overtaken()) {
        return Async.of(parts.held().get());
      }
      var round = new Round(parts, base, number, lastCheck);
      Async<Configuration> decided =
          round.run(value, fresh).handle(this::announce, why -> failed(round, rounds, why));
      underWay.add(round);
      decided.always(() -> underWay.remove(round));
      return decided;
    }

    private Async<Configuration> announce(Configuration chosen) {
      parts.count("configuration_decided");
      parts.gossip().publish(parts.knowledge().news().setConfiguration(chosen).build());
      return Async.of(chosen);
    }

    private Async<Configuration> failed(Round round, int rounds, Refusal why) {
      mayBeChosen |= round.askedForVotes();
      if (overtaken()) {
        return Async.of(parts.held().get());
      }
      if (round.outbidBy() > 0 && rounds < MAX_ROUNDS) {
        parts.count("configuration_ballot_outbid");
        long backoff = parts.ports().random().nextLong(BACKOFF_NANOS * rounds);
        return Delays.after(parts.scheduler(), backoff)
            .then(_ -> run(round.outbidBy() + 1, rounds + 1));
      }
      if (mayBeChosen) {
        throw new Refusal(
            ErrorCode.UNKNOWN,
            "the vote was cut short (%s) and the change may yet take effect; see 'tenure status'"
                .formatted(why.reason()));
      }
      throw new Refusal(ErrorCode.UNAVAILABLE, "nothing was changed: " + why.reason(), 1_000);
    }

    private boolean overtaken() {
      return parts.held().version() > base.getVersion();
    }
  }
}
