package io.tenure.sim.shard;

import static io.tenure.core.controller.RecoveryOption.SWITCHED_OFF;
import static io.tenure.core.controller.RecoveryOption.UNCHANGED;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole hosts, planner and ownership included, when two racks of three are lost for good. */
class LastRackTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 6, 9})
  void everyAcknowledgedWriteIsRecovered(int hosts) {
    recoverAndRead(hosts, true);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 6, 9})
  void andCanBeReadBeforeAnyHostIsReplaced(int hosts) {
    recoverAndRead(hosts, false);
  }

  private static void recoverAndRead(int hosts, boolean replace) {
    var world = new World(hosts);
    var group = new SimGroup(world, Settings.DEFAULTS);
    group.addCluster("use", hosts, 3);
    group.init(8);
    group.found(List.of("use"), List.of(SimGroup.INVENTORY));
    List<String> ids = IntStream.range(0, 30).mapToObj(n -> "p" + n).toList();
    SimClient before = group.client("use");
    for (String id : ids) {
      Holding holding = world.await(before.activate("inventory", id, Claim.FAIL.orCreate()));
      world.await(before.write(holding, "sword of " + id));
    }

    List<Machine<Node>> lost =
        group.hosts().stream().filter(host -> !"r3".equals(group.tags(host).get("rack"))).toList();
    lost.forEach(Machine::powerOff);
    world.runFor(Duration.ofSeconds(20));
    var controller = group.host("use/h3").get().controller();
    var plan = world.await(controller.planRecovery());
    world.await(controller.recover(plan.lost(), plan.rebuild(), SWITCHED_OFF, UNCHANGED));
    if (replace) {
      lost.forEach(host -> host.disk().wipe());
      lost.forEach(Machine::start);
    }
    world.runFor(Duration.ofSeconds(30));

    assertThat(group.host("use/h3").get().shards().unavailable()).isEmpty();
    SimClient after = group.client("use");
    for (String id : ids) {
      Holding holding = world.await(after.activate("inventory", id, Claim.FAIL));
      assertThat(world.await(after.read(holding)).getState().toStringUtf8())
          .isEqualTo("sword of " + id);
    }
  }
}
