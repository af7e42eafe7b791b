package io.tenure.sim.objects;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Settings;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ShardBatch;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ManyLateGrantsTest {
  @Test
  void aLateGrantIsStillLodgedAfterHundredsWereLateAtOnce() {
    var world = new World(1);
    var group = new SimGroup(world, Settings.DEFAULTS);
    group.addCluster("use", 3, 3);
    group.init(1);
    group.found(List.of("use"), List.of(SimGroup.INVENTORY));
    group.awaitServing();
    SimClient game = group.client("use");
    List<Holding> made = world.await(activateAll(game));
    world.await(Async.all(made.stream().map(game::release).toList()));
    SimNetwork.Fault late = world.network().hold(flight -> flight.body() instanceof ShardBatch);
    Async<List<Holding>> claims = activateAll(game);
    world.runFor(ofMillis(100));
    late.heal();
    world.await(Async.all(world.await(claims).stream().map(game::release).toList()));
    world.runFor(ofSeconds(3));
    // The primary learns that no member is late any more.
    world.await(game.release(world.await(game.activate("inventory", "p0", Claim.FAIL))));

    late = world.network().hold(flight -> flight.body() instanceof ShardBatch);
    Async<Holding> next = game.activate("inventory", "p1", Claim.FAIL);
    world.runFor(ofMillis(50));

    assertThat(next.succeeded()).isTrue();
    late.heal();
    group.check();
  }

  private static Async<List<Holding>> activateAll(SimClient game) {
    return Async.all(
        IntStream.range(0, 600)
            .mapToObj(n -> game.activate("inventory", "p" + n, Claim.FAIL.orCreate()))
            .toList());
  }
}
