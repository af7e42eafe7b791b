package io.tenure.sim.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.wire.ControlPush;
import io.tenure.core.wire.HostBeat;
import io.tenure.core.wire.RaftEnvelope;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A large cluster's hosts beat and dial less often, and the silent are still found. */
class RestingTest {
  private static final int HOSTS = 160;

  @Test
  void theLeaderGetsABeatFromEachHostEveryTwoSeconds() {
    Rig rig = Rig.formed(1, HOSTS, 8);
    List<String> beats = beats(rig);
    rig.world.runFor(Duration.ofSeconds(10));

    // The four other voters do not rest.
    assertThat(beats).hasSizeBetween(5 * (HOSTS - 5), 5 * HOSTS + 4 * 25);
    assertThat(rig.hosts).allMatch(host -> rig.isUp(host.name()));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aSilentRackIsMarkedDownAboutAsSoonAsInASmallCluster(long seed) {
    Rig rig = Rig.formed(seed, HOSTS, 8);
    rig.world.runFor(Duration.ofMillis(700 * seed));
    String name = rig.racks.get(rig.spares().getLast().name());
    var rack = rig.spares().stream().filter(h -> name.equals(rig.racks.get(h.name()))).toList();
    rack.forEach(Machine::pause);

    assertThat(rig.timeUntil(() -> rack.stream().noneMatch(host -> rig.isUp(host.name()))))
        .isLessThan(Duration.ofMillis(1_700));
    assertThat(rig.without(rack)).allMatch(host -> rig.isUp(host.name()));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aLoneSilentHostIsMarkedDownAndItsRackIsNot(long seed) {
    Rig rig = Rig.formed(seed, HOSTS, 8);
    var silent = rig.spares().getLast();
    Set<String> downed = markedDown(rig);
    silent.pause();
    rig.world.runFor(Duration.ofMillis(3_100));

    assertThat(downed).containsExactly(silent.name());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void briefPausesWakeARackButNoneOfItIsMarkedDown(long seed) {
    Rig rig = Rig.formed(seed, HOSTS, 8);
    Set<String> downed = markedDown(rig);
    for (var host : rig.without(List.of(rig.leader())).subList(0, 40)) {
      pause(rig, List.of(host), Duration.ofMillis(650));
      rig.world.runFor(Duration.ofMillis(1_500));
    }

    assertThat(downed).isEmpty();
  }

  @Test
  void hostsStillFindingANewLeaderAreNotMarkedDown() {
    Rig rig = Rig.formed(1, HOSTS, 8);
    var first = rig.leader();
    var slow = rig.spares().subList(0, 5);
    slow.forEach(Machine::pause);
    first.kill();
    Set<String> downed = markedDown(rig);
    for (var host : slow) {
      rig.world.runFor(Duration.ofSeconds(1));
      host.resume();
    }
    rig.world.runFor(Duration.ofSeconds(3));

    assertThat(downed).containsExactly(first.name());
  }

  @Test
  void aLeaderThatMistookStallsInSeveralRacksWaitsLongerForAWhile() {
    Rig rig = Rig.formed(1, HOSTS, 8);
    pause(rig, rig.spares().subList(0, 8), Duration.ofSeconds(6));
    rig.world.runFor(Duration.ofSeconds(2));
    Set<String> downed = markedDown(rig);
    var others = rig.spares().subList(8, 16);

    pause(rig, others, Duration.ofSeconds(5));
    assertThat(downed).isEmpty();

    rig.world.runFor(Duration.ofSeconds(30));
    pause(rig, others, Duration.ofSeconds(5));
    assertThat(downed).hasSameSizeAs(others);
  }

  @Test
  void aCommandFromEveryHostTakesFewEntries() {
    Rig rig = Rig.formed(1, HOSTS, 8);
    var entries = new HashSet<Long>();
    rig.world
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof ControlPush push) {
                push.getEntriesList().forEach(entry -> entries.add(entry.getIndex()));
              }
            });
    for (var host : rig.hosts) {
      var _ = host.get().write(host.name());
      rig.world.runFor(Duration.ofMillis(1));
    }
    rig.settle();

    assertThat(rig.agreed).hasSize(HOSTS);
    assertThat(entries).hasSizeLessThan(HOSTS / 6);
  }

  @Test
  void aRestartedVoterBeatsAtOnceWhateverItsClockReads() {
    Rig rig = Rig.formed(1, 40, 8);
    var voters = rig.without(rig.spares());
    voters.forEach(Machine::kill);
    rig.world.runFor(Duration.ofSeconds(1));
    var beating = new HashSet<String>();
    rig.world
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof HostBeat) {
                beating.add(flight.from().name());
              }
            });
    // With no leader to call on them.
    rig.world.network().drop(flight -> flight.body() instanceof RaftEnvelope);
    voters.forEach(Machine::start);
    rig.world.runFor(Duration.ofSeconds(1));

    assertThat(beating).containsAll(voters.stream().map(Machine::name).toList());
  }

  @Test
  void hostsOfNoClusterYetSeldomDialAnyButTheirSeeds() {
    Rig rig = Rig.unformed(1, HOSTS, 8);
    List<String> beats = beats(rig);
    rig.world.runFor(Duration.ofSeconds(4));

    assertThat(beats.stream().filter(to -> !List.of("h1", "h2", "h3").contains(to)))
        .hasSizeLessThan(HOSTS);
  }

  @Test
  void hostsSeldomDialEachOtherWhileThereIsNoLeader() {
    Rig rig = Rig.formed(1, HOSTS, 8);
    var spares = rig.spares().stream().skip(3).map(Machine::name).toList();
    rig.without(rig.spares()).forEach(Machine::kill);
    rig.world.runFor(Duration.ofSeconds(10));
    List<String> beats = beats(rig);
    rig.world.runFor(Duration.ofSeconds(1));

    assertThat(beats.stream().filter(spares::contains)).hasSizeBetween(1, HOSTS);
  }

  private static void pause(Rig rig, List<Machine<Rig.Host>> hosts, Duration time) {
    hosts.forEach(Machine::pause);
    rig.world.runFor(time);
    hosts.forEach(Machine::resume);
  }

  /** Those that the leader has as down after any change from now on. */
  private static Set<String> markedDown(Rig rig) {
    var downed = new HashSet<String>();
    var roster = rig.leader().get().roster();
    roster.onChange(
        () ->
            roster.hosts().stream().filter(h -> !h.up()).forEach(h -> downed.add(h.peer().name())));
    return downed;
  }

  /** To whom each beat goes from now on. */
  private static List<String> beats(Rig rig) {
    var beats = new ArrayList<String>();
    rig.world
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof HostBeat) {
                beats.add(flight.to().name());
              }
            });
    return beats;
  }
}
