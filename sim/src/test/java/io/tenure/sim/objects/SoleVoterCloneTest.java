package io.tenure.sim.objects;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.VoteAnswer;
import io.tenure.core.wire.VoteCommand;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.SessionRef;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The disk of cluster b's only host is copied to another machine. */
class SoleVoterCloneTest {
  private final World world = new World(1);
  private final SimGroup group =
      new SimGroup(world, Settings.DEFAULTS.with(Settings.ColdStart.WITNESSES));

  private Machine<Node> start(int clusters) {
    List<String> names =
        clusters == 1 ? List.of("b") : List.of("a", "b", "c", "d").subList(0, clusters);
    names.forEach(name -> group.addCluster(name, 1, 1));
    group.skipComparingMaps();
    group.dismissAttendant();
    group.init(2);
    group.found(names, List.of(new ClassSpec("inventory", 1, false, List.of())));
    world.runFor(ofSeconds(10));
    return group.host("b/h1");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void theCopyGrantsOnlyOnAnOperatorsWord(int clusters) {
    Machine<Node> original = start(clusters);
    Machine<Node> copy = group.cloneOf(original);
    world.network().cut(List.of(original), List.of(copy));
    copy.start();

    assertThat(
            world.pollWithin(
                ofSeconds(60),
                () -> copy.get().group().active() || !original.get().group().active()))
        .isFalse();

    original.powerOff();
    assertThat(world.pollWithin(ofSeconds(30), () -> serves(copy))).isFalse();
    world.await(copy.get().group().coldStart().declareCurrent());
    assertThat(serves(copy)).isTrue();
  }

  @Test
  void norDoesItGiveStandingToAClusterThatTheOriginalHasRetired() {
    Machine<Node> original = start(3);
    Machine<Node> copy = group.cloneOf(original);
    Machine<Node> retired = group.host("c/h1");
    world.network().cut(List.of(original, group.host("a/h1")), List.of(copy, retired));
    world.runFor(ofSeconds(25));
    group.change("a", new ConfigChange.Retire(List.of("c"), true, "a"));

    copy.start();

    assertThat(world.pollWithin(ofSeconds(60), () -> serves(copy) || serves(retired))).isFalse();
  }

  @Test
  void norDoesItVoteWithThatCluster() {
    Machine<Node> original = start(3);
    Machine<Node> copy = group.cloneOf(original);
    world.network().cut(List.of(original, group.host("a/h1")), List.of(copy, group.host("c/h1")));
    world.runFor(ofSeconds(25));
    group.change("a", new ConfigChange.Retire(List.of("c"), true, "a"));
    copy.start();
    world.runFor(ofSeconds(15));

    assertThatThrownBy(() -> group.change("c", new ConfigChange.Retire(List.of("a"), true, "c")))
        .isInstanceOf(Refusal.class);
  }

  @Test
  void norDoesItServeInTheOtherHalfOfFour() {
    Machine<Node> original = start(4);
    Machine<Node> copy = group.cloneOf(original);
    world
        .network()
        .cut(
            List.of(original, group.host("a/h1")),
            List.of(copy, group.host("c/h1"), group.host("d/h1")));

    copy.start();
    world.runFor(ofSeconds(40));

    assertThat(List.of(original, copy)).filteredOn(SoleVoterCloneTest::serves).hasSize(1);
  }

  @Test
  void soARebootBesideADarkClusterWaitsForAnOperator() {
    Machine<Node> host = start(3);
    group.host("a/h1").powerOff();
    host.restart();
    world.runUntil(ofSeconds(10), () -> serves(host));

    host.powerOff();
    host.start();
    world.runFor(ofSeconds(40));

    assertThat(serves(host)).isFalse();
    assertThat(host.get().group().coldStart().question()).contains("--current");
    world.await(host.get().group().coldStart().declareCurrent());
    world.runUntil(ofSeconds(10), () -> serves(host) && serves(group.host("c/h1")));
  }

  @Test
  void rebootsOfTwoStopNoThirdIfOneGetsTheWordInTime() {
    List<Machine<Node>> rebooted = List.of(start(3), group.host("a/h1"));
    Machine<Node> third = group.host("c/h1");
    world.runUntil(ofSeconds(10), () -> serves(third));

    rebooted.forEach(Machine::powerOff);
    world.runFor(ofSeconds(3));
    rebooted.forEach(Machine::start);
    assertThat(world.runWithin(ofSeconds(10), () -> !serves(third))).isFalse();
    var _ = rebooted.getFirst().get().group().coldStart().declareCurrent();

    assertThat(world.runWithin(ofSeconds(40), () -> !serves(third))).isFalse();
    assertThat(rebooted).allMatch(SoleVoterCloneTest::serves);
  }

  @Test
  void theDarkClusterCanBeRetiredOnThatWord() {
    Machine<Node> host = start(3);
    var retire = new ConfigChange.Retire(List.of("a"), true, "c");
    group.host("a/h1").powerOff();
    host.powerOff();
    host.start();
    world.runFor(ofSeconds(30));
    assertThatThrownBy(() -> group.change("c", retire))
        .hasMessageContainingAll("voters of b", "tenure cluster recover");

    world.await(host.get().group().coldStart().declareCurrent());
    group.change("c", retire);

    world.runUntil(ofSeconds(10), () -> serves(host) && serves(group.host("c/h1")));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aVoteThatAllRebootInIsFinished(int clusters) {
    start(clusters);
    SimNetwork.Fault unheard =
        world
            .network()
            .drop(
                sent ->
                    sent.body() instanceof VoteCommand command
                        && command.hasAccept()
                        && command.getTo() != group.node("a").controller().clusterId());
    assertThatThrownBy(() -> group.change("a", new ConfigChange.Retire(List.of("b"), false, "a")))
        .isInstanceOf(Refusal.class);
    group.hosts().forEach(Machine::powerOff);
    unheard.heal();

    group.hosts().forEach(Machine::start);
    sayThatAllAreCurrent();

    world.runUntil(
        ofSeconds(40),
        () ->
            serves(group.host("a/h1"))
                && group.node("a").group().configuration().getVersion() == 2);
  }

  @Test
  void aClusterThatHasVotedDoesNotConfirmACopy() {
    Machine<Node> original = start(3);
    Machine<Node> copy = group.cloneOf(original);
    Machine<Node> witness = group.host("a/h1");
    Machine<Node> retired = group.host("c/h1");
    world.network().cut(List.of(original), List.of(copy, retired));
    SimNetwork.Fault apart = world.network().cut(List.of(witness), List.of(retired));
    var voting = new AtomicBoolean();
    // Nobody hears of the outcome, nor of the original's milestone after it.
    world
        .network()
        .drop(
            sent -> {
              voting.compareAndSet(false, sent.body() instanceof VoteCommand);
              return original.running()
                  ? voting.get()
                      && sent.from().cluster().equals("b")
                      && !((sent.body() instanceof VoteCommand step && !step.hasLearn())
                          || sent.body() instanceof VoteAnswer)
                  : sent.body() instanceof VoteCommand;
            });
    var _ = group.inject(original, new ConfigChange.Retire(List.of("c"), true, "a"));
    world.runUntil(ofSeconds(10), () -> original.get().group().configuration().getVersion() == 2);
    original.powerOff();
    apart.heal();
    world.runFor(ofSeconds(25));

    copy.start();

    assertThat(world.pollWithin(ofSeconds(60), () -> serves(retired))).isFalse();
    assertThat(retired.get().group().configuration().getVersion()).isOne();
    assertThat(copy.get().controller().isLeftBehind()).isFalse();
  }

  @Test
  void aCopyEndsNoSessionThatWasOpenedSince() {
    Machine<Node> original = start(2);
    Machine<Node> copy = group.cloneOf(original);
    world.network().cut(List.of(original, group.host("a/h1")), List.of(copy));
    long session = world.await(group.client("b").session());

    copy.start();
    world.runFor(ofSeconds(10));

    var renew = Request.newBuilder().setRenew(SessionRef.newBuilder().setSession(session));
    assertThat(world.await(group.client("b").raw(copy, renew)).getFailure().getCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void aRestartOfTheProcessWaitsForNothing() {
    Machine<Node> host = start(3);

    host.restart();

    world.runUntil(ofSeconds(5), () -> host.get().group().active());
  }

  @Test
  void theyDoNotBothServeAfterAnElectionInTheOtherCluster() {
    List<Machine<Node>> twins = twinsAfterAnElection();

    assertThat(twins).filteredOn(SoleVoterCloneTest::serves).containsExactly(twins.getFirst());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void hostsThatRebootTogetherServeOnOneCommand(int clusters) {
    start(clusters);
    group.hosts().forEach(Machine::powerOff);
    group.hosts().forEach(Machine::start);
    sayThatAllAreCurrent();

    world.runUntil(ofSeconds(5), () -> group.hosts().stream().allMatch(SoleVoterCloneTest::serves));
  }

  @Test
  void aCopyDoesNotServeBesideAnOriginalThatIsCutOff() {
    Machine<Node> original = start(2);
    Machine<Node> copy = group.cloneOf(original);
    world.network().cut(List.of(original), List.of(copy, group.host("a/h1")));
    copy.start();
    world.runFor(ofSeconds(40));

    assertThat(List.of(original, copy)).filteredOn(SoleVoterCloneTest::serves).hasSizeLessThan(2);
  }

  @Test
  void aCopyDoesNotServeInAGroupOfOne() {
    Machine<Node> original = start(1);
    Machine<Node> copy = group.cloneOf(original);
    world.network().cut(List.of(original), List.of(copy));

    copy.start();
    world.runFor(ofSeconds(40));

    assertThat(List.of(original, copy)).filteredOn(SoleVoterCloneTest::serves).hasSizeLessThan(2);
  }

  @Test
  void norOnceTheyHaveDoneDifferentWork() {
    List<Machine<Node>> twins = twinsAfterAnElection();

    var _ = group.client("b").mint("inventory");
    world.runFor(ofSeconds(60));

    assertThat(twins).filteredOn(SoleVoterCloneTest::serves).hasSizeLessThan(2);
  }

  private List<Machine<Node>> twinsAfterAnElection() {
    Machine<Node> original = start(2);
    Machine<Node> copy = group.cloneOf(original);
    world.network().cut(List.of(original), List.of(copy));
    copy.start();
    world.runFor(ofSeconds(10));

    Machine<Node> witness = group.host("a/h1");
    var copyIsHeardFirst = world.network().cut(List.of(original), List.of(witness));
    witness.restart();
    world.runFor(ofSeconds(5));
    copyIsHeardFirst.heal();
    world.runFor(ofSeconds(1));
    return List.of(original, copy);
  }

  private void sayThatAllAreCurrent() {
    world.runFor(ofSeconds(3));
    world.await(group.node("a").group().coldStart().declareAllCurrent());
  }

  private static boolean serves(Machine<Node> host) {
    return host.running() && host.get().group().active();
  }
}
