package io.tenure.sim.objects;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.rpc.Async;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Records that must be fetched from the device before a call can use them. */
class ColdReadTest {
  private final SimGroup group = SimGroup.serving(1, List.of("use"));
  private final World world = group.world();

  @Test
  void claimsThatWaitForOneFetchGetOneGrantWithTheSavedState() {
    SimClient game = group.client("use");
    Holding sword = world.await(activate(game));
    world.await(game.write(sword, "sharp"));
    world.await(game.release(sword));
    group.hosts().forEach(Machine::restart);
    world.runFor(ofSeconds(20));
    group.hosts().forEach(host -> host.disk().latency(Duration.ofMillis(1)));
    List<SimClient> rivals = List.of(group.client("use"), group.client("use"));
    world.runFor(ofSeconds(1));

    List<Async<String>> claims =
        rivals.stream()
            .map(
                rival ->
                    activate(rival)
                        .map(held -> held.contents().getState().toStringUtf8())
                        .recover(refusal -> Async.of(refusal.code().name())))
            .toList();

    assertThat(world.await(Async.all(claims))).containsExactlyInAnyOrder("sharp", "OWNED");
    assertThat(world.probe("sim_read_fetched")).isPositive();
    group.check("use");
  }

  private static Async<Holding> activate(SimClient game) {
    return game.activate("inventory", "p1", Claim.FAIL.orCreate());
  }
}
