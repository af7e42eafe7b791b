package io.tenure.sim.objects;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Disks with not one byte left, and no reserve either. */
class FullDiskTest {
  private final SimGroup group = SimGroup.serving(1, List.of("use"));
  private final World world = group.world();
  private final SimClient game = group.client("use");
  private final Holding sword = activate(game);

  @Test
  void theOtherHostsCarryOnWhenTheLeadersDiskFills() {
    var leader =
        group.hosts().stream().filter(h -> h.get().controller().leading()).findAny().orElseThrow();
    leader.disk().fillUntilFree(0);
    world.await(game.write(sword, "sharp"));
    world.await(game.release(sword));
    assertThat(activate(group.client("use")).contents().getState().toStringUtf8())
        .isEqualTo("sharp");
    assertThat(leader.running()).isTrue();
    group.check("use");
  }

  @Test
  void aFullClusterRefusesWritesRestartsAndServesOnceThereIsRoom() {
    world.await(game.write(sword, "sharp"));
    group.hosts().forEach(host -> host.disk().fillUntilFree(0));
    world.runFor(ofSeconds(2));
    assertThatThrownBy(() -> world.await(game.write(sword, "blunt")))
        .hasMessageContaining("disk is nearly full");
    group.hosts().forEach(Machine::restart);
    world.runFor(ofMinutes(10));
    assertThat(world.probe("sim_disk_overflowed")).isPositive();
    assertThat(group.hosts()).allMatch(Machine::running);

    group.hosts().forEach(host -> host.disk().unfill());
    world.runFor(ofSeconds(20));
    SimClient next = group.client("use");
    Holding again = activate(next);
    assertThat(again.contents().getState().toStringUtf8()).isEqualTo("sharp");
    world.await(next.write(again, "polished"));
    group.check();
  }

  @Test
  void newObjectsAreRefusedBeforeTheyTakeTheRoomThatDeletingNeeds() {
    group.hosts().forEach(host -> host.disk().capacity(3 << 20));
    group.hosts().forEach(Machine::restart);
    world.runFor(ofSeconds(20));
    SimClient next = group.client("use");
    var created = new ArrayList<String>();
    assertThatThrownBy(
            () -> {
              while (world.probe("sim_disk_overflowed") == 0) {
                String id = created.size() + "x".repeat(200);
                Holding held = world.await(next.activate("inventory", id, Claim.FAIL.orCreate()));
                world.await(next.release(held));
                created.add(id);
              }
            })
        .hasMessageContaining("disk is nearly full");

    for (String id : created) {
      world.await(next.delete(world.await(next.activate("inventory", id, Claim.FAIL))));
    }
    assertThat(created).hasSizeGreaterThan(1_000);
    assertThat(world.probe("sim_disk_overflowed")).isZero();
  }

  private Holding activate(SimClient client) {
    return world.await(client.activate("inventory", "p1", Claim.TAKE.orCreate()));
  }
}
