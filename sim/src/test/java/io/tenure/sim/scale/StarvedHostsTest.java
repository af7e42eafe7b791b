package io.tenure.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ShardBatch;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A starved host gets the processor only now and then, and then does all that was waiting. */
class StarvedHostsTest {
  private World world;
  private SimGroup group;
  private SimClient game;
  private List<Holding> held;

  StarvedHostsTest() {
    found(1);
  }

  private void found(long seed) {
    world = new World(seed);
    group = new SimGroup(world, Settings.DEFAULTS);
    group.addCluster("use", 8, 4);
    group.init(32);
    group.found(List.of("use"), List.of(SimGroup.INVENTORY));
    group.awaitServing();
    game = group.client("use");
    held = IntStream.range(0, 40).mapToObj(_ -> world.await(game.mint("inventory"))).toList();
  }

  @Test
  void aStarvedClusterKeepsItsLeaderItsHostsAndItsOwners() {
    long elections = world.probe("controller_elected");
    group.hosts().forEach(host -> starve(host, 1_500));
    play(60);
    // It is up to the seed when a host first waits through several of its own ticks for a peer.
    for (int more = 0; more < 60 && world.probe("shard_peer_late") == 0; more++) {
      play(10);
    }

    assertThat(held).allMatch(Holding::isOwned);
    assertThat(world.probe("shard_peer_late")).isPositive();
    assertThat(world.probe("shard_host_blamed")).isZero();
    assertThat(world.probe("shard_host_set_aside")).isZero();
    assertThat(world.probe("controller_host_down")).isZero();
    assertThat(world.probe("controller_elected")).isEqualTo(elections);
    group.check("use");
  }

  @Test
  void aLeaderThatStallsBeforeAndAfterItAsksItsVotersStaysInOffice() {
    long elections = world.probe("controller_elected");
    Machine<Node> leader = leader();
    var others = group.hosts().stream().filter(host -> !host.equals(leader)).toList();
    for (int millis = 200; millis <= 1_000; millis += 200) {
      stall(group.hosts(), 0, millis);
      world.runFor(Duration.ofMillis(millis + 300));
    }

    // The leader runs only while the others stand still, so their answers wait out its next stall.
    stall(List.of(leader), 0, 1_500);
    stall(List.of(leader), 1_600, 3_100);
    stall(others, 0, 1_300);
    stall(others, 1_400, 2_000);
    world.runFor(Duration.ofSeconds(15));

    assertThat(world.probe("controller_elected")).isEqualTo(elections);
    assertThat(held).allMatch(Holding::isOwned);
  }

  @Test
  void aStarvedClusterStillReplacesASilentRackAndOnlyThat() {
    loseTheLeadersRackWhileStarved(600);
  }

  private void loseTheLeadersRackWhileStarved(long longestMillis) {
    saveAll(keepLeasesWithoutTheLeadersRack(longestMillis), Duration.ZERO);
  }

  /**
   * @param failingOver a save that is sent within this time may run out of its own
   */
  private void saveAll(int lost, Duration failingOver) {
    long settled = world.nowNanos() + failingOver.toNanos();
    for (Holding holding : held) {
      boolean early = world.nowNanos() < settled;
      try {
        world.await(game.write(holding, "after"));
      } catch (Refusal refusal) {
        if (!early || refusal.code() != ErrorCode.UNKNOWN) {
          throw refusal;
        }
      }
    }
    assertThat(world.probe("controller_host_down")).isEqualTo(lost);
    assertThat(world.probe("shard_host_blamed")).isLessThanOrEqualTo(lost);
    group.check("use");
  }

  private int keepLeasesWithoutTheLeadersRack(long longestMillis) {
    int lost = loseTheLeadersRack(longestMillis);
    play(30);
    assertThat(held).allMatch(Holding::isOwned);
    return lost;
  }

  /** Starves every host first. Returns how many were lost. */
  private int loseTheLeadersRack(long longestMillis) {
    String rack = group.tags(leader()).get("rack");
    List<Machine<Node>> lost =
        group.hosts().stream().filter(host -> group.tags(host).get("rack").equals(rack)).toList();
    group.hosts().forEach(host -> starve(host, longestMillis));
    play(10);
    lost.forEach(Machine::powerOff);
    return lost.size();
  }

  @Test
  void soItDoesWhateverTheTiming() {
    for (long seed = 2; seed <= 40; seed++) {
      found(seed);
      loseTheLeadersRackWhileStarved(600);
    }
  }

