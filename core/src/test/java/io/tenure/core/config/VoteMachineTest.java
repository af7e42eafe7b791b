package io.tenure.core.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.wire.ConfigBallot;
import io.tenure.core.wire.ConfigVote;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.VersionGap;
import io.tenure.core.wire.VoteAnswer;
import io.tenure.core.wire.VoteAnswer.Outcome;
import io.tenure.core.wire.VoteCommand;
import org.junit.jupiter.api.Test;

/** A cluster that knows version 4, and votes on version 5. */
class VoteMachineTest {
  private boolean upgraded;
  private final VoteMachine machine =
      new VoteMachine(() -> 0, () -> upgraded, () -> false, () -> {}, () -> {});

  VoteMachineTest() {
    learn(4);
  }

  @Test
  void votesForAValueThatSkipsNumbersOnlyOnceEveryHostWould() {
    Configuration base = machine.snapshot().getConfiguration();
    var value =
        base.toBuilder()
            .setVersion(900)
            .addGaps(VersionGap.newBuilder().setAfter(base.getVersion()).setNext(900));
    var accept =
        VoteCommand.newBuilder().setAccept(ConfigVote.newBuilder().setValue(value)).build();

    assertThat(machine.apply(2, accept).getOutcome()).isEqualTo(Outcome.OTHER_VERSION);
    upgraded = true;
    assertThat(machine.apply(3, accept).getOutcome()).isEqualTo(Outcome.AGREED);
  }

  @Test
  void aPromiseShutsOutLowerBallotsAndShowsTheVoteToHigherOnes() {
    assertThat(prepare(4, 2).getOutcome()).isEqualTo(Outcome.AGREED);
    assertThat(accept(vote(5, 1))).isEqualTo(Outcome.OUTBID);
    assertThat(accept(vote(5, 2))).isEqualTo(Outcome.AGREED);
    assertThat(prepare(4, 3).getVote()).isEqualTo(vote(5, 2));
  }

  @Test
  void learningTheOutcomeEndsTheVoteOnIt() {
    accept(vote(5, 9));
    learn(5);
    assertThat(accept(vote(5, 10))).isEqualTo(Outcome.OTHER_VERSION);
    assertThat(prepare(5, 1).getOutcome()).isEqualTo(Outcome.AGREED);
    assertThat(prepare(5, 1).hasVote()).isFalse();
  }

  @Test
  void aRecoveredClusterAbstainsUntilItHasTakenOnTheOthersPromiseAndVote() {
    machine.recovered(1);
    assertThat(accept(vote(5, 9))).isEqualTo(Outcome.ABSTAINS);

    relearn(VoteCommand.Relearn.newBuilder().setPromised(ballot(7)).setVote(vote(5, 6)));
    assertThat(accept(vote(5, 6))).isEqualTo(Outcome.OUTBID);
    assertThat(prepare(4, 8).getVote()).isEqualTo(vote(5, 6));
  }

  @Test
  void ifTheOthersHadVotedItMayHaveVotedOnTheVersionAfterToo() {
    machine.recovered(1);
    relearn(VoteCommand.Relearn.newBuilder().setVote(vote(5, 1)));
    learn(5);
    assertThat(machine.abstains()).isTrue();
  }

  @Test
  void ifNoneHadItsDoubtIsOver() {
    machine.recovered(1);
    relearn(VoteCommand.Relearn.newBuilder());
    learn(5);
    assertThat(machine.abstains()).isFalse();
  }

  @Test
  void whatTheOthersSaidOfAnEarlierVersionEndsNoDoubt() {
    machine.recovered(1);
    learn(5);
    relearn(VoteCommand.Relearn.newBuilder());
    assertThat(machine.abstains()).isTrue();
  }

  private void learn(long version) {
    apply(VoteCommand.newBuilder().setLearn(configuration(version)));
  }

  private void relearn(VoteCommand.Relearn.Builder others) {
    apply(VoteCommand.newBuilder().setRelearn(others.setVersion(5)));
  }

  private VoteAnswer prepare(long base, long round) {
    var prepare =
        VoteCommand.Prepare.newBuilder().setBase(configuration(base)).setBallot(ballot(round));
    return apply(VoteCommand.newBuilder().setPrepare(prepare));
  }

  private Outcome accept(ConfigVote vote) {
    return apply(VoteCommand.newBuilder().setAccept(vote)).getOutcome();
  }

  private VoteAnswer apply(VoteCommand.Builder command) {
    return machine.apply(1, command.build());
  }

  private static ConfigVote vote(long version, long round) {
    return ConfigVote.newBuilder()
        .setValue(configuration(version))
        .setBallot(ballot(round))
        .build();
  }

  private static ConfigBallot ballot(long round) {
    return ConfigBallot.newBuilder().setRound(round).build();
  }

  private static Configuration configuration(long version) {
    return Configuration.newBuilder().setGroup(1).setVersion(version).build();
  }
}
