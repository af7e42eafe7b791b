package io.tenure.sim.session;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Settings;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.World;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every host sends late, and most are not the leader. */
class SlowNetworkTest {
  @ParameterizedTest
  @ValueSource(ints = {150, 250, 400})
  void ownersKeepTheirObjectsAndSave(int lateMs) {
    var world = new World(1);
    var group = new SimGroup(world, Settings.DEFAULTS);
    group.addCluster("a", 9, 3);
    group.init(4);
    group.found(List.of("a"), List.of(SimGroup.INVENTORY));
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
