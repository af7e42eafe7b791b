package io.tenure.sim.config;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.port.Address;
import io.tenure.core.wire.VoteCommand;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clusters that lead to one another through their seeds never come to be in two groups. */
class FoundingTest {
  private SimNetwork.Fault unsent = () -> {};

  /** Each cluster names the first as its seed. So b and c lead to each other only through a. */
  @ParameterizedTest
  @ValueSource(strings = {"ab", "ba", "bc", "abc"})
  void ofFoundingsWithNoClusterInCommonOneWins(String racers) {
    var rig = new Rig(new World(1));
    Rig.names("abc").forEach(name -> rig.build(name, 3));
    rig.world.runFor(ofSeconds(5));
    var outcomes = new ArrayList<String>();
    for (String name : Rig.names(racers)) {
      Rig.submit(rig.group(name), found(name))
          .whenDone(won -> outcomes.add("accepted"), why -> outcomes.add(why.code().name()));
    }
    rig.world.runUntil(() -> outcomes.size() == racers.length());

    assertThat(outcomes).containsOnlyOnce("accepted").containsOnly("accepted", "CONFLICT");
  }

  @ParameterizedTest
  @ValueSource(strings = {"mn", "n"})
  void aSeedThatIsSilentStopsAFoundingThatOnlyLeadsToIt(String listed) {
    Rig rig = Rig.of("a", "");
    rig.hosts("a").forEach(Machine::pause);
    rig.build("m", 3);
    rig.build("n", 3, List.of(seed(rig, "m")));
    rig.world.runFor(ofSeconds(5));

    rig.assertRefused("n", found(listed), ErrorCode.UNAVAILABLE, "[a-h1:7400] do not answer");
  }

  @Test
  void soDoesAHostThatIsDownAndMayHaveNamedOne() {
    Rig rig = Rig.of("a", "");
    rig.hosts("a").forEach(Machine::pause);
    rig.build("m", 3);
    rig.hosts("m").getLast().kill();
    rig.world.runFor(ofSeconds(5));

    rig.assertRefused("m", found("m"), ErrorCode.UNAVAILABLE, "the hosts [h3] do not answer");
  }

  /**
   * Only b leads to a. Its founder stalls just before one of its requests for a consent, a promise
   * or a vote, and whatever it had last read off its clock was read before that.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void aFounderThatStallsUntilItsConsentsLapseFoundsNothing(long seed) {
    Predicate<VoteCommand> consent = VoteCommand::hasLearn;
    for (var step : List.of(consent, VoteCommand::hasPrepare, VoteCommand::hasAccept)) {
      for (boolean cutFromTheStart : List.of(false, true)) {
        var rig = new Rig(new World(seed));
        Machine<Rig.Host> founder = stalledFounder(rig, step);
        SimNetwork.Fault cut = cutFromTheStart ? rig.isolate("a") : () -> {};
        rig.world.runFor(ofSeconds(30));
        if (cutFromTheStart && !step.equals(consent)) {
          rig.assertRefused("a", found("a"), ErrorCode.UNAVAILABLE, "is founding one");
          cut.heal();
          rig.world.runFor(ofSeconds(10));
        }
        rig.isolate("a");
        rig.change("a", found("a"));

        founder.resumeUnaware(ofSeconds(30));
        unsent.heal();
        rig.world.runFor(ofSeconds(15));
        assertThat(rig.hosts("b")).allMatch(b -> b.get().group().configuration().getVersion() == 0);

        rig.world.network().heal();
        rig.world.runFor(ofSeconds(30));
        rig.change("a", Rig.add("b"));
      }
    }
  }

  @Test
  void aClusterThatIsCutOffAsItVotesLeavesNoRoomForASecondGroup() {
    var rig = new Rig(new World(1));
    Machine<Rig.Host> founder = stalledFounder(rig, VoteCommand::hasAccept);
    rig.isolate("a");
    founder.resume();
    unsent.heal();
    rig.world.runFor(ofSeconds(30));

    var second = Rig.submit(rig.group("a"), found("a"));
    rig.world.runFor(ofSeconds(15));

    assertThat(List.of(rig.group("b").configuration().getVersion() > 0, second.succeeded()))
        .contains(false);
  }

  /** Cluster a does not follow the group, as its seeds do not lead there. */
  @Test
  void aClusterStopsAskingAboutAFoundingThatSucceeded() {
    var rig = new Rig(new World(1));
    Rig.names("ab").forEach(name -> rig.build(name, 3));
    rig.world.runFor(ofSeconds(5));
    rig.change("b", found("b"));
    rig.world.runFor(ofSeconds(40));
    long logged = rig.leader("b").get().controller().position();

    rig.world.runFor(ofSeconds(20));

    assertThat(rig.leader("b").get().controller().position()).isEqualTo(logged);
    rig.change("b", Rig.add("a"));
  }

  /** A restart leaves b with no leader. Before release 0.4.1, a's consent would have lapsed. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void aSilentDeciderBindsTheOthersAndTakesNoLateVote(long seed) {
    var rig = new Rig(new World(seed));
    Machine<Rig.Host> founder = stalledFounder(rig, VoteCommand::hasAccept);
    rig.world.runFor(ofSeconds(12));
    rig.hosts("b").stream().filter(host -> !host.equals(founder)).forEach(Machine::restart);
    rig.world.runFor(ofSeconds(13));
    rig.isolate("a");
    rig.assertRefused("a", found("a"), ErrorCode.UNAVAILABLE, "from empty folders");

    founder.resumeUnaware(ofSeconds(25));
    unsent.heal();
    rig.world.runFor(ofSeconds(15));

    assertThat(rig.hosts("b")).allMatch(b -> b.get().group().configuration().getVersion() == 0);
  }

  private Machine<Rig.Host> stalledFounder(Rig rig, Predicate<VoteCommand> step) {
    Rig.names("ab").forEach(name -> rig.build(name, 3));
    rig.world.runFor(ofSeconds(5));
    Machine<Rig.Host> founder = rig.follower("b");
    unsent =
        rig.world
            .network()
            .hold(
                flight -> {
                  boolean due =
                      flight.from().equals(founder)
                          && flight.body() instanceof VoteCommand command
                          && step.test(command);
                  if (due) {
                    founder.pause();
                  }
                  return due;
                });
    founder.submit(() -> Rig.submit(founder.get().group(), found("b")));
    rig.world.runUntil(founder::paused);
    return founder;
  }

  private static ConfigChange found(String clusters) {
    return new ConfigChange.Found(Rig.names(clusters), List.of());
  }

  private static Address seed(Rig rig, String cluster) {
    return rig.hosts(cluster).getFirst().address();
  }
}
