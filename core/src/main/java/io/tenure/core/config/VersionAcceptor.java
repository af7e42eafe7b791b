package io.tenure.core.config;

import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ConfigBallot;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.VoteAnswer;
import io.tenure.core.wire.VoteCommand;
import io.tenure.core.wire.VoteState;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers for the cluster's vote at any of its hosts, and keeps the cluster's version and this
 * host's in step. A host's first configuration always comes from the state machine, so the hosts of
 * one cluster cannot end up in different groups.
 */
final class VersionAcceptor {
  private static final String DISOWNED =
      "has a configuration that the group has decided anew, after a rebuild that took this cluster"
          + " to be off for good. Retire the cluster, and form it again from empty folders";

  private final Parts parts;
  private final VoteMachine machine;
  private final Function<VoteCommand, Async<VoteAnswer>> commit;
  private final List<Runnable> listeners = new ArrayList<>();
  private @Nullable Async<Done> learning;
  private long consentedNanos;
  private @Nullable ConfigBallot promisedHere;
  private long promisedNanos;

  VersionAcceptor(Parts parts) {
    this.parts = parts;
    consentedNanos = parts.nowNanos();
    machine =
        new VoteMachine(
            parts::clusterId,
            () -> parts.controller().clusterRuns(Release.V0_4),
            parts.controller().rebuild()::keepsVote,
            () -> parts.scheduler().soon(this::machineChanged),
            () -> consentedNanos = parts.nowNanos());
    commit =
        parts
            .controller()
            .register(
                "vote",
                machine,
                VoteCommand.getDefaultInstance(),
                VoteAnswer.getDefaultInstance(),
                VoteState.getDefaultInstance());
    parts.controller().rebuild().noteVoteFrom(this::state);
    parts.held().onChange(this::keepUp);
    parts.held().onDisowned(() -> parts.controller().halt(DISOWNED));
    parts.controller().onLeadership(this::keepUp);
  }

  /** Disks that are in doubt may lack a vote, so they cast none. They may learn an outcome. */
  void serve(GroupRelease release, Supplier<Async<Done>> disksChecked) {
    parts
        .messenger()
        .serve(
            VoteCommand.class,
            Messenger.Scope.GROUP,
            (from, ask) -> {
              parts.calls().requireAddressedHere(ask.getTo());
              if (ask.hasPrepare()) {
                release.requireAbleToPropose(from, ask);
              }
              return (ask.hasPrepare() || ask.hasAccept() ? disksChecked.get() : Async.DONE)
                  .then(_ -> answer(ask));
            });
  }

  VoteState state() {
    return machine.snapshot();
  }

  /** The cluster's configuration, which may be ahead of this host's or behind it. */
  Configuration configuration() {
    return state().getConfiguration();
  }

  /** Since the cluster last consented to a founding, or this process began. */
  long sinceConsentNanos() {
    return parts.nowNanos() - consentedNanos;
  }

  boolean abstains() {
    return machine.abstains();
  }

  void onChange(Runnable listener) {
    listeners.add(listener);
  }

  Async<VoteAnswer> commit(VoteCommand.Builder command) {
    boolean inDoubt =
        command.hasLearn()
            && !parts.controller().hasConfirmedDisk()
            && parts.controller().clusterRuns(Release.V0_5_1);
    return commit.apply(command.setInDoubt(inDoubt).build());
  }

  /**
   * Completes once this host has synced the version, taking it from the state machine if that has
   * it.
   */
  Async<Done> catchUp(long version) {
    if (parts.held().version() < version) {
      parts.held().adopt(configuration());
    }
    return parts.gossip().catchUp(version);
  }

  /** Completes once the cluster has committed the version or a later one. */
  Async<Done> reach(long version) {
    return configuration().getVersion() >= version
        ? Async.DONE
        : catchUp(version).then(held -> learn(parts.held().get())).then(done -> retry(version));
  }

  /** The leader's duty: a version that it holds becomes the cluster's. */
  void keepUp() {
    if (parts.controller().leading()) {
      parts.held().adopt(configuration());
      if (parts.held().version() > configuration().getVersion()) {
        learn(parts.held().get());
      }
    }
  }

  /** The commit that was under way may have been of an earlier version. */
  private Async<Done> retry(long version) {
    return configuration().getVersion() >= version ? Async.DONE : learn(parts.held().get());
  }

  private Async<VoteAnswer> answer(VoteCommand command) {
    if (!parts
        .held()
        .admits(command.hasPrepare() ? command.getPrepare().getBase() : command.getLearn())) {
      throw new Refusal(ErrorCode.CONFLICT, "its configuration has another history");
    }
    return configuration().getVersion() == 0 ? answerFounder(command) : commit(command.toBuilder());
  }

  /**
   * A founder takes its consents after the promise, and each holds for {@code standing}. So only a
   * process that has made that promise so recently knows that none has lapsed. Any other has the
   * founder begin a new round.
   */
  private Async<VoteAnswer> answerFounder(VoteCommand command) {
    long now = parts.nowNanos();
    if (command.hasAccept() && command.getAccept().getValue().getVersion() == 1) {
      ConfigBallot ballot = command.getAccept().getBallot();
      if (!ballot.equals(promisedHere)
          || now - promisedNanos >= parts.settings().standing().toNanos()) {
        parts.count("founding_vote_too_late");
        return Async.of(
            VoteAnswer.newBuilder()
                .setOutcome(VoteAnswer.Outcome.OUTBID)
                .setPromised(ballot)
                .build());
      }
    }
    // A late copy of a request must not make its promise look new.
    ConfigBallot asked = command.getPrepare().getBallot();
    boolean isNew = command.hasPrepare() && !asked.equals(state().getPromised());
    return commit
        .apply(command)
        .map(
            answer -> {
              if (isNew && answer.getOutcome() == VoteAnswer.Outcome.AGREED) {
                promisedHere = asked;
                promisedNanos = now;
              }
              return answer;
            });
  }

  /** Commits a decided version, unless such a commit is under way. */
  Async<Done> learn(Configuration decided) {
    if (learning == null || learning.isDone()) {
      learning = commit(VoteCommand.newBuilder().setLearn(decided)).map(answer -> Done.DONE);
    }
    return learning;
  }

  private void machineChanged() {
    if (state().getRolledBack()) {
      // Its objects have most likely been put back too, and may live on elsewhere.
      parts
          .controller()
          .halt(
              "has forgotten a vote or other commits, so its disk was put back. If its cluster has no leader, see `tenure cluster recover`");
    }
    if (parts.settings().forwardOnReceipt() || parts.held().version() == 0) {
      parts.held().adopt(configuration());
    }
    keepUp();
    listeners.forEach(Runnable::run);
  }
}
