package io.tenure.sim.config;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.controller.RecoveryOption;
import io.tenure.core.wire.PastChange;
import io.tenure.core.wire.RollCallReply;
import io.tenure.core.wire.StandingReply;
import io.tenure.core.wire.VoteCommand;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Everyone who voted for version 2 is rebuilt from a host that was away. Spare z has heard it. */
class ForgottenVotesTest {
  @ParameterizedTest
  @CsvSource({"a,a", "ab,ab", "abc,ab"})
  void noOtherValueIsChosenWhileTheSpareIsSilent(String joined, String voters) {
    Rig rig = Rig.of(joined, "z");
    SimNetwork.Fault silence = decideAndForget(rig, voters);

    rig.assertRefused("a", sameAgain(joined), ErrorCode.UNAVAILABLE, "nothing was changed");
    assertThat(rig.leader("a").get().group().whyAbstaining()).contains("[z]", "--ignore-silent");
    silence.heal();
    rig.converge();
    assertThat(rig.group("a").configuration()).isEqualTo(rig.group("z").configuration());
  }

  @Test
  void anOperatorMaySayThatItIsOffForGood() {
    Rig rig = Rig.of("a", "z");
    rig.hosts("z").forEach(Machine::powerOff);
    rebuildFrom(rig, away(rig, "a"), RecoveryOption.UNCHANGED);
    rig.assertRefused("a", sameAgain("a"), ErrorCode.UNAVAILABLE, "nothing was changed");

    rig.world.await(rig.group("a").ignoreSilentClusters());
    rig.world.runFor(ofSeconds(25));
    assertThat(rig.change("a", sameAgain("a")).getVersion()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"a,a,a", "ab,ab,b", "abc,ab,c"})
  void itsNumberIsSkippedIfEveryoneWhoHeardOfItIsGone(String joined, String voters, String asked) {
    Rig rig = Rig.of(joined, "z");
    decideAndForget(rig, voters);
    rig.hosts("z").forEach(Machine::powerOff);
    Rig.names(voters).forEach(name -> rig.world.await(rig.group(name).ignoreSilentClusters()));
    rig.world.runFor(ofSeconds(25));

    assertThat(rig.change(asked, sameAgain(joined)).getHistoryList())
        .extracting(PastChange::getVersion)
        .hasSize(2)
        .doesNotContain(2L);
  }

  @Test
  void theWordCoversOnlyThoseThatWereSilentWhenItWasGiven() {
    Rig rig = Rig.of("abc", "z");
    rig.hosts("z").forEach(Machine::powerOff);
    rig.hosts("c").forEach(Machine::powerOff);
    rebuildFrom(rig, away(rig, "a"));

    assertThat(rig.world.await(rig.group("a").ignoreSilentClusters())).containsExactly("c", "z");
    rig.isolate("b");
    rig.world.runFor(ofSeconds(25));
    assertThat(rig.leader("a").get().group().whyAbstaining()).contains("[b]");
  }

  @Test
  void aVoteThatLostIsNotFinishedUnderTheWinnersNumber() {
    Rig rig = Rig.of("abc", "");
    List<Machine<Rig.Host>> survivors = away(rig, "ab");
    long winner = outvoteC(rig);

    rebuildFrom(rig, survivors);
    rig.world.runFor(ofSeconds(25));

    assertThat(rig.group("c").configuration().getHistoryList())
        .noneMatch(change -> change.getVersion() == 2 && change.getId() != winner)
        .anyMatch(change -> change.getComment().contains("cut short the vote"));
    rig.change("c", sameAgain("abc"));
  }

  @Test
  void aVoteThatLostWaitsForASilentHostUntilItIsSaidToBeOff() {
    Rig rig = Rig.of("abc", "z");
    List<Machine<Rig.Host>> survivors = away(rig, "ab");
    SimNetwork.Fault unheard = rig.isolate("z");
    outvoteC(rig);
    unheard.heal();
    Machine<Rig.Host> silent = rig.follower("z");
    silent.powerOff();
    String name = "z/" + silent.name();

    rebuildFrom(rig, survivors);
    assertThat(rig.group("c").configuration().getVersion()).isEqualTo(1);
    assertThat(rig.leader("a").get().group().whyAbstaining()).contains(name, "--ignore-silent");
    assertThat(rig.world.await(rig.group("a").ignoreSilentClusters())).containsExactly(name);
    rig.world.runFor(ofSeconds(25));

    assertThat(rig.group("c").configuration().getHistoryList())
        .extracting(PastChange::getVersion)
        .hasSize(2)
        .doesNotContain(2L);
  }

