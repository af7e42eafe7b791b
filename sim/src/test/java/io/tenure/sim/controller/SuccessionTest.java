package io.tenure.sim.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.wire.HostBeat;
import io.tenure.core.wire.RaftEnvelope;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How hosts find a new leader, and what it makes of their silence. */
class SuccessionTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void hostsDoNotDialEachOtherAtRandomDuringASlowElection(long seed) {
    Rig rig = Rig.formed(seed, 60, 5);
    var first = rig.leader();
    var dialled = new HashSet<String>();
    rig.world
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof HostBeat) {
                dialled.add(flight.to().name());
              }
            });
    rig.world.network().drop(flight -> flight.body() instanceof RaftEnvelope);
    first.kill();
    rig.world.runFor(Duration.ofSeconds(3));
    rig.world.network().heal();
    rig.world.runFor(Duration.ofSeconds(10));

    assertThat(rig.leader()).isNotEqualTo(first);
    // Three seeds and five voters.
    assertThat(dialled).hasSizeLessThanOrEqualTo(8);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aHostThatMissedTheElectionAndHasLostItsSeedsIsSoonBack(long seed) {
    Rig rig = Rig.formed(seed, 15, 5);
    var first = rig.leader();
    for (var seedHost : rig.hosts.subList(0, 3)) {
      if (!seedHost.equals(first)) {
        seedHost.kill();
        rig.world.runFor(Duration.ofSeconds(10));
      }
    }
    var absent = rig.spares().getLast();
    rig.world.network().cut(List.of(absent), rig.without(List.of(absent)));
    rig.world.runFor(Duration.ofSeconds(2));
    first.kill();
    rig.world.runFor(Duration.ofSeconds(1));
    rig.world.network().heal();

    assertThat(rig.timeUntil(() -> rig.isUp(absent.name()))).isLessThan(Duration.ofSeconds(2));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aLeaderThatStandsAgainDoesNotMarkItsPredecessorDown(long seed) {
    Rig rig = Rig.formed(seed, 3, 3);
    var first = rig.leader();
    first.pause();
    rig.world.runFor(Duration.ofSeconds(3));
    first.resume();
    rig.settle();
    rig.world.runFor(Duration.ofSeconds(10));
    var second = rig.leader();
    var third = rig.without(List.of(first, second)).getFirst();
    third.kill();
    rig.world.runFor(Duration.ofSeconds(2));
    long elections = rig.world.probe("controller_elected");
    long markedDown = rig.world.probe("controller_host_down");

    // A restarted voter makes the leader stand again.
    third.start();
    rig.world.runFor(Duration.ofSeconds(3));

    assertThat(rig.leader()).isEqualTo(second);
    assertThat(rig.world.probe("controller_elected")).isGreaterThan(elections);
    assertThat(rig.world.probe("controller_host_down")).isEqualTo(markedDown);
  }
}
