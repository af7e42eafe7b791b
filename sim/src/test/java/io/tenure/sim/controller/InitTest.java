package io.tenure.sim.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.controller.ClusterController;
import io.tenure.core.controller.ClusterController.Formed;
import io.tenure.core.rpc.Async;
import io.tenure.sim.controller.Rig.Host;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InitTest {
  @Test
  void hostsWaitForItAndThenFormOneCluster() {
    Rig rig = Rig.unformed(1, 6, 3);
    rig.world.runFor(Duration.ofMinutes(1));
    assertThat(rig.hosts).allMatch(host -> host.get().controller().clusterId() == 0);

    Formed formed = rig.world.await(rig.hosts.getLast().get().controller().init(64));

    assertThat(formed.hosts()).hasSize(6);
    assertThat(formed.voters()).hasSize(5);
    assertThat(rig.hosts).allMatch(host -> host.get().controller().shardCount() == 64);
  }

  @Test
  void aSecondIsRefusedEvenAtAWipedHost() {
    Rig rig = Rig.formed(2, 3, 3);
    Machine<Host> wiped = rig.hosts.getFirst();
    wiped.kill();
    wiped.disk().wipe();
    rig.world.network().cut(List.of(wiped), rig.without(List.of(wiped)));
    wiped.start();

    assertThatThrownBy(() -> rig.world.await(wiped.get().controller().init(8)))
        .hasMessageContaining("does not answer");
    rig.world.network().heal();
    assertThatThrownBy(() -> rig.world.await(wiped.get().controller().init(8)))
        .hasMessageContaining("already formed");
  }

  @Test
  void aPowerCutAtAnyMomentOfItIsMendedByAskingAgain() {
    for (int micros = 0; micros < 12_000; micros += 100) {
      Rig rig = Rig.unformed(micros, 3, 3);
      Machine<Host> founder = rig.hosts.getFirst();
      rig.world.runFor(Duration.ofSeconds(1));
      founder.get().controller().init(8);
      rig.world.runFor(Duration.ofNanos(micros * 1000L));
      rig.hosts.forEach(Machine::powerOff);
      rig.hosts.forEach(Machine::start);
      rig.world.runFor(Duration.ofSeconds(5));

      founder.get().controller().init(8);
      rig.settle();
    }
  }

  @Test
  void aFounderWithASlowDiskThatDiesAsItAddsTheSecondVoterCarriesOn() {
    for (int millis = 0; millis < 200; millis += 10) {
      Rig rig = Rig.unformed(millis, 3, 3);
      Machine<Host> founder = rig.hosts.getFirst();
      founder.disk().latency(Duration.ofMillis(100));
      founder.get().controller().init(8);
      rig.world.runUntil(
          () ->
              rig.without(List.of(founder)).stream()
                  .anyMatch(host -> host.disk().list().contains("controller.raft")));
      rig.world.runFor(Duration.ofMillis(millis));
      founder.restart();
      rig.settle();
    }
  }

  @Test
  void racingOperatorsFormOneCluster() {
    for (int seed = 0; seed < 30; seed++) {
      Rig rig = Rig.unformed(seed, 5, 3);
      rig.world.network().reordering(0.5);
      List<Async<Formed>> inits =
          rig.hosts.stream().map(host -> host.get().controller().init(8)).toList();
      rig.world.runUntil(() -> inits.stream().allMatch(Async::isDone));
      rig.settle();

      assertThat(
              inits.stream()
                  .filter(init -> init.handle(ok -> Async.of(true), no -> Async.of(false)).now()))
          .hasSize(1);
      assertThat(rig.hosts.stream().map(host -> host.get().controller().clusterId()).distinct())
          .hasSize(1);
    }
  }

  @Test
  void seedsOfOtherClustersAreIgnored() {
    Rig use = Rig.formed(3, 3, 3);
    var deu = new Rig(use.world, "deu");
    deu.seeds.addAll(use.seeds);
    deu.seeds.add(deu.add("h1", "r1").address());
    deu.add("h9", "r2");
    deu.hosts.forEach(Machine::start);

    Formed formed = use.world.await(deu.hosts.getLast().get().controller().init(8));

    assertThat(formed.hosts()).containsExactly("h1", "h9");
    assertThat(use.leader().get().roster().hosts()).hasSize(3);
  }

  @Test
  void aBadShardCountIsRefused() {
    Rig rig = Rig.unformed(4, 1, 1);

    assertThatThrownBy(() -> rig.world.await(rig.hosts.getFirst().get().controller().init(0)))
        .hasMessageContaining("from 1 to 65536");
  }

  @ParameterizedTest
  @CsvSource({"3, 1024", "103, 2048"})
  void theShardsGoByTheHostsUnlessTheyAreChosen(int hosts, int shards) {
    Rig large = Rig.unformed(1, hosts, 3);
    large.world.runFor(Duration.ofSeconds(2));
    ClusterController controller = large.hosts.getFirst().get().controller();

    assertThat(large.world.await(controller.init(null)).shards()).isEqualTo(shards);
    assertThat(controller.shardCount()).isEqualTo(shards);
  }
}