  @Test
  void leasesOutlastThatWithTheLongestStallsToo() {
    for (long seed = 1; seed <= 20; seed++) {
      found(seed);
      int lost = keepLeasesWithoutTheLeadersRack(1_400);
      play(10);
      assertThat(world.probe("controller_host_down")).isEqualTo(lost);
    }
  }

  /** In one run of thirty the first saves are still among those of the next test. */
  @Test
  void andWithTheLongestStallsThatArePromised() {
    for (long seed = 1; seed <= 20; seed++) {
      found(seed);
      saveAll(keepLeasesWithoutTheLeadersRack(1_400), Duration.ofSeconds(20));
    }
  }

  @Test
  void aSaveThatOutlastsTheFailoverCostsNoObjectAndIsSavedOnce() {
    loseTheLeadersRack(1_400);
    var during = held.stream().map(each -> game.write(each, "during")).toList();
    play(90);

    assertThat(during).allMatch(Async::isDone).anyMatch(each -> !each.succeeded());
    assertThat(held).allMatch(Holding::isOwned);
    assertThat(world.await(Async.all(held.stream().map(game::read).toList())))
        .allMatch(now -> now.getVersion() == 1 && now.getState().toStringUtf8().equals("during"));
    group.check("use");
  }

  @Test
  @ExpectedToFail(
      value =
          "starved-rack-delays-saves: with stalls of over a second, failing over outlasts a write",
      withExceptions = Refusal.class)
  void soDoSavesThatAreSentAsTheRackIsLost() {
    loseTheLeadersRack(1_400);
    world.await(Async.all(held.stream().map(each -> game.write(each, "during")).toList()));
  }

  @Test
  void oneStarvedHostIsSetAsideOnceAndStaysOut() {
    var hungry = group.hosts().stream().filter(h -> !h.equals(leader())).findFirst().orElseThrow();
    starve(hungry, 1_800);
    play(12);
    assertThat(leader().get().shards().health().verdict(hungry.name())).isNotNull();
    assertThat(world.probe("shard_host_blamed")).isZero();
    play(30);
    assertThat(world.probe("shard_host_set_aside")).isOne();
    assertThat(world.probe("shard_host_proved_well")).isZero();
    assertThat(held).allMatch(Holding::isOwned);
  }

  @Test
  void aLargeBatchIsRepeatedOnlyOnceALaterOneHasOvertakenIt() {
    var large = new ArrayList<ShardBatch>();
    world
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof ShardBatch batch && batch.getSerializedSize() > 50_000) {
                large.add(batch);
              }
            });
    ByteString state = ByteString.copyFrom(new byte[50_000]);
    var queue = world.network().hold(flight -> flight.body() instanceof ShardBatch);
    var queued = game.write(held.getFirst(), state);
    world.runFor(Duration.ofMillis(450));
    assertThat(large).hasSize(2);
    queue.heal();
    world.await(queued);

    var loss = world.network().drop(flight -> flight.body() instanceof ShardBatch);
    var lost = game.write(held.getFirst(), state);
    world.runFor(Duration.ofMillis(50));
    loss.heal();
    world.await(lost);
    assertThat(world.probe("shard_host_blamed")).isZero();
  }

  private Machine<Node> leader() {
    return group.host("use/" + group.node("use").controller().status().leader());
  }

  private void stall(List<Machine<Node>> hosts, long fromMillis, long untilMillis) {
    world.after(Duration.ofMillis(fromMillis), () -> hosts.forEach(Machine::pause));
    world.after(Duration.ofMillis(untilMillis), () -> hosts.forEach(Machine::resume));
  }

  /** Its waits for the processor grow over five seconds, and are then anywhere up to the limit. */
  private void starve(Machine<Node> host, long longestMillis) {
    starve(host, longestMillis, world.nowNanos());
  }

  private void starve(Machine<Node> host, long longestMillis, long sinceNanos) {
    double onset = Math.min(1, (world.nowNanos() - sinceNanos) / 5e9);
    host.pause();
    world.after(
        Duration.ofMillis(world.random().nextLong(100 + (long) (longestMillis * onset))),
        () -> {
          host.resume();
          world.after(Duration.ofMillis(5), () -> starve(host, longestMillis, sinceNanos));
        });
  }

  private void play(int seconds) {
    for (int round = 0; round < seconds * 10; round++) {
      game.mint("inventory").then(game::delete);
      world.runFor(Duration.ofMillis(100));
    }
  }
}
