package io.tenure.sim.layout;

import static io.tenure.sim.layout.Rig.BY_RACK;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.layout.LayoutStatus;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.ShardMap;
import io.tenure.core.shard.Terms;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RackLossTest {
  @ParameterizedTest
  @CsvSource({
    "r1, false",
    "r2, false",
    "r3, false",
    "r4, false",
    "r1, true",
    "r2, true",
    "r3, true",
    "r4, true"
  })
  void writesResumeSoonAfterARackIsKilledOrGoesSilent(String rack, boolean silent) {
    Rig rig = Rig.of(12, 4, 16, BY_RACK).populate(48, 100).settle();
    SimClient client = rig.group.client("use");
    List<Holding> held = rig.holdAll(client);
    long start = rig.world.nowNanos();

    rig.rack(rack).forEach(silent ? Machine::powerOff : Machine::kill);
    rig.world.await(Async.all(held.stream().map(object -> client.write(object, "after")).toList()));

    assertThat(Duration.ofNanos(rig.world.nowNanos() - start))
        .isLessThan(ofSeconds(silent ? 2 : 1));
    rig.group.check();
  }

  @Test
  void oneCommitBringsEveryTablesSubstitutesAndTheirTerms() {
    Rig rig = Rig.of(12, 4, 16, BY_RACK).populate(48, 100).settle();
    Machine<Node> lost =
        rig.hosts().reversed().stream()
            .filter(host -> !host.get().controller().leading())
            .findFirst()
            .orElseThrow();
    lost.kill();
    ShardMap map = rig.group.node("use").shards().map();
    var shardsLeft = new ArrayList<Long>();
    map.onChange(
        _ ->
            shardsLeft.add(
                map.states().stream()
                    .filter(shard -> Terms.hosts(Terms.latest(shard)).contains(lost.name()))
                    .count()));

    rig.world.runFor(ofSeconds(1));

    assertThat(shardsLeft).isNotEmpty().containsOnly(0L);
  }

  @Test
  void threeRacksInThreeClustersAreRebuiltUnderFrozenReadings() {
    List<String> clusters = List.of("use", "deu", "jpn");
    SimGroup group = Rig.group(clusters, 10, 5, 40, BY_RACK, "freedisk > 10%");
    List<Rig> rigs =
        clusters.stream().map(name -> new Rig(group, name).populate(80, 2_000).settle()).toList();
    List<List<List<String>>> before = rigs.stream().map(Rig::layouts).toList();
    group.hosts().forEach(host -> host.get().controller().freezeDiskReading());

    IntStream.range(0, 3).forEach(i -> rigs.get(i).rack("r" + (i + 1)).forEach(Machine::powerOff));
    group.world().runFor(ofSeconds(75));

    for (int i = 0; i < 3; i++) {
      Rig rig = rigs.get(i);
      assertThat(rig.status().classes()).allMatch(table -> table.conforming() == 40);
      assertThat(rig.movedSince(before.get(i))).isBetween(24L, 25L);
      rig.assertOnePerRack();
      rig.assertNothingLost();
    }
  }

  @Test
  void withThreeRacksOfOneClusterLostSomeObjectsAreRefusedUntilTheyReturn() {
    Rig rig = Rig.of(16, 8, 64, BY_RACK).populate(256, 500).settle();
    List<Machine<Node>> lost = racksOfAShardThatSpareTheController(rig);
    List<String> names = lost.stream().map(Machine::name).toList();
    List<List<String>> before = rig.layouts();
    List<Integer> dark =
        IntStream.range(0, 64).filter(i -> names.containsAll(before.get(i))).boxed().toList();

    lost.forEach(Machine::powerOff);
    rig.world.runFor(ofSeconds(90));

    assertThat(rig.status().unavailable())
        .filteredOn(shard -> shard.className().equals(Rig.CLASS))
        .extracting(LayoutStatus.UnavailableShard::shard)
        .isEqualTo(dark);
    SimClient client = rig.group.client("use", ofSeconds(2));
    for (int object = 0; object < 256; object++) {
      Async<Holding> claim = client.activate(Rig.CLASS, rig.id(object), Claim.FAIL.orCreate());
      if (dark.contains(rig.shardOf(object))) {
        assertThatThrownBy(() -> rig.world.await(claim))
            .isInstanceOfSatisfying(
                Refusal.class, no -> assertThat(no.code()).isEqualTo(ErrorCode.UNAVAILABLE));
      } else {
        assertThat(rig.world.await(claim).contents().getState()).isEqualTo(rig.state(object));
      }
    }
    rig.world.await(client.close());

    lost.forEach(Machine::start);
    rig.settle().assertOnePerRack();
    rig.assertNothingLost();
  }

  private static List<Machine<Node>> racksOfAShardThatSpareTheController(Rig rig) {
    List<String> voters = rig.group.node("use").roster().voters();
    for (List<String> layout : rig.layouts()) {
      var hosts = new ArrayList<Machine<Node>>();
      layout.forEach(name -> hosts.addAll(rig.rack(rig.group.tags(rig.host(name)).get("rack"))));
      if (hosts.stream().filter(host -> voters.contains(host.name())).count() <= 2) {
        return hosts;
      }
    }
    throw new AssertionError("every shard shares its racks with most of the voters");
  }
}
