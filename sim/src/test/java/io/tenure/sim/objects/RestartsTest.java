package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.rpc.Async;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Starts and restarts that other systems are reported to have got wrong. */
class RestartsTest {
  private static final List<String> CLUSTERS = List.of("a", "b", "c");

  /** Orleans 5536. */
  @Test
  void claimantsThatCameBeforeTheHostsGetOneObjectBetweenThem() {
    var group = new SimGroup(new World(1), Settings.DEFAULTS);
    CLUSTERS.forEach(cluster -> group.addCluster(cluster, 3, 3));
    var owners = new ArrayList<Holding>();
    for (String cluster : CLUSTERS) {
      keepClaiming(group.world(), group.client(cluster), owners);
    }
    group.init(2);
    group.found(CLUSTERS, List.of(SimGroup.INVENTORY));
    group.world().runFor(Duration.ofSeconds(20));
    assertThat(owners).hasSize(1);

    group.hosts().forEach(Machine::powerOff);
    group.world().runFor(Duration.ofSeconds(20));
    group.hosts().forEach(Machine::start);
    group.world().runFor(Duration.ofSeconds(30));
    assertThat(owners).hasSize(2);
    assertThat(owners.getLast().grant().getCreated()).isFalse();
    group.check();
  }

  /** Akka.NET 6973. */
  @Test
  void everyHostRestartsInTurnUnderLoadTheLeaderLast() {
    var group = SimGroup.serving(1, CLUSTERS);
    World world = group.world();
    SimClient game = group.client("a");
    List<Holding> held =
        IntStream.range(0, 16)
            .mapToObj(
                n ->
                    world.await(
                        game.activate(
                            n % 2 == 0 ? "inventory" : "escrow", "p" + n, Claim.FAIL.orCreate())))
            .toList();

    for (Machine<Node> host :
        group.hosts("a").stream()
            .sorted(Comparator.comparing(host -> host.get().controller().leading()))
            .toList()) {
      host.kill();
      world.after(Duration.ofMillis(1500), host::start);
      for (int round = 0; round < 50; round++) {
        String state = host + " " + round;
        world.await(Async.all(held.stream().map(object -> game.write(object, state)).toList()));
        world.runFor(Duration.ofMillis(100));
      }
    }

    assertThat(held).allMatch(object -> object.isOwned() && object.contents().getVersion() == 200);
    group.check("a", "b", "c");
  }

  /** Akka 27488. */
  @Test
  void aClusterIsRetiredTogetherWithItsHeir() {
    Stage stage = Stage.of("a", "b", "c", "d", "e");
    stage.put("a", "inventory", "p", "sword");
    var both = List.of("a", "b");
    assertThat(
            stage.refusal(
                stage.group.persist(
                    () ->
                        stage.group.inject(
                            stage.group.host("c/h1"), new ConfigChange.Retire(both, false, "b")))))
        .isEqualTo(ErrorCode.INVALID);
    stage.group.change("c", new ConfigChange.Retire(both, false, null));
    stage.awaitHandover("c");
    both.forEach(cluster -> stage.group.hosts(cluster).forEach(Machine::powerOff));

    assertThat(stage.get("d", "inventory", "p")).isEqualTo("sword");
  }

  /** Akka 22289. The count is no setting of a host, so only a second init could change it. */
  @Test
  void aRestartedHostCannotBeGivenAnotherShardCount() {
    Stage stage = Stage.of("a");
    stage.put("a", "inventory", "p", "sword");
    Machine<Node> host = stage.group.host("a/h2");
    host.kill();
    host.disk().wipe();
    host.start();

    assertThat(stage.refusal(stage.group.persist(() -> host.get().controller().init(7))))
        .isEqualTo(ErrorCode.CONFLICT);
    stage.run(10);
    assertThat(host.get().controller().shardCount()).isEqualTo(2);
    assertThat(stage.get("a", "inventory", "p")).isEqualTo("sword");
  }

  private static void keepClaiming(World world, SimClient client, List<Holding> owners) {
    Async<Holding> claim = client.activate("inventory", "p", Claim.FAIL.orCreate());
    claim.whenDone(owners::add, refusal -> {});
    claim.always(
        () -> world.after(Duration.ofMillis(50), () -> keepClaiming(world, client, owners)));
  }
}
