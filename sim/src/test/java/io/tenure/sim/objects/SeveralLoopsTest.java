package io.tenure.sim.objects;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.ShardLoop;
import io.tenure.core.port.Address;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.CopyPage;
import io.tenure.core.wire.CopyRequest;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Hosts of one cluster have one, two and three shard loops. */
class SeveralLoopsTest {
  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);

  @Test
  void everyLoopHasItsShareAndTheFolderKeepsItsCountThroughAPowerCut() {
    List<Holding> held = startAndSave();
    SimClient game = group.client("use");
    group.giveLoops(_ -> 5);

    group.hosts().forEach(Machine::powerOff);
    group.hosts().forEach(Machine::start);
    group.awaitServing();

    assertThat(group.hosts()).map(host -> host.get().loops().size()).containsExactly(1, 2, 3);
    assertThat(group.host("use/h3").get().loops())
        .allSatisfy(loop -> assertThat(loop.store().replicas()).hasSize(8));
    for (Holding each : held) {
      var seen = world.await(group.persist(() -> game.look("inventory", each.id())));
      assertThat(seen.getState().toStringUtf8()).isEqualTo(each.id());
    }
  }

  @Test
  void theHeapThatOneLoopKeepsCountsForAll() {
    startAndSave();
    world.runFor(ofSeconds(2));

    assertThat(group.host("use/h3").get().loops())
        .map(loop -> loop.work().memory().keptBytes())
        .containsOnly(group.host("use/h1").get().work().memory().keptBytes());
  }

  /** The asker would take an empty page for proof that the host has no copy. */
  @Test
  void aLoopThatIsAskedForAnothersReplicaRefuses() {
    startAndSave();
    Machine<Node> asker = group.host("use/h1");
    Address wrong = group.host("use/h3").address().ofLoop(Address.loopOf(0, 3) + 1);
    var request = CopyRequest.newBuilder().setShard(new ShardId(1, 0).packed()).build();
    var answer = new Async<CopyPage>();

    ShardLoop loop = asker.get().loop();
    asker.submit(
        () -> loop.messenger().call(wrong, request, CopyPage.class, 1L << 30).forwardTo(answer));
    world.runUntil(answer::isDone);

    assertThat(answer.refusal().reason()).contains("dealt its shards anew");
  }

  @Test
  void aNewHostBesideAnOlderOneTakesNoReplicaAndAsksForOneLoop() {
    group.addCluster("use", 3, 3);
    group.host("use/h1").install(Release.V0_4_1);
    group.host("use/h1").restart();
    group.init(12);
    group.found(List.of("use"), List.of(SimGroup.INVENTORY));
    group.giveLoops(_ -> 3);

    Machine<Node> added = group.addHost("use", Map.of("rack", "r9")).start();
    world.runFor(ofSeconds(20));

    assertThat(added.get().metOlderHost().isDone()).isTrue();
    assertThat(added.get().loops()).allMatch(loop -> loop.store().replicas().isEmpty());
    assertThat(group.host("use/h2").get().metOlderHost().isDone()).isFalse();
  }

  private List<Holding> startAndSave() {
    group.giveLoops(host -> Integer.parseInt(host.name().substring(1)));
    group.addCluster("use", 3, 3);
    group.init(12);
    group.found(List.of("use"), List.of(SimGroup.INVENTORY));
    SimClient game = group.client("use");
    List<Holding> held =
        IntStream.range(0, 40)
            .mapToObj(n -> world.await(game.activate("inventory", "p" + n, Claim.FAIL.orCreate())))
            .toList();
    held.forEach(each -> world.await(game.write(each, each.id())));
    return held;
  }
}
