package io.tenure.sim.layout;

import static io.tenure.sim.layout.Rig.BY_RACK;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.sim.group.SimClient;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the leader waits for, while the leader keeps changing. */
class ElectionsTest {
  @Test
  void aDeadHostIsRebuiltAfterTenSecondsThoughNoLeaderLastsThatLong() {
    Rig rig = Rig.of(5, 5, 8, BY_RACK).populate(32, 100).settle();
    rig.host(leader(rig).equals("h5") ? "h4" : "h5").kill();

    unseatLeader(rig, 6);
    assertThat(rig.status().replicasWaiting()).isPositive();
    rig.world.runFor(ofSeconds(5));

    assertThat(rig.status().replicasToCopy()).isZero();
  }

  @Test
  void itsCopiesAreGivenUpAfterAMinuteThoughNoLeaderLastsThatLong() {
    Rig rig = Rig.of(5, 5, 8, BY_RACK).populate(32, 100).settle();
    String dead = leader(rig).equals("h5") ? "h4" : "h5";
    rig.host(dead).kill();

    unseatLeader(rig, 40);
    assertThat(awaiting(rig, dead)).isPositive();
    rig.world.runFor(ofSeconds(30));

    assertThat(awaiting(rig, dead)).isZero();
    assertThat(rig.status().replicasToCopy()).isZero();
  }

  @Test
  void soTheyAreThoughEveryVoterRestartsMeanwhile() {
    Rig rig = Rig.of(9, 9, 8, BY_RACK).populate(32, 100);
    List<String> voters = rig.group.node("use").roster().voters();
    rig.changeRules(BY_RACK, "host not in (" + String.join(", ", voters) + ")");
    String dead = rig.settle().layouts().getFirst().getFirst();
    rig.host(dead).kill();
    rig.world.runFor(ofSeconds(20));

    for (String voter : voters) {
      rig.host(voter).restart();
      rig.world.runFor(ofSeconds(5));
    }
    assertThat(awaiting(rig, dead)).isPositive();
    rig.world.runFor(ofSeconds(28));

    assertThat(awaiting(rig, dead)).isZero();
  }

  @Test
  void aDeadGameServersSessionEndsThoughNoLeaderLastsALease() {
    Rig rig = Rig.of(5, 5, 8, BY_RACK);
    SimClient client = rig.group.client("use");
    long session = rig.world.await(client.session());
    client.machine().kill();

    for (int election = 0; election < 10; election++) {
      unseatLeader(rig, 3);
    }

    assertThat(rig.group.node("use").sessions().live(session)).isNull();
  }

  @Test
  void soItDoesThoughTheVotersKeepRestarting() {
    Rig rig = Rig.of(3, 3, 8, BY_RACK);
    SimClient client = rig.group.client("use");
    long session = rig.world.await(client.session());
    client.machine().kill();

    for (int round = 0; round < 7; round++) {
      for (var voter : rig.hosts()) {
        voter.restart();
        rig.world.runFor(ofSeconds(3));
      }
    }

    assertThat(rig.host(leader(rig)).get().sessions().live(session)).isNull();
  }

  private static void unseatLeader(Rig rig, int afterSeconds) {
    rig.world.runFor(ofSeconds(afterSeconds));
    var leader = rig.host(leader(rig));
    leader.pause();
    rig.world.runUntil(
        () ->
            rig.hosts().stream()
                .anyMatch(
                    host -> host != leader && host.running() && host.get().controller().leading()));
    leader.resume();
  }

  private static String leader(Rig rig) {
    return rig.hosts().stream()
        .filter(host -> host.running() && host.get().controller().leading())
        .findFirst()
        .orElseThrow()
        .name();
  }

  private static long awaiting(Rig rig, String host) {
    return rig.shards().stream()
        .filter(
            shard ->
                shard.getPlacement().getAwaitedList().contains(host)
                    || shard.getPlacement().getKeepingList().contains(host))
        .count();
  }
}
