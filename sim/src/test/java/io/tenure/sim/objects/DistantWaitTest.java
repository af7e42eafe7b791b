package io.tenure.sim.objects;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Settings;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.World;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two near clusters pass an object to and fro, and a distant one wants it too. */
class DistantWaitTest {
  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);

  @ParameterizedTest
  @ValueSource(ints = {20, 400})
  void theDistantOneHasItsTurn(int heldForMs) {
    List<String> clusters = List.of("a", "b", "far");
    clusters.forEach(cluster -> group.addCluster(cluster, 3, 3));
    world.network().roundTrip("a", "b", ofMillis(20));
    world.network().roundTrip("a", "far", ofMillis(300));
    world.network().roundTrip("b", "far", ofMillis(300));
    group.init(2);
    group.found(clusters, List.of(SimGroup.INVENTORY));
    List.of("a", "b").forEach(cluster -> keepClaiming(group.client(cluster), heldForMs));
    SimClient far = group.client("far");

    for (int turn = 0; turn < 5; turn++) {
      world.runFor(ofSeconds(2));
      assertThatNoException().isThrownBy(() -> takeATurn(far));
    }
    group.check();
  }

  private void takeATurn(SimClient server) {
    Holding held = world.await(server.activate("inventory", "p", Claim.WAIT.upTo(ofSeconds(4))));
    world.await(server.release(held));
  }

  private void keepClaiming(SimClient server, int heldForMs) {
    Runnable again = () -> keepClaiming(server, heldForMs);
    server
        .activate("inventory", "p", Claim.WAIT.orCreate())
        .whenDone(
            held -> world.after(ofMillis(heldForMs), () -> server.release(held).always(again)),
            _ -> again.run());
  }
}