  @Test
  void aVoteThatWonIsNotDroppedWhileItsProposerAloneHasTheOutcome() {
    Rig rig = Rig.of("abc", "");
    List<Machine<Rig.Host>> survivors = away(rig, "ab");
    Machine<Rig.Host> proposer = rig.follower("c");
    var voting = new AtomicBoolean();
    SimNetwork.Fault unheard =
        rig.world
            .network()
            .drop(
                flight -> {
                  boolean asks = flight.body() instanceof VoteCommand vote && vote.hasAccept();
                  voting.compareAndSet(false, asks);
                  boolean passes = asks || flight.body() instanceof RollCallReply;
                  return voting.get() && !passes && flight.from().equals(proposer);
                });
    var _ = Rig.submit(proposer.get().group(), sameAgain("abc"));
    rig.world.runUntil(() -> proposer.get().group().configuration().getVersion() == 2);
    PastChange winner = proposer.get().group().configuration().getHistory(1);

    rebuildFrom(rig, survivors);
    unheard.heal();
    rig.world.runFor(ofSeconds(25));

    assertThat(rig.group("a").configuration().getHistoryList()).contains(winner);
  }

  /** To every controller, this looks just like the vote that lost. */
  @Test
  void oneThatWonIsFinishedAsItsProposerHasIt() {
    Rig rig = Rig.of("abc", "");
    List<Machine<Rig.Host>> survivors = away(rig, "ab");
    Machine<Rig.Host> proposer = rig.follower("c");
    var voting = new AtomicBoolean();
    SimNetwork.Fault unheard =
        rig.world
            .network()
            .drop(
                flight -> {
                  boolean asks = flight.body() instanceof VoteCommand vote && vote.hasAccept();
                  voting.compareAndSet(false, asks);
                  return voting.get() && !asks && flight.from().equals(proposer);
                });
    var _ = Rig.submit(proposer.get().group(), sameAgain("abc"));
    rig.world.runUntil(() -> proposer.get().group().configuration().getVersion() == 2);
    PastChange winner = proposer.get().group().configuration().getHistory(1);

    rebuildFrom(rig, survivors);
    rig.world.runFor(ofSeconds(25));
    unheard.heal();
    rig.world.runFor(ofSeconds(25));

    assertThat(rig.hosts("c")).allMatch(Machine::running);
    assertThat(rig.group("a").configuration().getHistoryList()).contains(winner);
  }

  @Test
  void noWordMakesAMajority() {
    Rig rig = Rig.of("ab", "");
    rig.hosts("b").forEach(Machine::powerOff);
    rebuildFrom(rig, away(rig, "a"));

    assertThatThrownBy(() -> rig.world.await(rig.group("a").ignoreSilentClusters()))
        .hasMessageContainingAll("[b]", "no majority", "restore a backup");
  }

  /** Only c votes for one change. Then a and b decide another, whose id this gives, and go off. */
  private static long outvoteC(Rig rig) {
    SimNetwork.Fault onlyItsOwn =
        rig.world
            .network()
            .drop(
                flight ->
                    ((flight.body() instanceof VoteCommand command && command.hasAccept())
                            || (flight.body() instanceof StandingReply reply
                                && reply.hasAccepted()))
                        && !flight.to().cluster().equals("c"));
    var _ = Rig.submit(rig.group("c"), sameAgain("abc"));
    rig.world.runFor(ofSeconds(8));
    SimNetwork.Fault unheard = rig.isolate("c");
    onlyItsOwn.heal();
    rig.world.runFor(ofSeconds(5));
    rig.change("a", sameAgain("abc"));
    long winner = rig.group("a").configuration().getHistory(1).getId();
    rig.hosts("ab").forEach(Machine::powerOff);
    unheard.heal();
    return winner;
  }

  private static SimNetwork.Fault decideAndForget(Rig rig, String voters) {
    List<String> joined = rig.joined("a");
    String unaware = String.join("", joined).substring(voters.length());
    List<Machine<Rig.Host>> survivors = away(rig, voters);
    SimNetwork.Fault unheard = rig.isolate(unaware);
    rig.world.runFor(ofSeconds(5));
    rig.change("a", new ConfigChange.Inject(joined, false, null));
    rig.world.runUntil(() -> rig.group("z").configuration().getVersion() == 2);
    SimNetwork.Fault silence = rig.isolate("z");
    rig.hosts(voters).forEach(Machine::powerOff);
    unheard.heal();
    rebuildFrom(rig, survivors);
    return silence;
  }

  private static List<Machine<Rig.Host>> away(Rig rig, String clusters) {
    List<Machine<Rig.Host>> hosts = Rig.names(clusters).stream().map(rig::follower).toList();
    hosts.forEach(Machine::powerOff);
    return hosts;
  }

  private static void rebuildFrom(
      Rig rig, List<Machine<Rig.Host>> survivors, RecoveryOption... words) {
    survivors.forEach(survivor -> rig.hosts(survivor.cluster()).forEach(Machine::powerOff));
    survivors.forEach(Machine::start);
    rig.world.runFor(ofSeconds(5));
    for (Machine<Rig.Host> survivor : survivors) {
      var controller = survivor.get().controller();
      rig.world.await(
          controller.recover(rig.world.await(controller.planRecovery()).lost(), true, words));
    }
    rig.world.runFor(ofSeconds(25));
  }

  private static ConfigChange sameAgain(String joined) {
    return new ConfigChange.Inject(Rig.names(joined), false, null);
  }
}
