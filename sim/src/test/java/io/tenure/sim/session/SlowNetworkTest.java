package io.tenure.sim.session;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Settings;
import io.tenure.core.rpc.Async;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.World;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every host sends late, and most are not the leader. */
class SlowNetworkTest {
  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);

  private void start(int hosts) {
    group.addCluster("a", hosts, 3);
    group.init(8);
    group.found(List.of("a"), List.of(SimGroup.INVENTORY));
  }

  @ParameterizedTest
  @ValueSource(ints = {250, 400})
  void whatIsOnItsWayIsNoQueueToTurnClaimsAwayFor(int lateMs) {
    start(3);
    SimClient game = group.client("a");
    world.await(game.session());
    group.hosts().forEach(host -> host.sendLate(ofMillis(lateMs)));

    var cycles = new ArrayList<Async<?>>();
    for (int i = 0; i < 1_500; i++) {
      cycles.add(
          game.mint("inventory")
              .then(held -> game.write(held, "sword").then(_ -> game.release(held))));
      world.runFor(ofMillis(10));
    }
    cycles.forEach(world::await);

    assertThat(world.probe("call_shed")).as("as the delay begins").isLessThan(cycles.size() / 20);
  }

  @ParameterizedTest
  @ValueSource(ints = {150, 250, 400})
  void ownersKeepTheirObjectsAndSave(int lateMs) {
    start(9);
    Map<SimClient, Holding> owners = new LinkedHashMap<>();
    for (int i = 0; i < 12; i++) {
      SimClient game = group.client("a");
      owners.put(game, world.await(game.activate("inventory", "p" + i, Claim.FAIL.orCreate())));
    }

    group.hosts().forEach(host -> host.sendLate(ofMillis(lateMs)));
    world.runFor(ofSeconds(60));

    assertThat(owners.values()).allMatch(Holding::isOwned);
    owners.forEach((game, held) -> world.await(game.write(held, "sword")));
    group.check();
  }
}
