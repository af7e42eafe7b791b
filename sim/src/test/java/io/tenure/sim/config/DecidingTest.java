package io.tenure.sim.config;

import static io.tenure.sim.config.Rig.add;
import static io.tenure.sim.config.Rig.names;
import static io.tenure.sim.config.Rig.retire;
import static io.tenure.sim.config.Rig.submit;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.config.ChangeOutcome;
import io.tenure.core.config.ChangeRequest;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.VoteAnswer;
import io.tenure.core.wire.VoteCommand;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The configuration can neither fork nor get stuck. */
class DecidingTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void operatorsWhoRaceWithTheSameChangeGetOneWinner(long seed) {
    Rig rig = new Rig(new World(seed)).found("abc", "d");
    var request = new ChangeRequest(add("d"), 1L, "", "", false);
    List<String> outcomes =
        outcomes(
            rig, rig.all().stream().map(h -> h.get().group().operator().change(request)).toList());
    assertThat(outcomes).containsOnlyOnce("accepted").containsOnly("accepted", "CONFLICT");
    rig.converge();
    assertThat(rig.group("d").configuration().getVersion()).isEqualTo(2);
  }

  @Test
  void racingFoundersGetOneGroup() {
    var rig = new Rig(new World(1));
    names("abc").forEach(name -> rig.build(name, 3));
    List<Async<ChangeOutcome>> attempts =
        names("abc").stream()
            .map(name -> rig.group(name).operator().found(names("cab"), Rig.classes(), name))
            .toList();
    assertThat(outcomes(rig, attempts))
        .containsExactlyInAnyOrder("accepted", "CONFLICT", "CONFLICT");
    rig.converge();
    assertThat(rig.allActive("abc")).isTrue();
  }

  @Test
  void consentToAFoundingThatFailedLapses() {
    var rig = new Rig(new World(1));
    names("abc").forEach(name -> rig.build(name, 3));
    var deaf = rig.world.network().drop(f -> f.body() instanceof VoteCommand && to(f, "c"));
    rig.assertRefused("a", found("abc"), ErrorCode.UNAVAILABLE, "c did not answer");
    deaf.heal();
    rig.assertRefused("b", found("bc"), ErrorCode.UNAVAILABLE, "a belongs to another group");
    rig.world.runFor(ofSeconds(23));
    rig.change("b", found("bc"));
    rig.world.runFor(ofSeconds(2));
    rig.change("b", add("a"));
    rig.converge();
    assertThat(rig.allActive("abc")).isTrue();
  }

  @Test
  void aDryRunAndAStaleOperatorChangeNothing() {
    Rig rig = Rig.of("abc", "d");
    var operator = rig.group("b").operator();
    var planned = rig.world.await(operator.change(new ChangeRequest(add("d"), 1L, "", "", true)));
    assertThat(planned.summary()).isEqualTo("add d");
    var stale = operator.change(new ChangeRequest(add("d"), 0L, "", "", false));
    assertThat(outcomes(rig, List.of(stale))).containsExactly("CONFLICT");
    rig.world.runFor(ofSeconds(5));
    assertThat(rig.all()).allMatch(h -> h.get().group().configuration().getVersion() == 1);
  }

  @Test
  void aMinorityCanChangeNothingAndRemovingTheLiveClustersIsRefused() {
    Rig rig = Rig.of("abcde", "");
    rig.isolate("de");
    rig.assertRefused("d", retire("abc"), ErrorCode.UNAVAILABLE, "no answer from a, b, c");
    rig.assertRefused("a", retire("ab"), ErrorCode.UNAVAILABLE, "that would be joined (c, d, e)");
    rig.change("a", retire("de"));
    rig.world.network().heal();
    rig.converge();
    assertThat(rig.joined("d")).containsExactly("a", "b", "c");
  }

  @Test
  void theClustersFinishAVoteWhoseInjectorDied() {
    Rig rig = Rig.of("abc", "d");
    Machine<Rig.Host> injector = rig.follower("d");
    boolean[] voted = {false};
    rig.world
        .network()
        .drop(
            flight -> {
              boolean accept = isAccept(flight) && flight.from().equals(injector);
              voted[0] |= accept && to(flight, "a");
              return accept && !to(flight, "a");
            });
    submit(injector.get().group(), add("d"));
    rig.world.runUntil(() -> voted[0]);
    injector.powerOff();
    assertThat(rig.timeUntil(() -> rig.joined("b").contains("d"))).isLessThan(ofSeconds(6));
    assertThat(rig.world.probe("configuration_vote_finished")).isPositive();
    rig.converge();
  }

  @Test
  void aClusterThatVotedAndWentDarkDoesNotRenewItself() {
    Rig rig = Rig.of("ab", "");
    Machine<Rig.Host> injector = rig.leader("a");
    boolean[] accepting = {false, false};
    rig.world
        .network()
        .drop(
            flight -> {
              boolean cut = accepting[1] && !flight.from().cluster().equals(flight.to().cluster());
              accepting[0] |= isAccept(flight);
              accepting[1] |=
                  accepting[0]
                      && flight.body() instanceof VoteAnswer
                      && flight.to().equals(injector);
              return cut;
            });
    rig.change("a", retire("b"));
    assertThat(rig.allActive("b")).isTrue();
    assertThat(rig.timeUntil(() -> rig.noneActive("b"))).isLessThan(ofSeconds(20));
    rig.world.runFor(ofSeconds(30));
    assertThat(rig.noneActive("b") && rig.allActive("a")).isTrue();
  }

  @Test
  void aClusterThatWentDarkWhileAChangeWasPendingCanBeRetired() {
    Rig rig = Rig.of("abc", "d");
    rig.hosts("c").forEach(Machine::powerOff);
    rig.change("a", add("d"));
    rig.assertRefused("b", retire("c"), ErrorCode.CHANGE_PENDING, "c (does not answer)");
    assertThat(rig.timeUntil(rig.group("b")::settled)).isLessThan(ofSeconds(22));
    rig.assertRefused(
        "b", new ConfigChange.Retire(names("c"), false, null), ErrorCode.STRANDED, "--strand");
    rig.change("b", retire("c"));
    rig.converge();
    var status = rig.status("a");
    assertThat(status.stranded())
        .singleElement()
        .satisfies(list -> assertThat(list.what()).startsWith("inventory objects of c"))
        .satisfies(list -> assertThat(list.waitsFor()).containsExactly("c"));
    assertThat(status.safeToSwitchOff()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClusterBehindAOneWayCutCanBeRetired(boolean deaf) {
    Rig rig = Rig.of("abc", "");
    rig.world.network().cutOneWay(rig.hosts(deaf ? "ab" : "c"), rig.hosts(deaf ? "c" : "ab"));
    rig.change("a", retire("c"));
    rig.world.runFor(ofSeconds(23));
    assertThat(rig.noneActive("c") && rig.allActive("ab") && rig.group("a").settled()).isTrue();
  }

  @Test
  void anHeirThatGoesDarkMidHandoverCanBeRetiredInTurn() {
    Rig rig = Rig.of("abcde", "");
    rig.change("c", new ConfigChange.Retire(names("a"), false, "b"));
    rig.converge();
    rig.hosts("b").forEach(Machine::powerOff);
    rig.change("c", retire("b"));
    rig.converge();
    // What a still has can be taken over only once b has said whether it has anything later.
    assertThat(rig.status("d").stranded())
        .filteredOn(list -> list.className() != null)
        .extracting(list -> list.subject() + " at " + list.from() + " waits for " + list.waitsFor())
        .containsExactly(
            "1 at [a] waits for [b]", "1 at [b] waits for [b]", "2 at [b] waits for [b]");
    assertThat(rig.allActive("cde")).isTrue();
  }

  @Test
  void aClusterThatSleptThroughItsRemovalAndReturnComesBackInANewSeat() {
    Rig rig = Rig.of("abc", "");
    rig.hosts("c").forEach(Machine::pause);
    rig.change("a", retire("c"));
    rig.world.runFor(ofSeconds(23));
    rig.assertRefused("a", add("c"), ErrorCode.UNAVAILABLE, "must consent");
    rig.hosts("c").forEach(Machine::resume);
    Machine<Rig.Host> sleeper = rig.follower("c");
    sleeper.pause();
    rig.world.runFor(ofSeconds(3));
    rig.change("a", add("c"));
    rig.world.runFor(ofSeconds(10));
    assertThat(sleeper.get().group().active()).isFalse();
    sleeper.resume();
    rig.converge();
    assertThat(sleeper.get().group().seat().getId()).isEqualTo(4);
    assertThat(sleeper.get().group().standingLeftNanos(3)).isZero();
  }

  @Test
  void aClockAYearAheadNeitherBlocksNorOutranksLaterChanges() {
    Rig rig = Rig.of("ab", "cd");
    rig.hosts("a").forEach(host -> host.stepWallClock(Duration.ofDays(365)));
    Configuration ahead = rig.change("a", add("c"));
    Configuration next = rig.change("b", add("d"));
    assertThat(next.getTimestampMs()).isGreaterThan(ahead.getTimestampMs());
    rig.converge();
    assertThat(rig.allActive("abcd")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "ab", "abc"})
  void aRecoveredControllerDoesNotStopTheGroup(String joined) {
    Rig rig = Rig.of(joined, "z");
    long lostNanos = rig.world.nowNanos();
    recover(rig, "a");
    rig.converge();
    if (joined.length() > 1) {
      // Its lost hosts may only be cut off, so their last standing is outwaited first.
      Duration sinceLost = Duration.ofNanos(rig.world.nowNanos() - lostNanos);
      Duration left = ofSeconds(22).minus(sinceLost);
      rig.world.runFor(left.isNegative() ? Duration.ZERO : left);
    }
    rig.world.runFor(ofSeconds(3));
    assertThat(rig.world.probe("configuration_vote_relearned")).isPositive();
    rig.change("z", add("z"));
    rig.converge();
  }

  @Test
  void aRecoveredControllerThatForgotItsVoteCannotHelpChooseAnotherValue() {
    Rig rig = Rig.of("abc", "yz");
    Machine<Rig.Host> survivor = rig.follower("a");
    survivor.pause();
    var unheard = rig.isolate("cyz");
    rig.change("b", new ConfigChange.Inject(names("abc"), false, null));
    rig.hosts("ab").forEach(Machine::powerOff);
    survivor.start();
    recoverFrom(rig, survivor);
    unheard.heal();
    rig.world.runFor(ofSeconds(8));
    assertThat(rig.joined("c")).hasSize(3);
    assertThat(rig.group("a").configuration().getVersion()).isEqualTo(1);
    rig.assertRefused("c", retire("b"), ErrorCode.UNAVAILABLE, "nothing was changed");
    rig.world.runFor(ofSeconds(12));
    assertThat(rig.noneActive("c")).as("a grants c no standing").isTrue();
    rig.hosts("b").forEach(Machine::start);
    // A rebuilt cluster is no witness of what came before.
    rig.world.runFor(ofSeconds(5));
    rig.world.await(rig.group("b").coldStart().declareCurrent());
    rig.converge();
    assertThat(rig.group("c").configuration().getVersion()).isEqualTo(2);
  }

  private static void recover(Rig rig, String cluster) {
    Machine<Rig.Host> survivor = rig.follower(cluster);
    rig.hosts(cluster).stream().filter(host -> !host.equals(survivor)).forEach(Machine::powerOff);
    recoverFrom(rig, survivor);
  }

  private static void recoverFrom(Rig rig, Machine<Rig.Host> survivor) {
    rig.world.runFor(ofSeconds(5));
    var controller = survivor.get().controller();
    rig.world.await(controller.recover(rig.world.await(controller.planRecovery()).lost(), true));
  }

  private static ConfigChange found(String letters) {
    return new ConfigChange.Found(names(letters), List.of());
  }

  private static boolean isAccept(SimNetwork.Flight flight) {
    return flight.body() instanceof VoteCommand command && command.hasAccept();
  }

  private static boolean to(SimNetwork.Flight flight, String cluster) {
    return flight.to().cluster().equals(cluster);
  }

  private static List<String> outcomes(Rig rig, List<Async<ChangeOutcome>> attempts) {
    var outcomes = new ArrayList<String>();
    attempts.forEach(
        each ->
            each.whenDone(won -> outcomes.add("accepted"), why -> outcomes.add("" + why.code())));
    rig.world.runUntil(() -> outcomes.size() == attempts.size());
    return outcomes;
  }
}
