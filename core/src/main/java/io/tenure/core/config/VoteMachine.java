package io.tenure.core.config;

import io.tenure.core.config.change.Seats;
import io.tenure.core.controller.StateMachine;
import io.tenure.core.gossip.Lineage;
import io.tenure.core.wire.ConfigBallot;
import io.tenure.core.wire.ConfigVote;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.VoteAnswer;
import io.tenure.core.wire.VoteAnswer.Outcome;
import io.tenure.core.wire.VoteCommand;
import io.tenure.core.wire.VoteState;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * The cluster as a Paxos acceptor for the version after its own. It keeps that version whole: it
 * forgets its vote on learning the outcome, so it must be able to tell others what that was.
 */
final class VoteMachine implements StateMachine<VoteCommand, VoteAnswer, VoteState> {
  static final Comparator<ConfigBallot> BALLOTS =
      Comparator.comparingLong(ConfigBallot::getRound).thenComparingLong(ConfigBallot::getAttempt);

  private final LongSupplier clusterId;
  private final BooleanSupplier maySkip;
  private final BooleanSupplier keepsVote;
  private final Runnable onChange;
  private final Runnable onConsent;
  private VoteState state = VoteState.getDefaultInstance();

  /** The second listener is told each time that the cluster consents to a founding. */
  VoteMachine(
      LongSupplier clusterId,
      BooleanSupplier maySkip,
      BooleanSupplier keepsVote,
      Runnable onChange,
      Runnable onConsent) {
    this.clusterId = clusterId;
    this.maySkip = maySkip;
    this.keepsVote = keepsVote;
    this.onConsent = onConsent;
    this.onChange = onChange;
  }

  @Override
  public VoteAnswer apply(long position, VoteCommand command) {
    VoteState before = state;
    Outcome outcome =
        switch (command.getStepCase()) {
          case LEARN -> learn(command.getLearn());
          case PREPARE -> prepare(command.getPrepare());
          case ACCEPT -> accept(command.getAccept());
          case RELEARN -> relearn(command.getRelearn());
          case WITHDRAW -> withdraw(command.getWithdraw());
          case IGNORE -> ignore(command.getIgnore().getIdsList());
          case ROLLED_BACK -> noteRolledBack();
          case STEP_NOT_SET -> Outcome.ABSTAINS;
        };
    noteSureVersion(before, command);
    if (!state.equals(before)) {
      onChange.run();
    }
    var answer =
        VoteAnswer.newBuilder()
            .setOutcome(outcome)
            .setVersion(version())
            .setPromised(state.getPromised());
    return (command.hasPrepare() && state.hasVote() ? answer.setVote(state.getVote()) : answer)
        .build();
  }

  /** Disks that were put back go on learning, which says nothing of how old their records are. */
  private void noteSureVersion(VoteState before, VoteCommand command) {
    long had = before.getConfiguration().getVersion();
    if (version() > had && !command.getInDoubt()) {
      state = state.toBuilder().clearSureVersion().build();
    } else if (version() > had && !state.hasSureVersion()) {
      state = state.toBuilder().setSureVersion(had).build();
    }
  }

  @Override
  public VoteState snapshot() {
    return state;
  }

  @Override
  public void restore(VoteState snapshot) {
    state = snapshot;
    onChange.run();
  }

  @Override
  public void recovered(long position) {
    if (keepsVote.getAsBoolean()) {
      return;
    }
    restore(
        state.toBuilder()
            .setDoubtful(true)
            .clearRelearned()
            .clearIgnored()
            .clearRolledBack()
            .build());
  }

  boolean abstains() {
    return state.getDoubtful() && state.getRelearned() != version() + 1;
  }

  private long version() {
    return state.getConfiguration().getVersion();
  }

  private Outcome learn(Configuration decided) {
    long group = state.getConfiguration().getGroup();
    if (group != 0 && group != decided.getGroup()) {
      return Outcome.OTHER_GROUP;
    }
    if (decided.getVersion() > version()) {
      state =
          state.toBuilder()
              .setRolledBack(state.getRolledBack() || lacksNeededVote())
              .setConfiguration(decided)
              .clearPromised()
              .clearVote()
              .build();
    } else if (version() == 0) {
      state = state.toBuilder().setConfiguration(decided).build();
      onConsent.run();
    }
    return Outcome.AGREED;
  }

  /** Of one or two joined clusters, each has voted for whatever version comes next. */
  private boolean lacksNeededVote() {
    Configuration base = state.getConfiguration();
    return !state.hasVote()
        && !state.getDoubtful()
        && Seats.joined(base).size() <= 2
        && Seats.of(base, clusterId.getAsLong()) != null;
  }

  private Outcome prepare(VoteCommand.Prepare prepare) {
    Configuration base = prepare.getBase();
    learn(base);
    Outcome outcome = admit(base.getGroup(), base.getVersion() + 1, prepare.getBallot());
    if (outcome == Outcome.AGREED) {
      state = state.toBuilder().setPromised(prepare.getBallot()).build();
    }
    return outcome;
  }

  private Outcome accept(ConfigVote vote) {
    Configuration value = vote.getValue();
    // A log of release 0.3.1, which voted for no value that skips numbers, must replay alike.
    long inPlaceOf = maySkip.getAsBoolean() ? Lineage.previous(value) + 1 : value.getVersion();
    Outcome outcome = admit(value.getGroup(), inPlaceOf, vote.getBallot());
    if (outcome == Outcome.AGREED) {
      state = state.toBuilder().setPromised(vote.getBallot()).setVote(vote).build();
    }
    return outcome;
  }

  private Outcome admit(long group, long version, ConfigBallot ballot) {
    if (group != state.getConfiguration().getGroup()) {
      return Outcome.OTHER_GROUP;
    }
    if (version != version() + 1) {
      return Outcome.OTHER_VERSION;
    }
    if (abstains()) {
      return Outcome.ABSTAINS;
    }
    return BALLOTS.compare(ballot, state.getPromised()) < 0 ? Outcome.OUTBID : Outcome.AGREED;
  }

  /** If some cluster has voted, the version may be decided, and the doubt extends to the next. */
  private Outcome relearn(VoteCommand.Relearn others) {
    if (others.getVersion() != version() + 1 || !abstains()) {
      return Outcome.OTHER_VERSION;
    }
    VoteState.Builder next = state.toBuilder();
    if (BALLOTS.compare(others.getPromised(), state.getPromised()) > 0) {
      next.setPromised(others.getPromised());
    }
    if (BALLOTS.compare(others.getVote().getBallot(), state.getVote().getBallot()) > 0) {
      next.setVote(others.getVote());
    }
    state = next.setDoubtful(others.hasVote()).setRelearned(others.getVersion()).build();
    return Outcome.AGREED;
  }

  private Outcome ignore(List<Long> clusters) {
    state = state.toBuilder().clearIgnored().addAllIgnored(clusters).build();
    return Outcome.AGREED;
  }

  private Outcome noteRolledBack() {
    state = state.toBuilder().setRolledBack(true).build();
    return Outcome.AGREED;
  }

  private Outcome withdraw(long group) {
    if (version() > 0 || state.hasVote() || group != state.getConfiguration().getGroup()) {
      return Outcome.OTHER_VERSION;
    }
    state = state.toBuilder().clearConfiguration().build();
    return Outcome.AGREED;
  }
}
